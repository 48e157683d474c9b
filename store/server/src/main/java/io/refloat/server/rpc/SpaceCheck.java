package io.refloat.server.rpc;

import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Refusal;
import io.refloat.storage.StorageSpace;
import org.jspecify.annotations.Nullable;

/**
 * Turns changes away while their table is at its limit, or while storage is full, before they can
 * use up what reads and drops need.
 */
final class SpaceCheck {
  private SpaceCheck() {}

  /** Null if the change may be made. Deletes may, for as long as the reserve can take them. */
  static @Nullable Refusal refusalOf(Change change, StorageSpace space, @Nullable Refusal ofTable) {
    if (ofTable != null && !onlyDeletes(change)) {
      return ofTable;
    }
    if (!space.isFull() || (space.level() == StorageSpace.Level.FULL && onlyDeletes(change))) {
      return null;
    }
    return Refusal.newBuilder()
        .setReason(Refusal.Reason.STORAGE_FULL)
        .setMessage("storage is full: " + space.detail() + "; " + StorageSpace.WAY_OUT)
        .build();
  }

  /** A value that a change returns is logged with it. */
  private static boolean onlyDeletes(Change change) {
    return change.getMutationsList().stream()
        .noneMatch(
            it ->
                it.hasPut()
                    || it.hasPutNewest()
                    || it.hasIncrement()
                    || it.hasAppend()
                    || it.hasReadValue());
  }
}
