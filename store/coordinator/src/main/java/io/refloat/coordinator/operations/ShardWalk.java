package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.procedure.Step;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Goes through a range of a table in order of key, a few shards for each server at a time. It locks
 * no shard: a split, merge or move simply replaces its goal, and it asks again when that has ended.
 *
 * <p>Each method returns the first shard that is not done, if any. The caller records its first
 * key, and waits only for that one, so that a run for each shard is not needed.
 *
 * @param left the keys that are not done
 * @param mostAtOnce a run passes no more shards, and gives no more a new goal, so that it is short
 * @param cutShort is told if a run has left such work, for which nothing will wake the caller
 */
record ShardWalk(
    Step<ClusterState, ClusterChange, Effect> step,
    TableState table,
    RowKeyRange left,
    int mostAtOnce,
    Runnable cutShort) {
  private static final int COMPACTIONS_PER_SERVER = 2;

  /** A server queues them. With fewer, shards that have nothing to flush wait for round trips. */
  private static final int FLUSHES_PER_SERVER = 128;

  /** A close may have to flush, and a server that is long over one is evicted. */
  private static final int CLOSES_PER_SERVER = 32;

  ShardWalk(Step<ClusterState, ClusterChange, Effect> step, TableState table, RowKeyRange left) {
    this(step, table, left, Integer.MAX_VALUE, () -> {});
  }

  /** Flushes and compacts the shards while they serve, at leisure. */
  Optional<ShardState> compact() {
    return maintain(true, COMPACTIONS_PER_SERVER, _ -> false);
  }

  /** Flushes the shards while they serve. */
  Optional<ShardState> flush() {
    return maintain(false, FLUSHES_PER_SERVER, _ -> false);
  }

  /**
   * Passes over a closed shard, which may never open again, and whose record names all its edits.
   */
  Optional<ShardState> flushThoseThatServe() {
    return maintain(false, FLUSHES_PER_SERVER, shard -> shard.phase() == Assignment.Phase.CLOSED);
  }

  /** Only for whoever has locked the shards. */
  Optional<ShardState> close() {
    List<ShardState> window =
        pass(CLOSES_PER_SERVER, it -> !it.goal().isServing() && it.isAtRest());
    var closed = new TargetState.Closed();
    want(window.stream().filter(shard -> !shard.goal().equals(closed)), closed);
    return window.stream().findFirst();
  }

  /** What has been flushed or compacted stays so, which no reader can tell. */
  void withdraw() {
    step.state().shardsIn(table, left).forEach(this::release);
  }

  private Optional<ShardState> maintain(
      boolean compact, int shardsPerServer, Predicate<ShardState> excused) {
    var done = new TargetState.Maintained(step.id().value());
    List<ShardState> window = pass(shardsPerServer, excused.or(shard -> shard.goal().equals(done)));
    want(
        window.stream().filter(shard -> shard.goal() instanceof TargetState.Open),
        new TargetState.Maintain(done.request(), compact));
    return window.stream().findFirst();
  }

  private void want(Stream<ShardState> shards, TargetState goal) {
    List<ShardState> some = shards.limit(mostAtOnce).toList();
    some.forEach(shard -> ShardSteps.want(step, shard, goal));
    if (some.size() == mostAtOnce) {
      cutShort.run();
    }
  }

  /** Passes the shards that are done, and returns those to work on next. */
  private List<ShardState> pass(int shardsPerServer, Predicate<ShardState> isDone) {
    int width = shardsPerServer * Math.max(table.servers().size(), 1);
    var window = new ArrayList<ShardState>();
    Iterator<ShardState> shards = step.state().shardsIn(table, left).iterator();
    for (int seen = 0; window.size() < width && shards.hasNext(); seen++) {
      ShardState shard = shards.next();
      if (window.isEmpty() && seen < mostAtOnce && isDone.test(shard)) {
        release(shard);
        if (seen == mostAtOnce - 1) {
          cutShort.run();
        }
      } else {
        window.add(shard);
      }
    }
    return window;
  }

  private void release(ShardState shard) {
    if (shard.goal().isMaintenance()) {
      ShardSteps.want(step, shard, new TargetState.Open());
    }
  }
}
