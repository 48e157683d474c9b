package io.refloat.coordinator.backup;

import io.refloat.backup.BackupException;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Transfer;
import io.refloat.storage.StorageSpace;
import java.util.HashMap;
import java.util.Map;

/** Keeps restores from being admitted against the same free room. Thread-safe. */
final class RoomClaims {
  /** The size of each restore that has been admitted, by its operation. */
  private final Map<Long, Long> sizes = new HashMap<>();

  private long everClaimed;

  /** Fails unless so many bytes fit beside those that other restores have yet to copy. */
  void admit(TransferContext context, long bytes) throws InterruptedException {
    // Before the measurement, so that what is copied meanwhile counts twice rather than never.
    long settled = context.onCore((it, _) -> settledIn(it.state(), context.operation()));
    long measured = context.term().storage().measureRoom();
    synchronized (this) {
      long promised = everClaimed - settled;
      long room = Math.max(measured - promised, 0);
      if (bytes > room) {
        throw new BackupException(
            "the backup has "
                + (bytes >> 20)
                + " MiB, and storage has room for "
                + (room >> 20)
                + (promised > 0 ? " beside the restores that are running" : "")
                + "; "
                + StorageSpace.WAY_OUT);
      }
      claim(context.operation(), bytes);
    }
  }

  private void claim(long operation, long bytes) {
    if (sizes.putIfAbsent(operation, bytes) == null) {
      everClaimed += bytes;
    }
  }

  /** How much of all that was ever claimed has been copied, or given up. */
  private synchronized long settledIn(ClusterState state, long asker) {
    // An earlier coordinator may have admitted them.
    state.transfers().stream()
        .filter(it -> it.bytes() > 0)
        .forEach(it -> claim(it.operation(), it.bytes()));
    sizes.keySet().removeIf(it -> it == asker || state.transfer(it).isEmpty());
    long settled = everClaimed;
    for (var claim : sizes.entrySet()) {
      Transfer transfer = state.transfer(claim.getKey()).orElseThrow();
      settled -= claim.getValue() * (100 - transfer.percent()) / 100;
    }
    return settled;
  }
}
