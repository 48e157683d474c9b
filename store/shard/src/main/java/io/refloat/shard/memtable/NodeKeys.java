package io.refloat.shard.memtable;

import io.refloat.shard.cells.StoredCell;
import java.util.Arrays;

/**
 * The sorted cells of one node of a {@link CellTree}, as an array that never changes. It begins
 * with how many bytes all rows in the node's range share. Then each cell has the next eight bytes
 * of its row, and its address. So a search seldom looks at a cell, however long keys' prefixes are.
 */
final class NodeKeys {
  private static final long[] EMPTY = {0};

  private final Arena arena;

  // The writer's own.
  private final StoredCell one = new StoredCell();
  private final StoredCell other = new StoredCell();

  NodeKeys(Arena arena) {
    this.arena = arena;
  }

  static long[] empty() {
    return EMPTY;
  }

  static int count(long[] keys) {
    return keys.length / 2;
  }

  static long address(long[] keys, int index) {
    return keys[headOf(index) + 1];
  }

  private static int headOf(int index) {
    return 1 + 2 * index;
  }

  /** The key must lie in the node's range. */
  int countBefore(long[] keys, StoredCell key, StoredCell view) {
    long head = key.rowBytesFrom((int) keys[0]);
    int low = 0;
    for (int high = count(keys); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = Long.compareUnsigned(keys[headOf(middle)], head);
      if (order < 0 || (order == 0 && arena.compare(address(keys, middle), key, view) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  long[] with(long[] keys, int index, long address) {
    int at = headOf(index);
    long[] grown = Arrays.copyOf(keys, keys.length + 2);
    System.arraycopy(keys, at, grown, at + 2, keys.length - at);
    grown[at] = rowBytes(address, (int) keys[0]);
    grown[at + 1] = address;
    return grown;
  }

  /** Some of them, for a node whose range is from the cell {@code low} to the cell {@code high}. */
  long[] part(long[] keys, int from, int to, long low, long high) {
    long[] part = Arrays.copyOfRange(keys, headOf(from) - 1, headOf(to));
    int shared = low == CellTree.NONE || high == CellTree.NONE ? 0 : bytesShared(low, high);
    part[0] = shared;
    for (int index = 0; shared != keys[0] && index < to - from; index++) {
      part[headOf(index)] = rowBytes(address(part, index), shared);
    }
    return part;
  }

  /** In steps of four, since each change means reading every row of the node. */
  private int bytesShared(long low, long high) {
    arena.readRow(low, one);
    arena.readRow(high, other);
    int first =
        Arrays.mismatch(
            one.array(), one.rowFrom(), one.rowTo(), other.array(), other.rowFrom(), other.rowTo());
    return (first < 0 ? one.rowTo() - one.rowFrom() : first) / Integer.BYTES * Integer.BYTES;
  }

  private long rowBytes(long address, int from) {
    arena.readRow(address, one);
    return one.rowBytesFrom(from);
  }
}
