package io.refloat.shard.memory;

import io.refloat.shard.cells.StoredCell;
import java.util.Arrays;

/**
 * Sorts the addresses of cells while touching the cells as little as it can, since every touch is a
 * cache miss. It packs the first five bytes in which the rows differ, and a cell's place, into one
 * long, and sorts those as primitives. Ties are sorted again the same way, and the cells of one row
 * by plain comparison. {@code ShardBenchmark} measures it.
 */
final class CellSorter {
  private static final int DIGIT_BYTES = 5;
  private static final int PLACE_BITS = Long.SIZE - DIGIT_BYTES * Byte.SIZE;
  private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;
  private static final int FEW = 4;

  private record Decoded(StoredCell cell, long address) {}

  private final Chunks chunks;
  private final long[] addresses;
  private final long[] keys;
  private final StoredCell first = new StoredCell();
  private final StoredCell other = new StoredCell();

  private CellSorter(Chunks chunks, long[] addresses) {
    this.chunks = chunks;
    this.addresses = addresses;
    this.keys = new long[addresses.length];
  }

  static void sort(Chunks chunks, long[] addresses) {
    if (addresses.length > PLACE_MASK) {
      throw new IllegalArgumentException("too many cells for one sort: " + addresses.length);
    }
    new CellSorter(chunks, addresses).sort(0, addresses.length);
  }

  private void sort(int from, int to) {
    if (to - from <= FEW || !sortByDigit(from, to)) {
      sortByComparison(from, to);
      return;
    }
    int tieFrom = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || !sameDigit(tieFrom, i)) {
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
      // The sign bit is flipped because the sort is of signed numbers.
      keys[i] = ((other.rowBytesFrom(depth) & ~PLACE_MASK) | (i - from)) ^ Long.MIN_VALUE;
    }
    Arrays.sort(keys, from, to);
    if (sameDigit(from, to - 1)) {
      return false;
    }
    long[] unsorted = Arrays.copyOfRange(addresses, from, to);
    for (int i = from; i < to; i++) {
      addresses[i] = unsorted[(int) (keys[i] & PLACE_MASK)];
    }
    return true;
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

  private boolean sameDigit(int a, int b) {
    return (keys[a] ^ keys[b]) >>> PLACE_BITS == 0;
  }

  // Ties are still in the order of the log, which for a hot cell or a time series is nearly sorted
  // or nearly reversed. The JDK's merge sort takes both in one pass.
  private void sortByComparison(int from, int to) {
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
