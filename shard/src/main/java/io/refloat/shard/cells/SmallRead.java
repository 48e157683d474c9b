package io.refloat.shard.cells;

import org.jspecify.annotations.Nullable;

/**
 * Holds one read to so little memory that many may wait for storage at once. How large a read is
 * cannot be known beforehand, so it is stopped as soon as its cursors have met too much.
 */
public final class SmallRead {
  /** Of cells in all, and of blocks from any one file. */
  public static final int MOST_BYTES = 128 << 10;

  /** What a cell costs in a result, beyond its value. */
  private static final int BYTES_PER_CELL = 64;

  private long bytesLeft = MOST_BYTES;

  /** The read was not small after all. It has changed nothing, and may be made again in full. */
  public static final class TooLargeException extends RuntimeException {
    public TooLargeException() {
      super(null, null, false, false);
    }
  }

  /** The same cells, each of which counts against this read. */
  public CellCursor meter(CellCursor cursor) {
    return new CellCursor() {
      @Override
      public @Nullable StoredCell seek(StoredCell key) {
        return count(cursor.seek(key));
      }

      @Override
      public @Nullable StoredCell next() {
        return count(cursor.next());
      }

      @Override
      public Sequence newest() {
        return cursor.newest();
      }

      @Override
      public Sequence newestBackdated() {
        return cursor.newestBackdated();
      }
    };
  }

  private @Nullable StoredCell count(@Nullable StoredCell cell) {
    if (cell != null) {
      bytesLeft -= BYTES_PER_CELL + cell.columnBytes();
      if (bytesLeft < 0) {
        throw new TooLargeException();
      }
    }
    return cell;
  }
}
