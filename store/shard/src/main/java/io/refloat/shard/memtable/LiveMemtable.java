package io.refloat.shard.memtable;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.edit.EditFormat;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.edit.HistoryEntry;
import io.refloat.shard.model.Epoch;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The edits of one opening, indexed as they come by a {@link CellTree}. One thread at a time adds,
 * and readers never wait for it.
 */
public final class LiveMemtable implements Memtable {
  /** Two longs in a leaf, and a share of the rest of the tree. */
  private static final int INDEX_BYTES_PER_CELL = 20;

  private final long epoch;
  private final Arena arena = new Arena();
  private final CellTree index = new CellTree(arena);
  private volatile long heapBytes;
  private volatile long lastCounter;
  private volatile long lastBackdated;

  // The writer's own.
  private final StoredCell added = new StoredCell();
  private final IntConsumer insertCell = this::insert;
  private long cells;
  private long highestTimestamp;

  public LiveMemtable(Epoch epoch) {
    this.epoch = epoch.value();
  }

  /** Adds an encoded edit, whose counter is higher than any before. */
  public void add(byte[] edit) {
    var scanner = new EditScanner(arena.add(edit));
    scanner.nextUnchecked();
    scanner.read(insertCell);
    lastCounter = scanner.counter();
    heapBytes = arena.heapBytes() + cells * INDEX_BYTES_PER_CELL;
  }

  /** Only for the thread that adds, or one that has taken over from it. */
  public long highestPutTimestamp() {
    return highestTimestamp;
  }

  /** Goes through the edits in order. For a table that takes no more. */
  public void forEachReceipt(Consumer<HistoryEntry> action) {
    for (int chunk = 0; chunk <= arena.lastChunk(); chunk++) {
      var edits = new EditScanner(arena.filled(chunk));
      while (edits.next()) {
        action.accept(edits.read(_ -> {}));
      }
    }
  }

  private void insert(int position) {
    EditFormat.readCell(arena.chunk(arena.lastChunk()), position, added);
    noteTimestamp(added);
    index.add(added, ArenaChunks.address(arena.lastChunk(), position));
    cells++;
  }

  private void noteTimestamp(StoredCell cell) {
    if (cell.kind() == CellType.PUT) {
      if (cell.timestamp() < highestTimestamp) {
        lastBackdated = cell.counter();
      }
      highestTimestamp = Math.max(highestTimestamp, cell.timestamp());
    }
  }

  @Override
  public CellCursor cursor(long through) {
    return new Cursor(Math.min(through, lastCounter));
  }

  @Override
  public long heapBytes() {
    return heapBytes;
  }

  private final class Cursor implements CellCursor {
    private final StoredCell cell = new StoredCell();
    private final long through;
    private final CellTree.Position position = index.new Position();

    Cursor(long through) {
      this.through = through;
    }

    @Override
    public @Nullable StoredCell seek(StoredCell key) {
      return visibleFrom(position.seek(key, cell));
    }

    @Override
    public @Nullable StoredCell next() {
      return visibleFrom(position.next());
    }

    @Override
    public byte @Nullable [] rewindBelow(StoredCell beforeRow) {
      long before = position.lastBefore(beforeRow, cell);
      if (before == CellTree.NONE) {
        return null;
      }
      arena.readRow(before, cell);
      return cell.copyRow();
    }

    private @Nullable StoredCell visibleFrom(long first) {
      for (long at = first; at != CellTree.NONE; at = position.next()) {
        arena.readCell(at, cell);
        if (cell.counter() <= through) {
          return cell;
        }
      }
      return null;
    }

    @Override
    public Sequence newest() {
      return new Sequence(epoch, through);
    }

    @Override
    public Sequence newestBackdated() {
      return new Sequence(epoch, Math.min(through, lastBackdated));
    }
  }
}
