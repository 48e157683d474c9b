package io.refloat.hdfs;

import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_REPLICATION_DEFAULT;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_REPLICATION_KEY;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.HdfsConfiguration;

/** Hadoop's defaults, then ours from {@code client.xml}, then those in {@code HADOOP_CONF_DIR}. */
final class ClientConfiguration {
  private ClientConfiguration() {}

  static Configuration load() {
    var configuration = new HdfsConfiguration();
    configuration.addResource(ClientConfiguration.class.getResource("client.xml"));
    String site = System.getenv("HADOOP_CONF_DIR");
    for (String name :
        site == null ? List.<String>of() : List.of("core-site.xml", "hdfs-site.xml")) {
      if (Files.exists(Path.of(site, name))) {
        configuration.addResource(new org.apache.hadoop.fs.Path(Path.of(site, name).toUri()));
      }
    }
    return configuration;
  }

  /** An observer may answer from the past, and so show a fenced log as open, or too short. */
  static void refuseObservers(Configuration configuration, String nameService) {
    String setting = "dfs.client.failover.proxy.provider." + nameService;
    if (configuration.get(setting, "").contains("Observer")) {
      throw new IllegalArgumentException(
          "Refloat must read from the active NameNode: set %s to ConfiguredFailoverProxyProvider"
              .formatted(setting));
    }
  }

  /** A shared hdfs-site.xml may ask for one copy, and then one disk would hold each write. */
  static void refuseOneCopy(Configuration configuration) {
    if (configuration.getInt(DFS_REPLICATION_KEY, DFS_REPLICATION_DEFAULT) < 2) {
      throw new IllegalArgumentException(
          "Refloat acknowledges nothing from one disk: set %s to 3, or at least to 2"
              .formatted(DFS_REPLICATION_KEY));
    }
  }
}
