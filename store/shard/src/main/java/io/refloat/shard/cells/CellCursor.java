package io.refloat.shard.cells;

import org.jspecify.annotations.Nullable;

/**
 * Goes forward through sorted cells, on one thread. It starts nowhere, so the first call is a seek.
 * Each move returns a view that is valid until the next move, or null at the end, which is final.
 */
public interface CellCursor {
  /** Moves to the first cell not before {@code key}, which lies after the current cell. */
  @Nullable StoredCell seek(StoredCell key);

  @Nullable StoredCell next();

  /** Lets it leave out any of the cells that are not in demand. Only before the first seek. */
  default void narrowTo(CellDemand demand) {}

  /**
   * Returns a row key below that of {@code beforeRow} such that no row here lies between the two,
   * or null if none is below it. The key need not be a row's. The cursor then starts afresh, with a
   * seek.
   */
  default byte @Nullable [] rewindBelow(StoredCell beforeRow) {
    throw new UnsupportedOperationException("only the cursors that serve reads go back");
  }

  /** No cell here is later than this, so a later tombstone hides all of them in its scope. */
  Sequence newest();

  /**
   * No put later than this has a lower timestamp than an earlier put here. So once a later
   * tombstone hides one version of a column, it hides all of this cursor's that follow.
   */
  default Sequence newestBackdated() {
    return newest();
  }
}
