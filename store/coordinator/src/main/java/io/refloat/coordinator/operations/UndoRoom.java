package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotRegistry;
import io.refloat.coordinator.state.TableState;
import java.util.Optional;

/**
 * Refuses a deletion whose undo would not fit in the coordinators' memory. Nothing makes room for
 * it, since every other undo has been promised too.
 */
final class UndoRoom {
  private UndoRoom() {}

  static Optional<Refusal> refusal(ClusterState state, TableState table, RowKeyRange range) {
    long weight =
        Snapshot.weightOfHead(table.schema()) + SnapshotSteps.weightOfParts(state, table, range);
    return Refusal.when(
        weight > state.snapshots().roomForUndo(),
        Refusal.Kind.INVALID,
        ("its undo cannot be kept, since the coordinator has room for at most %d entries of"
                + " snapshots in its memory; delete some ('refloat snapshot list'), or do without"
                + " an undo by --purge")
            .formatted(SnapshotRegistry.MOST_WEIGHT));
  }
}
