package io.refloat.shard.memory;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.Kind;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.edit.EditFormat;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.model.Epoch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The edits of one opening, indexed as they come by a skip list that lies in one array of ints. One
 * thread at a time adds, and readers never wait for it.
 *
 * <p>A node is its cell's chunk and position, the first bytes of its row (which spare most steps of
 * a search a cache miss), and then a link for each of its levels. The head is node 0, which as a
 * link means the end. When the array grows it is copied, and a reader carries on in the old one,
 * which has every edit that it may see.
 */
public final class LiveTable implements MemoryTable {
  private static final VarHandle LINKS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int CHUNK = 0;
  private static final int POSITION = 1;
  private static final int PREFIX = 2;
  private static final int FIRST_LINK = 4;
  private static final int LEVELS = 13;
  private static final int HEAD = 0;

  private final long epoch;
  private final Arena arena = new Arena();
  private volatile int[] nodes = new int[FIRST_LINK + LEVELS];
  private volatile long heapBytes;
  private volatile long lastCounter;
  private volatile long lastBackdated;

  // The writer's own.
  private final int[] path = new int[LEVELS];
  private final StoredCell added = new StoredCell();
  private final StoredCell scratch = new StoredCell();
  private int used = FIRST_LINK + LEVELS;
  private long cells;
  private long highestTimestamp;

  public LiveTable(Epoch epoch) {
    this.epoch = epoch.value();
  }

  /** Adds an encoded edit, whose counter is higher than any before. */
  public void add(byte[] edit) {
    var scanner = new EditScanner(arena.add(edit));
    scanner.next();
    scanner.read(this::insert);
    lastCounter = scanner.counter();
    heapBytes = arena.heapBytes() + (long) Integer.BYTES * nodes.length;
  }

  private void insert(int position) {
    int height = nextHeight();
    int node = used;
    used += FIRST_LINK + height;
    if (used > nodes.length) {
      nodes = Arrays.copyOf(nodes, used + used / 2);
    }
    int[] list = nodes;
    list[node + CHUNK] = arena.lastChunk();
    list[node + POSITION] = position;
    EditFormat.readCell(arena.chunk(arena.lastChunk()), position, added);
    noteTimestamp(added);
    long prefix = added.rowBytesFrom(0);
    list[node + PREFIX] = (int) (prefix >>> Integer.SIZE);
    list[node + PREFIX + 1] = (int) prefix;
    search(list, added, scratch, path);
    for (int level = 0; level < height; level++) {
      list[node + FIRST_LINK + level] = list[path[level] + FIRST_LINK + level];
      LINKS.setRelease(list, path[level] + FIRST_LINK + level, node);
    }
  }

  private void noteTimestamp(StoredCell cell) {
    if (cell.kind() == Kind.PUT) {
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
    return Math.min(LEVELS, 1 + Long.numberOfLeadingZeros(hash) / 2);
  }

  /** Returns the first node not before {@code key}, and notes the last one before at each level. */
  private int search(int[] list, StoredCell key, StoredCell view, int @Nullable [] before) {
    long prefix = key.rowBytesFrom(0);
    int node = HEAD;
    int notBefore = HEAD;
    for (int level = LEVELS - 1; level >= 0; level--) {
      int next = link(list, node, level);
      while (next != HEAD && next != notBefore && compare(list, next, prefix, key, view) < 0) {
        node = next;
        next = link(list, node, level);
      }
      notBefore = next;
      if (before != null) {
        before[level] = node;
      }
    }
    return notBefore;
  }

  private int compare(int[] list, int node, long keyPrefix, StoredCell key, StoredCell view) {
    long prefix =
        ((long) list[node + PREFIX] << Integer.SIZE)
            | Integer.toUnsignedLong(list[node + PREFIX + 1]);
    if (prefix != keyPrefix) {
      return Long.compareUnsigned(prefix, keyPrefix);
    }
    return EditFormat.compare(arena.chunk(list[node + CHUNK]), list[node + POSITION], key, view);
  }

  private static int link(int[] list, int node, int level) {
    return (int) LINKS.getAcquire(list, node + FIRST_LINK + level);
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
    private final int[] list = nodes;
    private final StoredCell cell = new StoredCell();
    private final long through;
    private int node;

    Cursor(long through) {
      this.through = through;
    }

    @Override
    public @Nullable StoredCell seek(StoredCell key) {
      return visibleFrom(search(list, key, cell, null));
    }

    @Override
    public @Nullable StoredCell next() {
      return visibleFrom(link(list, node, 0));
    }

    private @Nullable StoredCell visibleFrom(int first) {
      for (node = first; node != HEAD; node = link(list, node, 0)) {
        EditFormat.readCell(arena.chunk(list[node + CHUNK]), list[node + POSITION], cell);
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
