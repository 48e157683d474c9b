package io.refloat.coordinator.gc;

import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RoomOutlook;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.TableState;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageSpace;

/** Judges by what storage and the servers have last said. */
public record ObservedRoom(SharedStorage storage, ClusterState state, ReportedLoads loads)
    implements RoomOutlook {
  @Override
  public boolean isFull() {
    return storage.space().isFull();
  }

  @Override
  public boolean hasMuchToFlush(TableState table) {
    return state
        .shardsIn(table, RowKeyRange.ALL)
        .filter(it -> it.assignment().hasLivingOwner())
        .anyMatch(
            it -> loads.unflushedBytesOf(it.server(), it.id()) > StorageSpace.SMALL_FILE_BYTES);
  }
}
