package io.refloat.shard.memtable;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.edit.HistoryEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Replayed edits, left in the arrays in which storage returned them, and an index that was sorted
 * in one go. It never changes.
 */
public final class ReplayedMemtable implements Memtable {
  private final ArenaChunks chunks;
  private final long[] addresses;
  private final Sequence newest;
  private final long heapBytes;

  private ReplayedMemtable(Builder builder) {
    chunks = ArenaChunks.of(builder.chunks);
    addresses = builder.sortedAddresses(chunks);
    newest = new Sequence(builder.newestEpoch, builder.newestCounter);
    heapBytes = builder.heapBytes();
  }

  @Override
  public CellCursor cursor(long through) {
    return new Cursor();
  }

  @Override
  public long heapBytes() {
    return heapBytes;
  }

  /** Collects edits in any order. It keeps each one's whole array. */
  public static final class Builder {
    /** A larger sort would miss the processor's cache for nearly every cell. */
    private static final int FULL_CELLS = 1 << 20;

    /** Two arrays that may be a third empty, and two more while they grow or are sorted. */
    private static final int PEAK_BYTES_PER_CELL = 5 * Long.BYTES;

    private final List<byte[]> chunks = new ArrayList<>();
    private final IntConsumer addCell = this::addCell;
    private byte @Nullable [] lastChunk;
    private long[] addresses = new long[64];
    private long[] rowHeads = new long[64];
    private long rowHead;
    private int cells;
    private long chunkBytes;
    private long newestEpoch;
    private long newestCounter;

    /** Adds the scanner's current edit. */
    @SuppressWarnings("ReferenceEquality") // the very same array, not one with equal bytes
    public HistoryEntry add(EditScanner edit) {
      if (lastChunk != edit.array()) {
        lastChunk = edit.array();
        chunks.add(lastChunk);
        chunkBytes += edit.array().length;
      }
      if (edit.epoch() == newestEpoch
          ? edit.counter() > newestCounter
          : edit.epoch() > newestEpoch) {
        newestEpoch = edit.epoch();
        newestCounter = edit.counter();
      }
      rowHead = edit.rowHead();
      return edit.read(addCell);
    }

    private void addCell(int position) {
      if (cells == addresses.length) {
        addresses = Arrays.copyOf(addresses, cells + cells / 2);
        rowHeads = Arrays.copyOf(rowHeads, cells + cells / 2);
      }
      rowHeads[cells] = rowHead;
      addresses[cells++] = ArenaChunks.address(chunks.size() - 1, position);
    }

    public boolean isEmpty() {
      return cells == 0;
    }

    /** Whether it is time to build this table and begin another. */
    public boolean isFull() {
      return cells >= FULL_CELLS;
    }

    /** The most that it takes from now until it has been built. */
    public long peakBytes() {
      return chunkBytes + (long) PEAK_BYTES_PER_CELL * cells;
    }

    private long heapBytes() {
      return chunkBytes + (long) Long.BYTES * cells;
    }

    /** Lets go of the scratch, since whoever builds a table may keep its builder. */
    private long[] sortedAddresses(ArenaChunks cellsIn) {
      CellSorter.sort(cellsIn, addresses, rowHeads, cells);
      rowHeads = new long[0];
      addresses = Arrays.copyOf(addresses, cells);
      return addresses;
    }

    /** Only once. */
    public ReplayedMemtable build() {
      return new ReplayedMemtable(this);
    }
  }

  private final class Cursor implements CellCursor {
    private final StoredCell cell = new StoredCell();
    private int at;

    @Override
    public @Nullable StoredCell seek(StoredCell key) {
      int notBefore = addresses.length;
      while (at < notBefore) {
        int middle = (at + notBefore) >>> 1;
        if (chunks.compare(addresses[middle], key, cell) < 0) {
          at = middle + 1;
        } else {
          notBefore = middle;
        }
      }
      return current();
    }

    @Override
    public @Nullable StoredCell next() {
      at++;
      return current();
    }

    @Override
    public byte @Nullable [] rewindBelow(StoredCell beforeRow) {
      at = 0;
      seek(beforeRow);
      if (at == 0) {
        return null;
      }
      chunks.readCell(addresses[at - 1], cell);
      at = 0;
      return cell.copyRow();
    }

    private @Nullable StoredCell current() {
      if (at == addresses.length) {
        return null;
      }
      chunks.readCell(addresses[at], cell);
      return cell;
    }

    @Override
    public Sequence newest() {
      return newest;
    }
  }
}
