package io.refloat.coordinator.gc;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.Transfer;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;
import java.time.Duration;
import java.util.List;

/**
 * When disks run short, restores of backups give way before any undo does. A restore can be run
 * again, and an undo may be the only copy of its rows.
 */
final class RunningRestores {
  /** For the files of one that was rolled back to go, and for storage to tell of the room. */
  private static final Duration UNTIL_ROOM_SHOWS = Duration.ofSeconds(30);

  private static final String REASON =
      "disks ran short, and undo snapshots would have been deleted to make room; add space, or"
          + " delete those that you do not need ('refloat snapshot list'), and restore again";

  private Duration sparedUntil = Duration.ZERO;

  /** Returns those of the undo snapshots that must still give way. Call it every round. */
  List<Snapshot> goFirst(
      Transaction<ClusterState, ClusterChange, Effect> transaction, List<Snapshot> due) {
    List<Transfer> admitted =
        transaction.state().transfers().stream().filter(it -> it.bytes() > 0).toList();
    if (!admitted.isEmpty()) {
      sparedUntil = transaction.clock().plus(UNTIL_ROOM_SHOWS);
    }
    if (!due.isEmpty()) {
      boolean isFreeing = admitted.isEmpty();
      for (Transfer restore : admitted) {
        isFreeing |= transaction.cancel(new ProcedureId(restore.operation()), REASON);
      }
      if (!isFreeing) { // all are past their commits, and may be waiting for this very room
        sparedUntil = Duration.ZERO;
      }
    }
    return transaction.clock().compareTo(sparedUntil) < 0 ? List.of() : due;
  }
}
