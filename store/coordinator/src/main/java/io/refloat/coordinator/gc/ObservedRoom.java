package io.refloat.coordinator.gc;

import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RoomOutlook;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.TableState;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageSpace;
import java.time.Duration;

/** Judges by what storage and the servers have last said. */
record ObservedRoom(
    SharedStorage storage, DiskShortage shortage, ClusterState state, ReportedLoads loads)
    implements RoomOutlook {
  @Override
  public boolean doubtsFlushes(Duration now) {
    StorageSpace space = storage.space();
    return space.isFull() && !shortage.rulesOutFlushes(space, state, now);
  }

  @Override
  public boolean lacksRoomFor(TableState table, Duration now) {
    StorageSpace space = storage.space();
    return space.isFull()
        && shortage.isExcused(space, state, now)
        && state
            .shardsIn(table, RowKeyRange.ALL)
            .filter(it -> it.assignment().hasLivingOwner())
            .anyMatch(
                it -> loads.unflushedBytesOf(it.server(), it.id()) > StorageSpace.SMALL_FILE_BYTES);
  }

  @Override
  public int referencesThatGiveWay(String path) {
    return shortage.referencesThatGiveWay(path);
  }
}
