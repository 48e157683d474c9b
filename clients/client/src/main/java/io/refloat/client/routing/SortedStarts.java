package io.refloat.client.routing;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last of some values whose start is not above a row. A search of a tree follows dozens
 * of pointers, which a client's caches have mostly lost. This one reads an array of numbers, and
 * looks at keys only where they agree in the eight bytes that follow the prefix of all. The starts
 * never change. For any thread.
 */
final class SortedStarts<V> {
  private final AtomicReferenceArray<V> values;
  private final Function<V, byte[]> startOf;
  private final long[] heads;

  /** Of every key but the first, which for a table's shards is empty. */
  private final byte[] prefix;

  /** {@code sorted} is in the unsigned order of its starts. */
  SortedStarts(List<V> sorted, Function<V, byte[]> startOf) {
    this.startOf = startOf;
    int size = sorted.size();
    prefix =
        size < 2
            ? new byte[0]
            : prefixOf(startOf.apply(sorted.get(1)), startOf.apply(sorted.get(size - 1)));
    heads = new long[size];
    values = new AtomicReferenceArray<>(size);
    for (int at = 0; at < size; at++) {
      values.setPlain(at, sorted.get(at));
      heads[at] = headOf(startAt(at));
    }
  }

  int size() {
    return heads.length;
  }

  V get(int at) {
    return values.get(at);
  }

  /** For a value with the start of the one that it replaces. */
  void set(int at, V value) {
    values.setRelease(at, value);
  }

  byte[] startAt(int at) {
    return startOf.apply(values.get(at));
  }

  /** Adds those from one place to just before another. */
  void addTo(List<V> list, int from, int to) {
    for (int at = from; at < to; at++) {
      list.add(values.get(at));
    }
  }

  @Nullable V atOrBelow(byte[] row) {
    int count = countUpTo(row);
    return count == 0 ? null : values.get(count - 1);
  }

  int countBelow(byte[] key) {
    int count = countUpTo(key);
    return count > 0 && Arrays.equals(startAt(count - 1), key) ? count - 1 : count;
  }

  /** How many start at the row or below it. */
  int countUpTo(byte[] row) {
    boolean hasPrefix =
        row.length >= prefix.length
            && Arrays.equals(row, 0, prefix.length, prefix, 0, prefix.length);
    long head = headOf(row);
    int below = -1;
    for (int above = heads.length; above - below > 1; ) {
      int middle = (below + above) >>> 1;
      int order = hasPrefix && middle > 0 ? Long.compareUnsigned(heads[middle], head) : 0;
      if ((order != 0 ? order : Arrays.compareUnsigned(startAt(middle), row)) <= 0) {
        below = middle;
      } else {
        above = middle;
      }
    }
    return below + 1;
  }

  private static byte[] prefixOf(byte[] one, byte[] other) {
    int differs = Arrays.mismatch(one, other);
    return differs < 0 ? one : Arrays.copyOf(one, differs);
  }

  private long headOf(byte[] key) {
    long head = 0;
    for (int at = prefix.length; at < prefix.length + Long.BYTES; at++) {
      head = (head << 8) | (at < key.length ? key[at] & 0xff : 0);
    }
    return head;
  }
}
