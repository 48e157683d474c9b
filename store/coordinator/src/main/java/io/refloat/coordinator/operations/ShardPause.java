package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.procedure.Next;
import io.refloat.procedure.Step;
import java.time.Duration;
import java.util.List;

/**
 * The one rule by which an operation closes shards that clients will want again. They close under
 * one deadline, past which the step fails and its undo opens them. No healthy shard stays closed
 * for one whose server has died: it serves again until that one has caught up. See
 * journal/decisions/closing-checkpoints.md.
 *
 * @param range the shards that overlap it, all of which the operation has locked
 */
record ShardPause(
    Step<ClusterState, ClusterChange, Effect> step,
    TableState table,
    RowKeyRange range,
    Rows rows) {
  /** Leaves time to reopen the shards, within the minute that one may be offline. */
  private static final Duration LONGEST = Duration.ofSeconds(45);

  /** What the commit does to the shards' rows. */
  enum Rows {
    /** It takes them as they are, or drops them with their history. */
    UNTOUCHED,
    /** It cuts some out, or puts files over them. So none may lie in a dead server's log. */
    CHANGED
  }

  /** For neighbours that are to be moved, split or merged. */
  static Next close(Step<ClusterState, ClusterChange, Effect> step, List<ShardState> shards) {
    RowKeyRange range = shards.getFirst().range().spanning(shards.getLast().range());
    return new ShardPause(
            step, step.state().table(shards.getFirst().table()), range, Rows.UNTOUCHED)
        .close();
  }

  /** Done when the shards' contents are complete, and no server answers for them. */
  Next close() {
    List<ShardState> shards = step.state().shardsIn(table, range).toList();
    List<ShardState> behind = shards.stream().filter(this::isBehind).toList();
    if (behind.isEmpty() || (rows == Rows.UNTOUCHED && behind.size() == shards.size())) {
      return new ShardWalk(step, table, range).close().map(this::await).orElseGet(step::done);
    }
    for (ShardState shard : shards) {
      if (rows == Rows.CHANGED && isBehind(shard) && mayBeToldToFlush(shard)) {
        ShardSteps.want(step, shard, new TargetState.Flush(step.id().value()));
      } else {
        ShardSteps.wantOpen(step, shard, shard.server());
      }
    }
    return await(behind.getFirst());
  }

  private boolean isBehind(ShardState shard) {
    return rows == Rows.CHANGED
        ? shard.hasEditsInDeadLog(step.state())
        : shard.phase() == Phase.RECOVERING;
  }

  private static boolean mayBeToldToFlush(ShardState shard) {
    return shard.goal().isServing() && !(shard.goal() instanceof TargetState.OpenOn);
  }

  private Next await(ShardState shard) {
    Duration left = LONGEST.minus(step.elapsed());
    return left.isPositive()
        ? step.waitFor(shard.id(), left)
        : step.fail(
            "it may keep shards closed for only %d s, and shard %d %s"
                .formatted(
                    LONGEST.toSeconds(),
                    shard.id().value(),
                    isBehind(shard) ? "is still being recovered" : "has not closed yet"));
  }
}
