package io.refloat.shard.memtable;

import io.refloat.shard.cells.StoredCell;
import java.util.Arrays;

/**
 * Sorts the addresses of cells while touching the cells as little as it can, since every touch is a
 * cache miss. It sorts by eight bytes of each row, as numbers. Ties are sorted again by the first
 * eight in which they differ, and the cells of one row by plain comparison. {@code ShardBenchmark}
 * measures it.
 */
final class CellSorter {
  private static final int FEW = 4;

  /** A decoded cell takes a dozen times its address, and one row may have millions. */
  private static final int DECODED_AT_ONCE = 1 << 10;

  private record Decoded(StoredCell cell, long address) {}

  private final ArenaChunks chunks;
  private final long[] addresses;
  private final long[] keys;
  private final long[] spare;
  private final RadixSort byKey;
  private final StoredCell first = new StoredCell();
  private final StoredCell other = new StoredCell();

  private CellSorter(ArenaChunks chunks, long[] addresses, long[] keys, int count) {
    this.chunks = chunks;
    this.addresses = addresses;
    this.keys = keys;
    this.spare = new long[count];
    this.byKey = new RadixSort(keys, addresses, spare);
  }

  /**
   * Sorts the first {@code count} addresses, with two more longs of scratch for each. {@code
   * rowHeads} has the first eight bytes of each cell's row, and is overwritten.
   */
  static void sort(ArenaChunks chunks, long[] addresses, long[] rowHeads, int count) {
    var sorter = new CellSorter(chunks, addresses, rowHeads, count);
    sorter.byKey.sort(0, count);
    sorter.sortTies(0, count);
  }

  private void sort(int from, int to) {
    if (to - from > FEW && sortByDigit(from, to)) {
      sortTies(from, to);
    } else {
      sortByComparison(from, to);
    }
  }

  private void sortTies(int from, int to) {
    int tieFrom = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || keys[i] != keys[tieFrom]) {
        if (i - tieFrom > 1) {
          sort(tieFrom, i);
        }
        tieFrom = i;
      }
    }
  }

  /** Returns false if that told none of the cells apart. */
  private boolean sortByDigit(int from, int to) {
    int depth = sharedPrefix(from, to);
    for (int i = from; i < to; i++) {
      chunks.readRow(addresses[i], other);
      keys[i] = other.rowBytesFrom(depth);
    }
    byKey.sort(from, to);
    return keys[from] != keys[to - 1];
  }

  private int sharedPrefix(int from, int to) {
    chunks.readRow(addresses[from], first);
    int shared = first.rowTo() - first.rowFrom();
    for (int i = from + 1; i < to && shared > 0; i++) {
      chunks.readRow(addresses[i], other);
      int differ =
          Arrays.mismatch(
              first.array(),
              first.rowFrom(),
              first.rowFrom() + shared,
              other.array(),
              other.rowFrom(),
              other.rowTo());
      shared = differ < 0 ? shared : differ;
    }
    return shared;
  }

  private void sortByComparison(int from, int to) {
    if (to - from <= DECODED_AT_ONCE) {
      sortDecoded(from, to);
    } else {
      int middle = (from + to) >>> 1;
      sortByComparison(from, middle);
      sortByComparison(middle, to);
      merge(from, middle, to);
    }
  }

  /** Decodes each cell once. */
  private void merge(int from, int middle, int to) {
    System.arraycopy(addresses, from, spare, from, middle - from);
    int left = from;
    int right = middle;
    int place = from;
    chunks.readCell(spare[left], first);
    chunks.readCell(addresses[right], other);
    while (left < middle && right < to) {
      if (first.compareTo(other) <= 0) {
        addresses[place++] = spare[left++];
        chunks.readCell(spare[Math.min(left, middle - 1)], first);
      } else {
        addresses[place++] = addresses[right++];
        chunks.readCell(addresses[Math.min(right, to - 1)], other);
      }
    }
    System.arraycopy(spare, left, addresses, place, middle - left);
  }

  // Ties are still in the order of the log, which for a hot cell or a time series is nearly sorted
  // or nearly reversed. The JDK's merge sort takes both in one pass.
  private void sortDecoded(int from, int to) {
    var decoded = new Decoded[to - from];
    for (int i = from; i < to; i++) {
      var cell = new StoredCell();
      chunks.readCell(addresses[i], cell);
      decoded[i - from] = new Decoded(cell, addresses[i]);
    }
    Arrays.sort(decoded, (a, b) -> a.cell().compareTo(b.cell()));
    for (int i = from; i < to; i++) {
      addresses[i] = decoded[i - from].address();
    }
  }
}
