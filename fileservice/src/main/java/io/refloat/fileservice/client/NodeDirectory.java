package io.refloat.fileservice.client;

import io.grpc.MethodDescriptor;
import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.Copy;
import io.refloat.protocol.files.FollowReply;
import io.refloat.protocol.files.FollowRequest;
import io.refloat.protocol.files.NodesReply;
import io.refloat.protocol.files.NodesRequest;
import io.refloat.protocol.files.ReadReply;
import io.refloat.protocol.files.ReadRequest;
import io.refloat.storage.StorageException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file nodes: who they are, how to reach them, and who is in trouble. Thread-safe. */
final class NodeDirectory implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(NodeDirectory.class);

  private static final Duration REFRESH_EVERY = Duration.ofMillis(500);
  private static final Duration REFRESH_PATIENCE = Duration.ofSeconds(1);

  /** After nodes have gone silent, the recovery of their rack's shards keeps the rest busy. */
  private static final Duration UNREST = Duration.ofSeconds(5);

  private final Environment environment;
  private final GrpcNetwork network;
  private final CatalogClient catalog;
  private final Duration patience;
  private final RandomGenerator ids = new SecureRandom();
  private final Suspects slowWriters;
  private final Suspects slowReaders;
  private final ReadPace readPace = new ReadPace();
  private final Map<Address, ReadQueue> reads = new ConcurrentHashMap<>();
  private final Signal outdated;
  private final Thread refresher;
  private volatile @Nullable View view;
  private volatile long calmFromNanos;

  private record View(int era, long version, Map<String, Node> byName, Set<String> overdue) {}

  NodeDirectory(
      Environment environment, GrpcNetwork network, CatalogClient catalog, Duration patience) {
    this.environment = environment;
    this.network = network;
    this.catalog = catalog;
    this.patience = patience;
    this.slowWriters = new Suspects(environment);
    this.slowReaders = new Suspects(environment);
    this.calmFromNanos = environment.nanos();
    this.outdated = new Signal(environment);
    this.refresher = environment.start("file-node-directory", this::keepFresh);
  }

  Environment environment() {
    return environment;
  }

  GrpcNetwork network() {
    return network;
  }

  /** Nodes that failed a write, or went silent. */
  Suspects slowWriters() {
    return slowWriters;
  }

  /** Kept apart, because reads give up on a node so readily that writers should not mind. */
  Suspects slowReaders() {
    return slowReaders;
  }

  ReadPace readPace() {
    return readPace;
  }

  SegmentId newId() {
    return new SegmentId(view().era, ids.nextLong());
  }

  Collection<Node> all() {
    return view().byName.values();
  }

  /** The nodes that hold {@code copies}. */
  List<Node> holding(List<Copy> copies) {
    List<Node> holders = known(copies);
    if (holders.size() == copies.size()) {
      return holders;
    }
    refresh();
    return known(copies);
  }

  private List<Node> known(List<Copy> copies) {
    var nodes = new ArrayList<Node>(copies.size());
    for (Copy copy : copies) {
      Node node = view().byName.get(copy.getNode());
      if (node != null) {
        nodes.add(node);
      }
    }
    return nodes;
  }

  /** Whether, as far as the catalog knows, the same process still runs and has room. */
  boolean isUnchanged(Node node) {
    Node now = view().byName.get(node.name());
    return now != null && now.takesCopies() && now.boot() == node.boot();
  }

  /** Whether the catalog has not heard the node lately, even if it has yet to give it up. */
  boolean isSilent(Node node) {
    return !node.alive() || view().overdue.contains(node.name());
  }

  /** Whether no node has been overdue lately. */
  boolean isCalm() {
    return environment.nanos() - calmFromNanos >= 0;
  }

  /** Completes if anyone is there. */
  CompletableFuture<FollowReply> ping(Node node, Duration timeout) {
    var nothing = FollowRequest.newBuilder().setNode(node.name()).build();
    return call(node, CopiesGrpc.getFollowMethod(), nothing, timeout);
  }

  <Q, R> CompletableFuture<R> call(
      Node node, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return network.call(node.address(), method, request, timeout);
  }

  CompletableFuture<ReadReply> read(Node node, ReadRequest request) {
    return reads.computeIfAbsent(node.address(), at -> new ReadQueue(network, at)).read(request);
  }

  /** A call has failed, perhaps because a node has moved. Never blocks. */
  void refreshSoon() {
    outdated.raise();
  }

  @Override
  public void close() {
    refresher.interrupt();
  }

  private View view() {
    View known = view;
    return known != null ? known : load(patience);
  }

  private void refresh() {
    try {
      load(REFRESH_PATIENCE);
    } catch (StorageException e) {
      log.debug("Cannot refresh the list of file nodes: {}", e.getMessage());
    }
  }

  private View load(Duration wait) {
    View known = view;
    var request =
        NodesRequest.newBuilder().setKnownVersion(known == null ? 0 : known.version).build();
    NodesReply reply = catalog.call(CatalogGrpc.getNodesMethod(), request, wait);
    Map<String, Node> byName =
        known != null && known.version == reply.getVersion()
            ? known.byName
            : reply.getNodesList().stream()
                .map(Node::of)
                .collect(Collectors.toMap(Node::name, node -> node));
    var loaded =
        new View(reply.getEra(), reply.getVersion(), byName, Set.copyOf(reply.getOverdueList()));
    view = loaded;
    if (!loaded.overdue.isEmpty()) {
      calmFromNanos = environment.nanos() + UNREST.toNanos();
    }
    return loaded;
  }

  private void keepFresh() {
    var greeter = new Greeter(environment, this::ping);
    try {
      while (!Thread.currentThread().isInterrupted()) {
        refresh();
        View known = view;
        if (known != null) {
          greeter.greetSome(known.byName.values());
        }
        outdated.await(REFRESH_EVERY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
