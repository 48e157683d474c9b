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
 * The edits of one opening, indexed as they come by a skip list. One thread at a time adds, and
 * readers never wait for it.
 */
public final class SkipListMemtable implements Memtable {
  private final long epoch;
  private final Arena arena = new Arena();
  private final SkipListNodes nodes = new SkipListNodes();
  private volatile long heapBytes;
  private volatile long lastCounter;
  private volatile long lastBackdated;

  // The writer's own.
  private final int[] path = new int[SkipListNodes.LEVELS];
  private final StoredCell added = new StoredCell();
  private final StoredCell scratch = new StoredCell();
  private final IntConsumer insertCell = this::insert;
  private long cells;
  private long highestTimestamp;

  public SkipListMemtable(Epoch epoch) {
    this.epoch = epoch.value();
  }

  /** Adds an encoded edit, whose counter is higher than any before. */
  public void add(byte[] edit) {
    var scanner = new EditScanner(arena.add(edit));
    scanner.next();
    scanner.read(insertCell);
    lastCounter = scanner.counter();
    heapBytes = arena.heapBytes() + nodes.heapBytes();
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
    search(added, scratch, path);
    int height = nextHeight();
    int node = nodes.add(arena.lastChunk(), position, added.rowBytesFrom(0), height);
    for (int level = 0; level < height; level++) {
      nodes.setLink(node, level, nodes.link(path[level], level));
      nodes.setLink(path[level], level, node);
    }
  }

  private void noteTimestamp(StoredCell cell) {
    if (cell.kind() == CellType.PUT) {
      if (cell.timestamp() < highestTimestamp) {
        lastBackdated = cell.counter();
      }
      highestTimestamp = Math.max(highestTimestamp, cell.timestamp());
    }
  }

  /** Each level has a quarter of the nodes of the one below, chosen by hashing their count. */
  private int nextHeight() {
    long hash = ++cells * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
    return Math.min(SkipListNodes.LEVELS, 1 + Long.numberOfLeadingZeros(hash) / 2);
  }

  /** Returns the first node not before {@code key}, and notes the last one before at each level. */
  private int search(StoredCell key, StoredCell view, int @Nullable [] before) {
    long prefix = key.rowBytesFrom(0);
    int node = SkipListNodes.HEAD;
    int notBefore = SkipListNodes.HEAD;
    for (int level = SkipListNodes.LEVELS - 1; level >= 0; level--) {
      int next = nodes.link(node, level);
      while (next != SkipListNodes.HEAD
          && next != notBefore
          && compare(next, prefix, key, view) < 0) {
        node = next;
        next = nodes.link(node, level);
      }
      notBefore = next;
      if (before != null) {
        before[level] = node;
      }
    }
    return notBefore;
  }

  private int compare(int node, long keyPrefix, StoredCell key, StoredCell view) {
    int order = Long.compareUnsigned(nodes.rowPrefix(node), keyPrefix);
    if (order != 0) {
      return order;
    }
    return EditFormat.compare(arena.chunk(nodes.chunk(node)), nodes.position(node), key, view);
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
    private int node;

    Cursor(long through) {
      this.through = through;
    }

    @Override
    public @Nullable StoredCell seek(StoredCell key) {
      return visibleFrom(search(key, cell, null));
    }

    @Override
    public @Nullable StoredCell next() {
      return visibleFrom(nodes.link(node, 0));
    }

    @Override
    public byte @Nullable [] rewindBelow(StoredCell beforeRow) {
      var before = new int[SkipListNodes.LEVELS];
      search(beforeRow, cell, before);
      if (before[0] == SkipListNodes.HEAD) {
        return null;
      }
      EditFormat.readRow(arena.chunk(nodes.chunk(before[0])), nodes.position(before[0]), cell);
      return cell.copyRow();
    }

    private @Nullable StoredCell visibleFrom(int first) {
      for (node = first; node != SkipListNodes.HEAD; node = nodes.link(node, 0)) {
        EditFormat.readCell(arena.chunk(nodes.chunk(node)), nodes.position(node), cell);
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
