package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Assignment;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.procedure.Next;
import io.refloat.procedure.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Goes through a range of a table in order of key, a few shards for each server at a time. It locks
 * no shard: a split, merge or move simply replaces its goal, and it asks again when that has ended.
 *
 * <p>Each method returns the first shard that is not done, if any. The caller records its first
 * key, and waits only for that one, so that a run for each shard is not needed.
 *
 * @param left the keys that are not done
 */
record ShardWalk(
    Step<ClusterState, ClusterChange, Effect> step, TableState table, RowKeyRange left) {
  private static final int COMPACTIONS_PER_SERVER = 2;

  /** A server queues them. With fewer, shards that have nothing to flush wait for round trips. */
  private static final int FLUSHES_PER_SERVER = 128;

  /** A close may have to flush, and a server that is long over one is evicted. */
  private static final int CLOSES_PER_SERVER = 32;

  /** Leaves time to reopen the shards, within the minute that one may be offline. */
  private static final Duration LONGEST_CLOSE = Duration.ofSeconds(45);

  /** Flushes the shards while they serve, and perhaps compacts them, at leisure. */
  Optional<ShardState> maintain(boolean compact) {
    return maintain(compact, COMPACTIONS_PER_SERVER, _ -> false);
  }

  /** Flushes the shards while they serve, for somebody who waits. */
  Optional<ShardState> flush() {
    return maintain(false, FLUSHES_PER_SERVER, _ -> false);
  }

  /**
   * Passes over a closed shard, which may never open again, and whose record names all its edits.
   */
  Optional<ShardState> flushThoseThatServe() {
    return maintain(false, FLUSHES_PER_SERVER, shard -> shard.phase() == Assignment.Phase.CLOSED);
  }

  /** Only for whoever has locked the whole table. */
  Optional<ShardState> close() {
    List<ShardState> window =
        pass(CLOSES_PER_SERVER, it -> !it.goal().isServing() && it.isAtRest());
    window.forEach(shard -> ShardSteps.want(step, shard, new TargetState.Closed()));
    return window.stream().findFirst();
  }

  /**
   * The same as a whole step, for an operation that clients wait for: it fails if it takes too
   * long.
   */
  Next closeInTime() {
    ShardState next = close().orElse(null);
    Duration timeLeft = LONGEST_CLOSE.minus(step.elapsed());
    if (next == null) {
      return step.done();
    }
    return timeLeft.isPositive()
        ? step.waitFor(next.id(), timeLeft)
        : step.fail(
            "it may keep shards closed for only %d s, and shard %d %s"
                .formatted(
                    LONGEST_CLOSE.toSeconds(),
                    next.id().value(),
                    next.phase() == Assignment.Phase.RECOVERING
                        ? "is still being recovered"
                        : "has not closed yet"));
  }

  /** What has been flushed or compacted stays so, which no reader can tell. */
  void withdraw() {
    step.state().shardsIn(table, left).forEach(this::release);
  }

  private Optional<ShardState> maintain(
      boolean compact, int shardsPerServer, Predicate<ShardState> excused) {
    var done = new TargetState.Maintained(step.id().value());
    List<ShardState> window = pass(shardsPerServer, excused.or(shard -> shard.goal().equals(done)));
    window.stream()
        .filter(shard -> shard.goal() instanceof TargetState.Open)
        .forEach(
            it -> ShardSteps.want(step, it, new TargetState.Maintain(done.request(), compact)));
    return window.stream().findFirst();
  }

  /** Passes the shards that are done, and returns those to work on next. */
  private List<ShardState> pass(int shardsPerServer, Predicate<ShardState> isDone) {
    int width = shardsPerServer * Math.max(table.servers().size(), 1);
    var window = new ArrayList<ShardState>();
    Iterator<ShardState> shards = step.state().shardsIn(table, left).iterator();
    while (window.size() < width && shards.hasNext()) {
      ShardState shard = shards.next();
      if (window.isEmpty() && isDone.test(shard)) {
        release(shard);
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
