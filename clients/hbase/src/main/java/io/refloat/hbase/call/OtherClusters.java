package io.refloat.hbase.call;

import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;

/**
 * HBase's jobs name a second cluster by its ZooKeeper, and connect to it with the class of the
 * first. If that class is ours, they would copy or compare a table with itself, and succeed.
 */
final class OtherClusters {
  private static final String OUTPUT = "hbase.mapred.output.";
  private static final String CLASS = "hbase.client.connection.impl";
  private static final String SYNC_SOURCE = "sync.table.source.zk.cluster";

  /** The setting that names a ZooKeeper, and the prefix of the settings for that cluster alone. */
  private static final Map<String, String> PEERS =
      Map.of(
          OUTPUT + "quorum",
          OUTPUT,
          "sync.table.target.zk.cluster",
          OUTPUT,
          "verifyrep.peerQuorumAddress",
          "verifyrep.peer.");

  private OtherClusters() {}

  static void refuseAnyIn(Configuration settings) throws DoNotRetryIOException {
    if (isSet(settings, SYNC_SOURCE)) {
      throw new DoNotRetryIOException(
          "SyncTable cannot read its source from another cluster (--sourcezkcluster), since it"
              + " would reach Refloat for both tables. Compare them with examples/FromHBase.java");
    }
    for (Map.Entry<String, String> peer : PEERS.entrySet()) {
      String prefix = peer.getValue();
      if (isSet(settings, peer.getKey()) && !saysHowToReach(settings, prefix)) {
        throw new DoNotRetryIOException(
            ("%s names a ZooKeeper, but the job would reach Refloat for both tables. For an HBase,"
                    + " set %s to org.apache.hadoop.hbase.client.ConnectionImplementation."
                    + " For another Refloat, set %s")
                .formatted(peer.getKey(), prefix + CLASS, prefix + ClusterLink.CLUSTER));
      }
    }
  }

  private static boolean saysHowToReach(Configuration settings, String prefix) {
    return isSet(settings, prefix + ClusterLink.CLUSTER)
        || !settings.getTrimmed(prefix + CLASS, "io.refloat.").startsWith("io.refloat.");
  }

  private static boolean isSet(Configuration settings, String name) {
    return !settings.getTrimmed(name, "").isEmpty();
  }
}
