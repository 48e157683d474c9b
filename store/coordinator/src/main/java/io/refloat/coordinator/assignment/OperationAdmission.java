package io.refloat.coordinator.assignment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.environment.Environment;
import io.refloat.procedure.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Bounds how many shards are being flushed, closed and reopened for splits, merges and moves, on
 * each server and in the cluster. Each of those operations begins with a flush, and that is all
 * that is ever held back: the shard serves while it waits, and whatever has begun runs to its end.
 *
 * <p>A shard is <em>busy</em> from then until it, or what has replaced it, serves again. One that
 * stays busy for long no longer counts, so operations that are stuck starve no others.
 *
 * <p>On a server that is short of processors each shard is offline the longer, the more are busy.
 * So a server's limit falls while its shards are slow to come back, and rises again when they are
 * quick. And while a slow cluster works off the backlog of a recovery, none is let in.
 */
final class OperationAdmission {
  static final int MOST_PER_SERVER = 16;
  private static final int LEAST_PER_SERVER = 4;

  /** The limit settles where one shard in this many is slow. */
  private static final double QUICK_FOR_ONE_SLOW = 10;

  /** The catalog and the procedure log are shared, and so are the clients' queues. */
  private static final int SHARDS_PER_BUSY_ONE = 100;

  private static final int LEAST_IN_CLUSTER = 64;

  private final Environment environment;
  private final Duration slowAfter;
  private final Duration stuckAfter;
  private final Duration longestBacklog;
  private final FailureDetector detector;
  private long backlogEndsNanos;

  /** Oldest first. */
  private final SequencedMap<ShardId, Busy> busy = new LinkedHashMap<>();

  private final Map<IncarnationId, Integer> busyOn = new HashMap<>();

  /** Forgotten whenever nothing is busy or waiting. */
  private final Map<IncarnationId, Double> limits = new HashMap<>();

  /** The operation whose flush each shard has been allowed. */
  private final Map<ShardId, Long> allowed = new HashMap<>();

  /** The two shards of a merge wait under one operation, and are let in together. */
  private final Map<Long, Map<ShardId, IncarnationId>> waiting = new HashMap<>();

  private final Map<ShardId, Wait> waitsFor = new HashMap<>();
  private final Multiset<TableId> backlogs = HashMultiset.create();

  /** An operation that waits no more is dropped when its turn comes. */
  private final Map<IncarnationId, AdmissionQueue> queues = new HashMap<>();

  /** The merges that wait though their turn has come on one of their two servers. */
  private final Set<Long> passedOn = new HashSet<>();

  /** The servers that may have both room and a queue. They take turns. */
  private final SequencedSet<IncarnationId> toLookAt = new LinkedHashSet<>();

  private volatile int busyCount;
  private volatile int waitingCount;

  private record Wait(long operation, TableId table, int backlog) {}

  private record Busy(IncarnationId server, long sinceNanos) {}

  OperationAdmission(Term term, FailureDetector detector) {
    this.detector = detector;
    longestBacklog = term.timeouts().lastResort();
    backlogEndsNanos = term.nanos();
    environment = term.environment();
    slowAfter = term.timeouts().heartbeat();
    stuckAfter = term.timeouts().openGrace();
    term.metrics()
        .gauge(
            "refloat_operation_shards_busy",
            "Shards that are being flushed, closed or reopened for a split, merge or move.",
            () -> busyCount);
    term.metrics()
        .gauge(
            "refloat_operations_awaiting_admission",
            "Splits, merges and moves that have their locks, and wait for room on a server.",
            () -> waitingCount);
  }

  /** Takes note of a shard that has changed, and says whether its flush must wait. */
  boolean holdsBack(ShardState shard, View<ClusterState> view) {
    ShardId id = shard.id();
    stopWaiting(id);

    if (shard.isSettled() || shard.phase() == Phase.RECOVERING) {
      forget(id);
      return false;
    }
    switch (shard.goal()) {
      case TargetState.Flush(long operation) -> {
        if (shard.phase() == Phase.OPEN && !Long.valueOf(operation).equals(allowed.get(id))) {
          release(id);
          enqueue(operation, shard, view);
          return true;
        }
      }
      case TargetState.Flushed _, TargetState.Closed _ -> occupy(id, shard.server());
      case TargetState.OpenOn(var server) -> occupy(id, server);
      case TargetState.Maintain _, TargetState.Maintained _ -> forget(id);
      case TargetState.Open _, TargetState.Discarded _ -> {}
    }
    return false;
  }

  void yieldToRecovery() {
    backlogEndsNanos = environment.nanos() + longestBacklog.toNanos();
  }

  void forget(ShardId shard) {
    stopWaiting(shard);
    allowed.remove(shard);
    Busy was = busy.get(shard);
    if (was != null) {
      boolean slow = environment.since(was.sinceNanos()).compareTo(slowAfter) > 0;
      double next = limitOf(was.server()) + (slow ? -1 : 1 / QUICK_FOR_ONE_SLOW);
      limits.put(was.server(), Math.clamp(next, LEAST_PER_SERVER, MOST_PER_SERVER));
    }
    release(shard);
  }

  /** Lets in as many operations as there is room for, and returns their shards. */
  List<ShardId> admit(int shardsInCluster) {
    while (!busy.isEmpty() && isStuck(busy.firstEntry().getValue())) {
      release(busy.firstEntry().getKey());
    }
    int most = Math.max(shardsInCluster / SHARDS_PER_BUSY_ONE, LEAST_IN_CLUSTER);
    var admitted = new ArrayList<ShardId>();
    boolean yields = detector.isClusterBehind() && environment.nanos() - backlogEndsNanos < 0;
    while (!yields && busy.size() < most && !toLookAt.isEmpty()) {
      IncarnationId server = toLookAt.removeFirst();
      AdmissionQueue queue = queues.get(server);
      if (queue != null && queue.isEmpty()) {
        queues.remove(server);
      } else if (queue != null && hasRoom(server)) {
        admitted.addAll(admitOrPassOn(queue.removeFirst()));
        toLookAt.add(server);
      }
    }
    if (busy.isEmpty() && waiting.isEmpty()) {
      limits.clear();
    }
    busyCount = busy.size();
    waitingCount = waiting.size();
    return admitted;
  }

  /**
   * A merge whose other server is full joins that one's queue, and holds up nobody here. Under a
   * flood two servers never have room at once, so at its turn there it may exceed the limit here.
   */
  private Collection<ShardId> admitOrPassOn(long operation) {
    Map<ShardId, IncarnationId> shards = new TreeMap<>(waiting.getOrDefault(operation, Map.of()));
    Predicate<IncarnationId> isFull =
        passedOn.contains(operation)
            ? server -> busyOn.getOrDefault(server, 0) > MOST_PER_SERVER
            : server -> !hasRoom(server);
    Optional<IncarnationId> full = shards.values().stream().filter(isFull).findFirst();
    if (full.isPresent()) {
      passedOn.add(operation);
      Wait wait = requireNonNull(waitsFor.get(shards.keySet().iterator().next()));
      queueOf(full.get()).add(operation, wait.backlog());
      return List.of();
    }
    shards.forEach(
        (shard, server) -> {
          stopWaiting(shard);
          allowed.put(shard, operation);
          occupy(shard, server);
        });
    return shards.keySet();
  }

  private void enqueue(long operation, ShardState shard, View<ClusterState> view) {
    backlogs.add(shard.table());
    String table = view.state().table(shard.table()).name();
    int backlog = backlogs.count(shard.table()) + view.queuedFor(TableState.resourceOf(table));
    waitsFor.put(shard.id(), new Wait(operation, shard.table(), backlog));
    waiting.computeIfAbsent(operation, _ -> new TreeMap<>()).put(shard.id(), shard.server());
    queueOf(shard.server()).add(operation, backlog);
    toLookAt.add(shard.server());
  }

  private void stopWaiting(ShardId shard) {
    Wait wait = waitsFor.remove(shard);
    if (wait != null) {
      long operation = wait.operation();
      backlogs.remove(wait.table());
      Map<ShardId, IncarnationId> shards = requireNonNull(waiting.get(operation));
      shards.remove(shard);
      if (shards.isEmpty()) {
        waiting.remove(operation);
        passedOn.remove(operation);
      }
    }
  }

  /** A shard that moves counts against the server that it is moving to, once it is closed. */
  private void occupy(ShardId shard, IncarnationId server) {
    Busy before = busy.get(shard);
    if (before == null || !before.server().equals(server)) {
      release(shard);
      busy.put(shard, new Busy(server, environment.nanos()));
      busyOn.merge(server, 1, Integer::sum);
    }
  }

  private void release(ShardId shard) {
    Busy was = busy.remove(shard);
    if (was != null) {
      busyOn.computeIfPresent(was.server(), (_, count) -> count == 1 ? null : count - 1);
      toLookAt.add(was.server());
    }
  }

  private AdmissionQueue queueOf(IncarnationId server) {
    return queues.computeIfAbsent(server, _ -> new AdmissionQueue());
  }

  private boolean hasRoom(IncarnationId server) {
    return busyOn.getOrDefault(server, 0) + 1 <= limitOf(server);
  }

  private double limitOf(IncarnationId server) {
    return limits.getOrDefault(server, (double) MOST_PER_SERVER);
  }

  private boolean isStuck(Busy shard) {
    return environment.since(shard.sinceNanos()).compareTo(stuckAfter) > 0;
  }
}
