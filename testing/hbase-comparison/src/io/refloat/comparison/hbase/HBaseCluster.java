package io.refloat.comparison.hbase;

import static java.lang.System.currentTimeMillis;
import static org.apache.hbase.thirdparty.com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.net.Socket;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;

/** A running HBase on HDFS, as separate JVMs that listen only on loopback. */
record HBaseCluster(
    HBaseProcesses processes, ServerLogs logs, DistributedFileSystem hdfs, Connection connection) {
  static HBaseCluster start(HBaseOptions options, ServerLogs logs) throws Exception {
    var processes = new HBaseProcesses(options, logs);
    processes.startZooKeeper();
    processes.startNameNode();
    await(
        "the NameNode",
        () -> {
          new Socket("127.0.0.1", HBaseSettings.NAME_NODE_PORT).close();
          return true;
        });
    processes.startDataNodes();
    Configuration client = HBaseConfiguration.create();
    HBaseSettings.site(options).forEach(client::set);
    client.setInt("zookeeper.session.timeout", 60_000);
    var hdfs = (DistributedFileSystem) FileSystem.get(client);
    await("the DataNodes", () -> hdfs.getDataNodeStats().length == options.datanodes());
    processes.startMasterAndServers();
    await(
        "the master", () -> !logs.times("master", "Master has completed initialization").isEmpty());
    Connection connection = ConnectionFactory.createConnection(client);
    Admin admin = connection.getAdmin();
    await("the region servers", () -> admin.getRegionServers().size() == options.servers());
    processes.checkLoopbackOnly();
    admin.balancerSwitch(false, true); // A move would flush the region.
    return new HBaseCluster(processes, logs, hdfs, connection);
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    long deadline = currentTimeMillis() + 180_000;
    while (true) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (IOException e) {
        // It is not up yet.
      }
      checkState(currentTimeMillis() < deadline, "timed out waiting for %s", what);
      Thread.sleep(20);
    }
  }

  ServerName hostOf(TableName table) throws IOException {
    return connection.getRegionLocator(table).getRegionLocation(new byte[0]).getServerName();
  }

  /**
   * Opens each file, because a listing gives too small a length for the one that is being written.
   */
  LongSummaryStatistics walLengths(ServerName server) throws IOException {
    var lengths = new LongSummaryStatistics();
    for (var file : hdfs.listStatus(new Path("/hbase/WALs/" + server))) {
      if (!file.getPath().getName().endsWith(".meta")) {
        try (var in = (HdfsDataInputStream) hdfs.open(file.getPath())) {
          lengths.accept(in.getVisibleLength());
        }
      }
    }
    return lengths;
  }

  int storeFiles() throws IOException {
    return hdfs.globStatus(new Path("/hbase/data/default/t/*/f/*")).length;
  }
}
