package io.refloat.comparison.refloat;

import io.refloat.client.RefloatClient;
import io.refloat.comparison.hbase.HBaseRequests;
import io.refloat.comparison.requests.RequestTarget;
import io.refloat.comparison.requests.RequestWorkload;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;

/** Runs the workload on an empty Refloat cluster. Both APIs get the same table and the same JVM. */
public final class RefloatBenchmark {
  private RefloatBenchmark() {}

  /** Takes "refloat" for HBase's API or "native" for Refloat's own, and the cluster's address. */
  public static void main(String[] args) throws Exception {
    Configuration settings = HBaseConfiguration.create();
    settings.set("hbase.client.connection.impl", "io.refloat.hbase.RefloatConnection");
    settings.set("refloat.cluster", args[1]);
    try (Connection connection = ConnectionFactory.createConnection(settings);
        RefloatClient client = RefloatClient.connect(args[1])) {
      RequestTarget asHBase = HBaseRequests.onNewTable(connection, RequestWorkload.SHARDS);
      RequestWorkload.run(
          args[0].equals("native") ? new NativeRequests(client.table("t")) : asHBase);
    }
  }
}
