package io.refloat.shard.cells;

import org.jspecify.annotations.Nullable;

/**
 * Goes forward through the cells of one block of a sorted file. Each move returns null at its end.
 */
public interface BlockCursor {
  /** Moves to the first cell not before {@code key}, which lies after the current cell. */
  @Nullable StoredCell seek(StoredCell key);

  @Nullable StoredCell next();

  /**
   * The same, but it may first pass some puts that lie below a timestamp, for about the cost of one
   * move.
   */
  default @Nullable StoredCell nextFrom(long timestamp) {
    return next();
  }

  /** The last cell before {@code key}, if any. For a cursor that has not moved, and it stays so. */
  @Nullable StoredCell lastBefore(StoredCell key);
}
