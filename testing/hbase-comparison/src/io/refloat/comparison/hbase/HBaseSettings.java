package io.refloat.comparison.hbase;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The settings of HBase, HDFS and ZooKeeper that differ from their defaults. */
final class HBaseSettings {
  static final int NAME_NODE_PORT = 22020;
  static final int FIRST_SERVER_PORT = 22100;
  private static final int MASTER_PORT = 22000;
  private static final int ZOOKEEPER_PORT = 22181;

  /** Needed to run on one machine, and the same in both configurations. */
  private static final String COMMON =
      """
      dfs.replication=3
      dfs.namenode.http-address=127.0.0.1:0
      dfs.datanode.address=127.0.0.1:0
      dfs.datanode.http.address=127.0.0.1:0
      dfs.datanode.ipc.address=127.0.0.1:0
      dfs.datanode.hostname=localhost
      dfs.blocksize=16777216
      hbase.regionserver.hlog.blocksize=268435456
      hbase.cluster.distributed=true
      hbase.zookeeper.quorum=127.0.0.1
      hbase.master.hostname=localhost
      hbase.unsafe.regionserver.hostname=localhost
      hbase.master.ipc.address=127.0.0.1
      hbase.regionserver.ipc.address=127.0.0.1
      hbase.master.info.port=-1
      hbase.regionserver.info.port=-1
      """;

  /** Shortens recovery without weakening durability. */
  private static final String TUNED =
      """
      hbase.split.wal.zk.coordinated=false
      hbase.wal.split.to.hfile=true
      hbase.regionserver.wal.max.splitters=4
      hbase.regionserver.hlog.splitlog.writer.threads=16
      hbase.regionserver.hlog.splitlog.buffersize=268435456
      hbase.regionserver.executor.openregion.threads=32
      hbase.master.procedure.threads=64
      hbase.procedure.remote.dispatcher.delay.msec=10
      hbase.assignment.dispatch.wait.msec=10
      hbase.lease.recovery.first.pause=100
      hbase.lease.recovery.pause=50
      hbase.master.wait.on.regionservers.timeout=500
      hbase.master.wait.on.regionservers.interval=500
      hbase.regionserver.msginterval=500
      hbase.hstore.compaction.min=12
      hbase.hstore.compaction.max=16
      dfs.heartbeat.interval=1
      dfs.namenode.handler.count=64
      dfs.datanode.max.transfer.threads=16384
      dfs.namenode.redundancy.considerLoad=false
      dfs.client.block.write.locateFollowingBlock.initial.delay.ms=10
      dfs.client.block.write.locateFollowingBlock.retries=12
      """;

  private HBaseSettings() {}

  static Map<String, String> site(HBaseOptions options) {
    Map<String, String> site = new TreeMap<>();
    String lines = options.tuned() ? COMMON + TUNED : COMMON;
    lines.lines().map(line -> line.split("=", 2)).forEach(pair -> site.put(pair[0], pair[1]));
    site.put("fs.defaultFS", "hdfs://127.0.0.1:" + NAME_NODE_PORT);
    site.put("hbase.rootdir", "hdfs://127.0.0.1:" + NAME_NODE_PORT + "/hbase");
    site.put("hbase.zookeeper.property.clientPort", String.valueOf(ZOOKEEPER_PORT));
    site.put("hbase.master.port", String.valueOf(MASTER_PORT));
    site.put("zookeeper.session.timeout", String.valueOf(options.zkMs()));
    return site;
  }

  static List<String> zooKeeper(Path data) {
    return List.of(
        "tickTime=100",
        "maxSessionTimeout=120000",
        "maxClientCnxns=0",
        "admin.enableServer=false",
        "clientPortAddress=127.0.0.1",
        "clientPort=" + ZOOKEEPER_PORT,
        "dataDir=" + data);
  }
}
