package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.environment.Feature;
import io.refloat.protocol.Limits;
import io.refloat.protocol.control.Close;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.PrepareRequest;

/**
 * The shards that a move, split or merge is about to close and reopen. Such a shard may hand over
 * its last few edits instead of flushing them, and its next server reads ahead meanwhile. A new
 * coordinator knows of none. Any other shard that an operation will reopen may hand over too. Edits
 * that are too many for the state go into a closing checkpoint.
 */
final class Handovers {
  /**
   * They stay in the state until the next owner flushes, some seconds later, or an undo expires.
   */
  private static final long MOST_BYTES_KEPT = 16 << 20;

  /** A truncation closes all of a table's shards, minutes after it has flushed the first. */
  private static final long MORE_FOR_LARGE_TABLES = Runtime.getRuntime().maxMemory() / 16;

  /** No undo keeps what these hand over, so this much is always free again within seconds. */
  private static final long MORE_FOR_MOVES = 4 << 20;

  private final Term term;
  private final ShardTasks tasks;

  Handovers(Term term, ShardTasks tasks) {
    this.tasks = tasks;
    this.term = term;
  }

  void expect(Effect.ExpectHandover handover) {
    handover.shards().forEach(it -> tasks.of(it).handover = handover);
  }

  /** Takes note of a shard that has changed. */
  void follow(ClusterState state, ShardState shard) {
    ShardTasks.Task task = tasks.peek(shard.id());
    Effect.ExpectHandover handover = task.handover;
    if (handover == null) {
      return;
    }
    if (shard.phase() == Phase.CLOSING && shard.goal() instanceof TargetState.Closed) {
      state
          .servers()
          .find(handover.next())
          .filter(_ -> isPaused(state, shard))
          .ifPresent(it -> readAhead(it, shard));
    } else if (!shard.goal().equals(new TargetState.Flush(handover.operation()))
        && !shard.goal().equals(new TargetState.Flushed(handover.operation()))) {
      task.handover = null;
    }
  }

  /** Says what may take the place of a last flush, if the shard is told to close. */
  Close closeOf(ClusterState state, ShardState shard) {
    return isPaused(state, shard)
        ? Close.newBuilder()
            .setMayHandOver(hasRoom(state, shard))
            .setMayCheckpoint(state.allows(Feature.CLOSING_CHECKPOINTS))
            .build()
        : Close.getDefaultInstance();
  }

  private static boolean isPaused(ClusterState state, ShardState shard) {
    return shard.goal() instanceof TargetState.Closed
        && state.table(shard.table()).stage() == TableState.Stage.SERVING;
  }

  private boolean hasRoom(ClusterState state, ShardState shard) {
    TableState table = state.table(shard.table());

    long forTable = (long) table.shards().size() * Limits.MAX_HANDOVER_BYTES;
    long more =
        tasks.peek(shard.id()).handover != null
            ? MORE_FOR_LARGE_TABLES + MORE_FOR_MOVES
            : Math.min(forTable, MORE_FOR_LARGE_TABLES);
    return state.handoverBytes() < MOST_BYTES_KEPT + more;
  }

  private void readAhead(ServerState next, ShardState shard) {
    var request = PrepareRequest.newBuilder().setTo(term.addressee(next.incarnation()));
    shard.contents().files().forEach(it -> request.addFiles(StateWire.located(it)));
    term.call(
        next,
        HostingGrpc.getPrepareMethod(),
        request.build(),
        term.timeouts().call(),
        (_, _) -> {});
  }
}
