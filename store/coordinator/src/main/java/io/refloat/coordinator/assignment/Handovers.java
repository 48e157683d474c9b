package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.TargetState;
import io.refloat.protocol.Limits;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.PrepareRequest;
import java.util.HashMap;
import java.util.Map;

/**
 * The shards that a move, split or merge is about to close and reopen. Such a shard may hand over
 * its last few edits instead of flushing them, and its next server reads ahead meanwhile. A new
 * coordinator knows of none. Any other shard that an operation will reopen may hand over too.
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
  private final Map<ShardId, Effect.ExpectHandover> expected = new HashMap<>();

  Handovers(Term term) {
    this.term = term;
  }

  void expect(Effect.ExpectHandover handover) {
    handover.shards().forEach(it -> expected.put(it, handover));
  }

  /** Takes note of a shard that has changed. */
  void follow(ClusterState state, ShardState shard) {
    Effect.ExpectHandover handover = expected.get(shard.id());
    if (handover == null) {
      return;
    }
    if (shard.phase() == Phase.CLOSING && shard.goal() instanceof TargetState.Closed) {
      state
          .servers()
          .find(handover.next())
          .filter(_ -> isAllowed(state, shard))
          .ifPresent(it -> readAhead(it, shard));
    } else if (!shard.goal().equals(new TargetState.Flush(handover.operation()))
        && !shard.goal().equals(new TargetState.Flushed(handover.operation()))) {
      forget(shard.id());
    }
  }

  void forget(ShardId shard) {
    expected.remove(shard);
  }

  boolean isAllowed(ClusterState state, ShardState shard) {
    TableState table = state.table(shard.table());

    long forTable = (long) table.shards().size() * Limits.MAX_HANDOVER_BYTES;
    long more =
        expected.containsKey(shard.id())
            ? MORE_FOR_LARGE_TABLES + MORE_FOR_MOVES
            : Math.min(forTable, MORE_FOR_LARGE_TABLES);
    return shard.goal() instanceof TargetState.Closed
        && table.stage() == TableState.Stage.SERVING
        && state.handoverBytes() < MOST_BYTES_KEPT + more;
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
