package io.refloat.shard.memtable;

import java.util.Arrays;

/**
 * Sorts values by unsigned keys, and leaves ties in their order. Each pass goes by the highest bits
 * in which its keys differ, and by more of them the more keys there are. For one thread.
 */
final class RadixSort {
  private static final int FEW = 24;
  private static final int MOST_BITS = 12;

  private final long[] keys;
  private final long[] values;
  private final long[] spareKeys;
  private final long[] spareValues;
  private final int[] places = new int[1 << MOST_BITS];

  /** Only as many values as {@code spareValues} has room for can be sorted. */
  RadixSort(long[] keys, long[] values, long[] spareValues) {
    this.keys = keys;
    this.values = values;
    this.spareValues = spareValues;
    spareKeys = new long[spareValues.length];
  }

  void sort(int from, int to) {
    if (to - from <= FEW) {
      insertEach(from, to);
      return;
    }
    long differing = 0;
    for (int i = from; i < to; i++) {
      differing |= keys[i] ^ keys[from];
    }
    if (differing == 0) {
      return;
    }
    int bits = Math.min(MOST_BITS, widthOf(to - from));
    int shift = Math.max(widthOf(differing) - bits, 0);
    distribute(from, to, shift, (1 << bits) - 1);
    int bucketFrom = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || (keys[i] ^ keys[bucketFrom]) >>> shift != 0) {
        sort(bucketFrom, i);
        bucketFrom = i;
      }
    }
  }

  private static int widthOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }

  private void distribute(int from, int to, int shift, int mask) {
    Arrays.fill(places, 0, mask + 1, 0);
    for (int i = from; i < to; i++) {
      places[(int) (keys[i] >>> shift) & mask]++;
    }
    for (int digit = 0, place = from; digit <= mask; digit++) {
      int count = places[digit];
      places[digit] = place;
      place += count;
    }
    for (int i = from; i < to; i++) {
      int place = places[(int) (keys[i] >>> shift) & mask]++;
      spareKeys[place] = keys[i];
      spareValues[place] = values[i];
    }
    System.arraycopy(spareKeys, from, keys, from, to - from);
    System.arraycopy(spareValues, from, values, from, to - from);
  }

  private void insertEach(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      long value = values[i];
      int at = i;
      for (; at > from && Long.compareUnsigned(keys[at - 1], key) > 0; at--) {
        keys[at] = keys[at - 1];
        values[at] = values[at - 1];
      }
      keys[at] = key;
      values[at] = value;
    }
  }
}
