package io.refloat.hbase.call;

import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;

/**
 * HBase's jobs name a second cluster by its ZooKeeper, and connect to it with the class of the
 * first. If that class is ours, they would copy or compare a table with itself, and succeed.
 */
final class OtherClusters {
  private static final String OUTPUT = "hbase.mapred.output.";
  private static final String OWN_CLASS = OUTPUT + "hbase.client.connection.impl";
  private static final List<String> TARGETS =
      List.of(OUTPUT + "quorum", "sync.table.target.zk.cluster");
  private static final String SOURCE = "sync.table.source.zk.cluster";

  private OtherClusters() {}

  static void refuseAnyIn(Configuration settings) throws DoNotRetryIOException {
    if (isSet(settings, SOURCE)) {
      throw new DoNotRetryIOException(
          "SyncTable cannot read its source from another cluster (--sourcezkcluster), since it"
              + " would reach Refloat for both tables. Compare them with examples/FromHBase.java");
    }
    boolean isTargetChosen =
        isSet(settings, OUTPUT + ClusterLink.CLUSTER)
            || !settings.getTrimmed(OWN_CLASS, "io.refloat.").startsWith("io.refloat.");
    for (String target : TARGETS) {
      if (isSet(settings, target) && !isTargetChosen) {
        throw new DoNotRetryIOException(
            ("%s names a ZooKeeper, but the job would write to the Refloat that it reads. For an"
                    + " HBase, set %s to org.apache.hadoop.hbase.client.ConnectionImplementation."
                    + " For another Refloat, set %s")
                .formatted(target, OWN_CLASS, OUTPUT + ClusterLink.CLUSTER));
      }
    }
  }

  private static boolean isSet(Configuration settings, String name) {
    return !settings.getTrimmed(name, "").isEmpty();
  }
}
