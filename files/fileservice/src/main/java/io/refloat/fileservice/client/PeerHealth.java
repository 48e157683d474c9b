package io.refloat.fileservice.client;

import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What one client thinks of the file nodes' speed. It bridges the time until the catalog notices a
 * dead node, and covers what the catalog cannot see. Being wrong costs only time. Thread-safe.
 *
 * <p>There is one rule: a node is a <em>straggler</em> once it has taken twice as long as its peers
 * over the same work, and a grace on top, which grows with the {@link Cost} of doing without it. So
 * when all nodes are merely busy, none is. The grace also grows with the scatter among healthy
 * nodes: where they all take turns at being last, leaving the last one only adds work. A straggler
 * is a <em>suspect</em> for some seconds.
 */
final class PeerHealth {
  /** Early moves that can be saved up. */
  static final int BUDGET = 3;

  private static final int SMOOTHING = 8;
  private static final int SCATTERS_PER_LAG = 8;
  private static final long READ_NANOS_PER_BYTE = 20;

  private final Environment environment;
  private final Timeouts timeouts;
  private final Metrics.Counter suspicions;
  private final Map<String, Suspicion> suspects = new ConcurrentHashMap<>();
  private final Set<String> unproven = ConcurrentHashMap.newKeySet();
  private final Map<String, Latency> readsByNode = new ConcurrentHashMap<>();
  private final AtomicReference<Latency> allReads = new AtomicReference<>(new Latency(0, 0, 0));
  private final AtomicReference<Latency> scatter = new AtomicReference<>(new Latency(0, 0, 0));
  private volatile Map<String, FileNodeInfo> latest = Map.of();
  private long budgetEmptyAtNanos;

  /** What it costs to do without a straggler, as a multiple of {@link Timeouts#lag}. */
  enum Cost {
    /** Repair makes its copy again, when nobody is waiting. */
    LATER_REPAIR(0.1),
    /** Another node is asked, or a move is paid for from the budget. */
    EXTRA_CALL(0.25),
    /** A segment is placed elsewhere. */
    NEW_SEGMENT(1),
    /** A copy is missing until another node has fetched all of it. */
    WHOLE_COPY(3);

    private final double lags;

    Cost(double lags) {
      this.lags = lags;
    }
  }

  /** Reads give up on a node so readily that writers do not mind what only readers have seen. */
  private record Suspicion(FileNodeInfo node, long sinceNanos, boolean readsOnly) {}

  /** A smoothed mean and deviation, as TCP keeps of round trips. */
  private record Latency(long meanNanos, long deviationNanos, long atNanos) {
    long expectedNanos() {
      return meanNanos + deviationNanos;
    }

    Latency with(long sampleNanos, long nowNanos) {
      long error = sampleNanos - meanNanos;
      return new Latency(
          meanNanos + error / SMOOTHING,
          deviationNanos + (Math.abs(error) - deviationNanos) / SMOOTHING,
          nowNanos);
    }
  }

  /** The budget begins empty, while new connections make any copy lag. */
  PeerHealth(Environment environment, Timeouts timeouts) {
    this.environment = environment;
    this.timeouts = timeouts;
    this.budgetEmptyAtNanos = environment.nanos();
    this.suspicions =
        environment
            .metrics()
            .counter(
                "refloat_file_nodes_suspected_total",
                "Times that a file node came under suspicion for being slow or failing.");
  }

  /** The rule: how long a node may take over work for which its peers need {@code peersTook}. */
  Duration limit(Duration peersTook, Cost cost) {
    return peersTook.plus(peersTook).plusNanos((long) (lagNanos() * cost.lags));
  }

  /**
   * The second copy of an append was stored this long after the first. The last says nothing here,
   * or a node that slowed down gradually would raise its own limit.
   */
  void recordScatter(Duration behindTheFirst) {
    long now = environment.nanos();
    scatter.updateAndGet(known -> known.with(behindTheFirst.toNanos(), now));
  }

  private long lagNanos() {
    Latency known = Objects.requireNonNull(scatter.get());
    long usual = isRecent(known.atNanos) ? SCATTERS_PER_LAG * known.expectedNanos() : 0;
    long wanted = Math.max(usual, environment.stretched(timeouts.lag()).toNanos());
    return Math.max(timeouts.lag().toNanos(), Math.min(wanted, timeouts.late().toNanos()));
  }

  /**
   * How long a read may take before {@code next}, if there is another copy, would do better. No
   * node is expected to beat the average, which has far more samples and so is first to see a rise
   * in load.
   */
  Duration readLimit(@Nullable FileNodeInfo next, long bytes) {
    Latency own = latencyOf(next == null ? null : readsByNode.get(next.name()));
    long expectedNanos = Math.max(own.expectedNanos(), latencyOf(null).expectedNanos());
    return limit(Duration.ofNanos(expectedNanos), Cost.EXTRA_CALL)
        .plusNanos(READ_NANOS_PER_BYTE * bytes);
  }

  boolean hasReadWithin(FileNodeInfo node, Duration time) {
    Latency own = readsByNode.get(node.name());
    return own != null && environment.since(own.atNanos).compareTo(time) < 0;
  }

  void recordRead(FileNodeInfo node, Duration took) {
    long now = environment.nanos();
    readsByNode.compute(node.name(), (_, own) -> latencyOf(own).with(took.toNanos(), now));
    allReads.updateAndGet(all -> all.with(took.toNanos(), now));
  }

  /** The node has straggled or failed at a write. */
  void suspect(FileNodeInfo node) {
    if (!hasRestarted(node)) {
      unproven.add(node.name());
      add(node, false);
    }
  }

  /** Takes the catalog's news. What a node did before it restarted is not held against it. */
  void update(NodeView view) {
    latest = view.byName();
    suspects.values().removeIf(it -> hasRestarted(it.node));
  }

  /** As when a node is still at fault after its suspicion has lapsed. */
  boolean canBeSuspectedAnew(FileNodeInfo node) {
    return !isSuspect(node) && !hasRestarted(node);
  }

  private boolean hasRestarted(FileNodeInfo node) {
    return latest.getOrDefault(node.name(), node).boot() != node.boot();
  }

  void suspectForReads(FileNodeInfo node) {
    if (!isSuspect(node)) {
      add(node, true);
    }
  }

  /** The node has just synced something. */
  void clear(FileNodeInfo node) {
    unproven.remove(node.name());
    suspects.computeIfPresent(node.name(), (_, known) -> known.readsOnly ? known : null);
  }

  /** Whether it has been a suspect, however long ago, and has not been seen to sync since. */
  boolean isUnproven(FileNodeInfo node) {
    return unproven.contains(node.name());
  }

  boolean isSuspect(FileNodeInfo node) {
    Suspicion suspicion = suspects.get(node.name());
    return suspicion != null && !suspicion.readsOnly && isRecent(suspicion.sinceNanos);
  }

  /** Nodes fail by the rack, so a suspect casts doubt on its neighbours. */
  long suspectsInRack(String rack) {
    return suspectsInRack(rack, false);
  }

  boolean anyInRackSince(String rack, long nanos) {
    return suspects.values().stream()
        .anyMatch(it -> !it.readsOnly && it.node.rack().equals(rack) && it.sinceNanos - nanos > 0);
  }

  /** 2 for a suspect of any kind, 1 for its neighbour, and otherwise 0. */
  int doubtForReads(FileNodeInfo node) {
    if (suspectsInRack(node.rack(), true) == 0) {
      return 0;
    }
    return suspects.containsKey(node.name()) ? 2 : 1;
  }

  /**
   * Whether a log may leave a straggler at the grace of an extra call. A short lag is often only a
   * pause, and each move needs new spares, so a busy cluster must not make its writers hop.
   */
  synchronized boolean canAffordEarlyMove() {
    return savedNanos() >= priceNanos();
  }

  synchronized void payForEarlyMove() {
    budgetEmptyAtNanos = environment.nanos() - (savedNanos() - priceNanos());
  }

  /** For when a recovery is coming, whose load will make healthy nodes lag. */
  synchronized void emptyBudget() {
    budgetEmptyAtNanos = environment.nanos();
  }

  private long savedNanos() {
    return Math.min(environment.nanos() - budgetEmptyAtNanos, BUDGET * priceNanos());
  }

  /** About as long as a recovery keeps the nodes busy. */
  private long priceNanos() {
    return timeouts.longestGrace().toNanos();
  }

  private void add(FileNodeInfo node, boolean readsOnly) {
    if (suspects.put(node.name(), new Suspicion(node, environment.nanos(), readsOnly)) == null) {
      suspicions.increment();
    }
  }

  private long suspectsInRack(String rack, boolean ofAnyKind) {
    if (suspects.isEmpty()) {
      return 0;
    }
    suspects.values().removeIf(it -> !isRecent(it.sinceNanos));
    return suspects.values().stream()
        .filter(it -> it.node.rack().equals(rack) && (ofAnyKind || !it.readsOnly))
        .count();
  }

  /** A node that has not been read lately is taken to be like the rest. */
  private Latency latencyOf(@Nullable Latency own) {
    return own != null && isRecent(own.atNanos) ? own : Objects.requireNonNull(allReads.get());
  }

  private boolean isRecent(long nanos) {
    return environment.nanos() - nanos <= timeouts.stall().toNanos();
  }
}
