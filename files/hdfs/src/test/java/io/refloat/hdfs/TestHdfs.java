package io.refloat.hdfs;

import static org.awaitility.Awaitility.await;

import io.refloat.environment.Environment;
import io.refloat.hdfs.local.LocalDaemons;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.storage.HdfsPlugin.Daemon;
import io.refloat.storage.SharedStorage;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Field;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.jspecify.annotations.Nullable;

/** Hadoop's NameNode and DataNodes in this process, on real sockets and disks. */
final class TestHdfs implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(90);

  private final Path folder;
  private final Map<String, DataNode> dataNodes = new ConcurrentHashMap<>();
  private final Map<String, Integer> ports = new ConcurrentHashMap<>();
  private final Map<String, String> nameNodeSettings;
  private final Map<String, String> dataNodeSettings;
  private final URI address;
  private NameNode nameNode;

  TestHdfs(Path folder) throws IOException {
    this(folder, List.of("a1", "b1", "c1", "d1"), Map.of());
  }

  /** The first letter of a DataNode's name is its rack. */
  TestHdfs(Path folder, List<String> names, Map<String, String> nameNodeSettings)
      throws IOException {
    this(folder, names, nameNodeSettings, Map.of());
  }

  TestHdfs(
      Path folder,
      List<String> names,
      Map<String, String> nameNodeSettings,
      Map<String, String> dataNodeSettings)
      throws IOException {
    this.dataNodeSettings = dataNodeSettings;
    this.folder = folder;
    this.nameNodeSettings = nameNodeSettings;
    nameNode = LocalDaemons.startNameNode(daemon("name-node", 0, nameNodeSettings));
    address = URI.create("hdfs://127.0.0.1:" + nameNode.getNameNodeAddress().getPort() + "/store");
    start(names);
  }

  SharedStorage connect() {
    return connect(address.getPath());
  }

  SharedStorage connect(String storeFolder) {
    return new HdfsStorage(
        address.resolve(storeFolder), ClientConfiguration.load(), Environment.system());
  }

  /** A client that looks for the NameNode's settings at this port. */
  SharedStorage connectKnowingWebPort(int port) {
    return connectKnowingWebPort(port, Environment.system());
  }

  SharedStorage connectKnowingWebPort(int port, Environment environment) {
    Configuration configuration = ClientConfiguration.load();
    configuration.set("dfs.namenode.http-address", "0.0.0.0:" + port);
    return new HdfsStorage(address, configuration, environment);
  }

  int webPort() {
    return nameNode.getHttpAddress().getPort();
  }

  URI address() {
    return address;
  }

  InetSocketAddress addressForCalls(String dataNode) {
    return Objects.requireNonNull(dataNodes.get(dataNode)).ipcServer.getListenerAddress();
  }

  DFSClient hadoopClient() throws IOException {
    return new DFSClient(address, ClientConfiguration.load());
  }

  HdfsTree tree() throws IOException {
    return HdfsTree.of(hadoopClient(), ClientConfiguration.load(), Environment.system());
  }

  /** Stops a DataNode, and leaves ports in its place that take connections and never answer. */
  SilentPorts silence(String name) throws IOException {
    DataNode node = Objects.requireNonNull(dataNodes.get(name));
    int forBytes = node.getXferPort();
    int forCalls = node.getIpcPort();
    stop(List.of(name));
    return new SilentPorts(listenOn(forBytes), listenOn(forCalls));
  }

  /** Leaves its pipelines at work, but it answers no call. */
  ServerSocketChannel silenceCallsTo(DatanodeInfo node) throws IOException {
    Objects.requireNonNull(dataNodes.get(LocalDaemons.nameOf(node))).ipcServer.stop();
    return listenOn(node.getIpcPort());
  }

  /** Its writes to disk wait until the result is closed. It still answers calls, and beats. */
  Closeable hangDiskOf(String name) throws ReflectiveOperationException {
    return slowDiskOf(name, Duration.ofDays(1));
  }

  /** Each of its writes to disk takes so much longer, until the result is closed. */
  Closeable slowDiskOf(String name, Duration delay) throws ReflectiveOperationException {
    Object itsThreads = fieldOf(Objects.requireNonNull(dataNodes.get(name)), "threadGroup");
    var healed = new CompletableFuture<Void>();
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void delayWriteToDisk() {
            if (itsThreads.equals(Thread.currentThread().getThreadGroup())) {
              healed.copy().completeOnTimeout(null, delay.toNanos(), TimeUnit.NANOSECONDS).join();
            }
          }
        });
    return () -> {
      DataNodeFaultInjector.set(new DataNodeFaultInjector());
      healed.complete(null);
    };
  }

  /** Packets between it and any other DataNode wait until the result is closed. */
  Closeable cutLinksOf(String name) throws ReflectiveOperationException {
    DataNode node = Objects.requireNonNull(dataNodes.get(name));
    Object itsThreads = fieldOf(node, "threadGroup");
    var healed = new CompletableFuture<Void>();
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void stopSendingPacketDownstream(@Nullable String next) {
            if (next != null
                && (next.endsWith(":" + node.getXferPort())
                    || itsThreads.equals(Thread.currentThread().getThreadGroup()))) {
              healed.join();
            }
          }
        });
    return () -> {
      DataNodeFaultInjector.set(new DataNodeFaultInjector());
      healed.complete(null);
    };
  }

  /** Every packet from one DataNode to another fails, until the result is closed. */
  Closeable breakLinks() {
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void stopSendingPacketDownstream(@Nullable String next) throws IOException {
            throw new IOException("the connection has broken");
          }
        });
    return () -> DataNodeFaultInjector.set(new DataNodeFaultInjector());
  }

  /** Packets between the two racks wait until the result is closed, or their DataNode stops. */
  Closeable cutBetweenRacks(char one, char other) throws ReflectiveOperationException {
    var rackOfThreads = new HashMap<Object, Character>();
    var rackOfAddress = new HashMap<String, Character>();
    for (var node : dataNodes.entrySet()) {
      char rack = node.getKey().charAt(0);
      if (rack == one || rack == other) {
        rackOfThreads.put(fieldOf(node.getValue(), "threadGroup"), rack);
        rackOfAddress.put(node.getValue().getDatanodeId().getXferAddr(), rack);
      }
    }
    var healed = new CountDownLatch(1);
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void stopSendingPacketDownstream(@Nullable String next) throws IOException {
            Character from = rackOfThreads.get(Thread.currentThread().getThreadGroup());
            Character to = rackOfAddress.get(next);
            if (from != null && to != null && !from.equals(to)) {
              try {
                healed.await();
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("at a cut link");
              }
            }
          }
        });
    return () -> {
      DataNodeFaultInjector.set(new DataNodeFaultInjector());
      healed.countDown();
    };
  }

  record SilentPorts(ServerSocketChannel forBytes, ServerSocketChannel forCalls)
      implements AutoCloseable {
    boolean wasInAPipeline() throws IOException {
      try (SocketChannel caller = forBytes.accept()) {
        return caller != null;
      }
    }

    @Override
    public void close() throws IOException {
      try (forBytes) {
        forCalls.close();
      }
    }
  }

  private static ServerSocketChannel listenOn(int port) throws IOException {
    var channel = ServerSocketChannel.open();
    channel.configureBlocking(false);
    var place = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    // Hadoop's threads let go of a port some time after they were told to stop.
    return await()
        .atMost(PATIENCE)
        .pollDelay(Duration.ZERO)
        .ignoreException(BindException.class)
        .until(() -> channel.bind(place), Objects::nonNull);
  }

  void restartDataNodeAfter(DatanodeInfo node, Runnable meanwhile) throws IOException {
    List<String> name = List.of(LocalDaemons.nameOf(node));
    stop(name);
    meanwhile.run();
    start(name);
  }

  void stop(Collection<String> names) {
    // Most of a shutdown is waiting, so each gets a thread.
    try (var threads = Executors.newCachedThreadPool()) {
      names.forEach(
          name -> threads.execute(Objects.requireNonNull(dataNodes.remove(name))::shutdown));
    }
  }

  /** On the ports that they had before. Heartbeats come quickly, so that starts do. */
  void start(Collection<String> names) throws IOException {
    for (String name : names) {
      var settings = new HashMap<>(dataNodeSettings);
      settings.put("dfs.heartbeat.interval", "100ms");
      DataNode node =
          LocalDaemons.startDataNode(daemon(name, ports.getOrDefault(name, 0), settings), address);
      dataNodes.put(name, node);
      ports.put(name, node.getXferPort());
    }
    awaitServing();
  }

  /**
   * Takes away the list of its copies that a DataNode leaves when it stops, and a crash does not.
   */
  void makeLookCrashed(String name) throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve(name))) {
      for (Path list : files.filter(it -> it.endsWith("replicas")).toList()) {
        Files.delete(list);
      }
    }
  }

  /** The files of a block on one DataNode's disk: its bytes, and then their checksums. */
  List<Path> filesOf(ExtendedBlock block, DatanodeInfo node) throws IOException {
    String pattern = block.getBlockName() + "(_\\d+\\.meta)?";
    try (Stream<Path> files = Files.walk(folder.resolve(LocalDaemons.nameOf(node)))) {
      return files.filter(it -> it.getFileName().toString().matches(pattern)).sorted().toList();
    }
  }

  /** The one that the NameNode really applies, which it tells nobody. */
  Duration hardLimitOnLeases() throws ReflectiveOperationException {
    Object leases = fieldOf(nameNode.getNamesystem(), "leaseManager");
    return Duration.ofMillis((Long) fieldOf(leases, "hardLimit"));
  }

  /** Leaves the NameNode with what it would remember, had its clock been so far ahead until now. */
  void pretendClockWasAhead(Duration by) {
    for (DatanodeInfo node :
        nameNode.getNamesystem().getBlockManager().getDatanodeManager().getDatanodes()) {
      node.setLastBlockReportTime(node.getLastBlockReportTime() + by.toMillis());
    }
  }

  /**
   * How many blocks the NameNode keeps room for on a DataNode, in the belief that they will come.
   */
  int blocksExpectedOn(String name) {
    return nameNode.getNamesystem().getBlockManager().getDatanodeManager().getDatanodes().stream()
        .filter(node -> LocalDaemons.nameOf(node).equals(name))
        .mapToInt(DatanodeDescriptor::getBlocksScheduled)
        .sum();
  }

  /** Grows by one with each block that the NameNode offers, even if that is then abandoned. */
  long lastBlockId() {
    return nameNode
        .getNamesystem()
        .getBlockManager()
        .getBlockIdManager()
        .getLastAllocatedContiguousBlockId();
  }

  private static Object fieldOf(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return Objects.requireNonNull(field.get(owner));
  }

  void restartNameNode() throws IOException {
    restartNameNodeAnd(List.of());
  }

  void restartNameNodeAnd(Collection<String> stoppedDataNodes) throws IOException {
    nameNode.stop();
    nameNode = LocalDaemons.startNameNode(daemon("name-node", address.getPort(), nameNodeSettings));
    start(stoppedDataNodes);
  }

  /** It keeps its web port. */
  void restartNameNodeWith(Map<String, String> changed) throws IOException {
    var settings = new HashMap<>(nameNodeSettings);
    settings.putAll(changed);
    settings.put("dfs.namenode.http-address", "127.0.0.1:" + webPort());
    nameNode.stop();
    nameNode = LocalDaemons.startNameNode(daemon("name-node", address.getPort(), settings));
  }

  private void awaitServing() {
    var plugin = new HadoopPlugin();
    await().atMost(PATIENCE).until(() -> plugin.liveDataNodes(address).equals(dataNodes.keySet()));
  }

  @Override
  public void close() {
    stop(List.copyOf(dataNodes.keySet()));
    nameNode.stop();
  }

  private Daemon daemon(String name, int port, Map<String, String> settings) {
    var listen = InetSocketAddress.createUnresolved("127.0.0.1", port);
    return new Daemon(name, "rack-" + name.charAt(0), listen, folder.resolve(name), settings);
  }
}
