package io.refloat.hdfs;

import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.hdfs.local.LocalDaemons;
import io.refloat.storage.HdfsPlugin.Daemon;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;

/** Hadoop's NameNode and four DataNodes in this process, on real sockets and disks. */
final class TestHdfs implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final int DATA_NODES = 4;

  private final Path folder;
  private final Map<String, DataNode> dataNodes = new HashMap<>();
  private final URI address;
  private NameNode nameNode;

  TestHdfs(Path folder) throws IOException {
    this.folder = folder;
    nameNode = LocalDaemons.startNameNode(daemon("name-node", 0, Map.of()));
    address = URI.create("hdfs://127.0.0.1:" + nameNode.getNameNodeAddress().getPort() + "/store");
    for (int i = 0; i < DATA_NODES; i++) {
      startDataNode("data-node-" + i);
    }
    awaitServing();
  }

  SharedStorage connect() {
    return connect(address.getPath());
  }

  SharedStorage connect(String storeFolder) {
    return new HdfsStorage(
        address.resolve(storeFolder), ClientConfiguration.load(), Environment.system());
  }

  DFSClient hadoopClient() throws IOException {
    return new DFSClient(address, ClientConfiguration.load());
  }

  void restartDataNodeAfter(DatanodeInfo node, Runnable meanwhile) throws IOException {
    String name = LocalDaemons.nameOf(node);
    Objects.requireNonNull(dataNodes.remove(name)).shutdown();
    meanwhile.run();
    startDataNode(name);
    awaitServing();
  }

  /** Each has a rack of its own. A lease recovery begins at a heartbeat, so those come quickly. */
  private void startDataNode(String name) throws IOException {
    Daemon daemon = daemon(name, 0, Map.of("dfs.heartbeat.interval", "100ms"));
    dataNodes.put(name, LocalDaemons.startDataNode(daemon, address));
  }

  void restartNameNode() throws IOException {
    nameNode.stop();
    nameNode = LocalDaemons.startNameNode(daemon("name-node", address.getPort(), Map.of()));
    awaitServing();
  }

  private void awaitServing() {
    var plugin = new HadoopPlugin();
    await().atMost(PATIENCE).until(() -> plugin.liveDataNodes(address).equals(dataNodes.keySet()));
  }

  @Override
  public void close() {
    dataNodes.values().parallelStream().forEach(DataNode::shutdown);
    nameNode.stop();
  }

  private Daemon daemon(String name, int port, Map<String, String> settings) {
    var listen = InetSocketAddress.createUnresolved("127.0.0.1", port);
    return new Daemon(name, "rack-" + name, listen, folder.resolve(name), settings);
  }
}
