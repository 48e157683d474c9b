package io.refloat.hdfs;

import io.refloat.environment.Environment;
import io.refloat.hdfs.local.LocalDaemons;
import io.refloat.storage.HdfsPlugin;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.net.URI;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.SafeModeAction;
import org.apache.hadoop.security.UserGroupInformation;

/** This module, as the rest of Refloat sees it. */
public final class HadoopPlugin implements HdfsPlugin {
  private final Configuration configuration = ClientConfiguration.load();

  @Override
  public SharedStorage connect(URI folder, Environment environment) {
    UserGroupInformation.setConfiguration(configuration);
    var storage = new HdfsStorage(folder, configuration, environment);
    storage.checkInBackground();
    return storage;
  }

  @Override
  public AutoCloseable startNameNode(Daemon daemon) throws IOException {
    return LocalDaemons.startNameNode(daemon)::stop;
  }

  @Override
  public AutoCloseable startDataNode(Daemon daemon, URI nameNode) throws IOException {
    return LocalDaemons.startDataNode(daemon, nameNode)::shutdown;
  }

  @Override
  public Set<String> liveDataNodes(URI nameNode) {
    try (var client = new DFSClient(nameNode, configuration)) {
      if (client.setSafeMode(SafeModeAction.SAFEMODE_GET, false)) {
        return Set.of();
      }
      return Stream.of(client.datanodeReport(DatanodeReportType.LIVE))
          .filter(LocalDaemons::takesWrites)
          .map(LocalDaemons::nameOf)
          .collect(Collectors.toSet());
    } catch (IOException e) {
      return Set.of();
    }
  }
}
