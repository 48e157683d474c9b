package io.refloat.hdfs.local;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.LeaseLimit;
import io.refloat.storage.HdfsPlugin.Daemon;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.server.namenode.SafeModeException;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts Hadoop's daemons in this process, with the settings in {@code daemons.xml}. */
public final class LocalDaemons {
  private static final Logger log = LoggerFactory.getLogger(LocalDaemons.class);
  private static final long STALE_MILLIS = 2_000;

  private LocalDaemons() {}

  public static NameNode startNameNode(Daemon daemon) throws IOException {
    Configuration configuration = configure(daemon, URI.create("hdfs://" + addressOf(daemon)));
    configuration.set("dfs.namenode.name.dir", daemon.dataDir().toUri().toString());
    // It looks for the limit on leases in a configuration of its own, and not in the one given.
    // This must come after HDFS's own defaults, which were added just above.
    Configuration.addDefaultResource("io/refloat/hdfs/local/leases.xml");
    if (isEmpty(daemon)) {
      NameNode.format(configuration);
    }
    NameNode nameNode = NameNode.createNameNode(new String[0], configuration);
    if (configuration.getLong(LeaseLimit.SETTING, 0) >= LeaseLimit.LEAST.toSeconds()) {
      vouchForLeases(nameNode);
    }
    return nameNode;
  }

  /** Its clients cannot ask it, as they do not know its web port. */
  private static void vouchForLeases(NameNode nameNode) throws IOException {
    ClientProtocol calls = nameNode.getRpcServer();
    if (calls.getFileInfo(LeaseLimit.RECORD) != null) {
      return;
    }
    try {
      calls.mkdirs(LeaseLimit.RECORD, FsPermission.getDirDefault(), false);
    } catch (SafeModeException e) {
      // An earlier version made this HDFS, and its DataNodes have yet to report.
      Environment environment = Environment.system();
      environment.after(
          Duration.ofSeconds(1), () -> environment.start("hdfs-vouch", () -> vouchAgain(nameNode)));
    }
  }

  private static void vouchAgain(NameNode nameNode) {
    try {
      vouchForLeases(nameNode);
    } catch (IOException e) {
      log.warn("Cannot make {}: {}", LeaseLimit.RECORD, e.toString());
    }
  }

  public static DataNode startDataNode(Daemon daemon, URI nameNode) throws IOException {
    Configuration configuration = configure(daemon, nameNode);
    configuration.set("dfs.datanode.data.dir", daemon.dataDir().toUri().toString());
    configuration.set("dfs.datanode.address", addressOf(daemon));
    configuration.set(
        "dfs.datanode.hostname", RackInHostName.hostName(daemon.name(), daemon.rack()));
    return DataNode.createDataNode(new String[0], configuration);
  }

  public static String nameOf(DatanodeInfo node) {
    return RackInHostName.nameIn(node.getHostName());
  }

  /** Whether its disk has been heard of, and lately. */
  public static boolean takesWrites(DatanodeInfo node) {
    return node.getCapacity() > 0
        && node.getLastBlockReportTime() > 0
        && System.currentTimeMillis() - node.getLastUpdate() < STALE_MILLIS;
  }

  private static Configuration configure(Daemon daemon, URI nameNode) {
    // Formatting and then starting in one process registers the same metrics twice.
    DefaultMetricsSystem.setMiniClusterMode(true);
    var configuration = new HdfsConfiguration();
    configuration.addResource(LocalDaemons.class.getResource("daemons.xml"));
    configuration.set("fs.defaultFS", "hdfs://" + nameNode.getAuthority());
    daemon.settings().forEach(configuration::set);
    return configuration;
  }

  private static boolean isEmpty(Daemon daemon) throws IOException {
    try (var entries = Files.list(Files.createDirectories(daemon.dataDir()))) {
      return entries.findAny().isEmpty();
    }
  }

  private static String addressOf(Daemon daemon) {
    return daemon.listen().getHostString() + ":" + daemon.listen().getPort();
  }
}
