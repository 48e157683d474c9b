package io.refloat.client.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last of some keys that is not above a row. A search of a skip list follows some sixty
 * pointers, which a client's caches have mostly lost. This one reads an array of numbers, and looks
 * at keys only where they agree in the eight bytes that follow the prefix of all. Immutable.
 */
final class SortedStarts<V> {
  private final byte[][] keys;
  private final List<V> values = new ArrayList<>();
  private final long[] heads;

  /** Of every key but the first, which for a table's shards is empty. */
  private final byte[] prefix;

  /** {@code sorted} gives its keys in their unsigned order. */
  SortedStarts(Map<byte[], V> sorted) {
    var starts = new ArrayList<byte[]>();
    sorted.forEach(
        (key, value) -> {
          starts.add(key);
          values.add(value);
        });
    keys = starts.toArray(byte[][]::new);
    prefix = keys.length < 2 ? new byte[0] : prefixOf(keys[1], keys[keys.length - 1]);
    heads = new long[keys.length];
    Arrays.setAll(heads, index -> headOf(keys[index]));
  }

  @Nullable V atOrBelow(byte[] row) {
    boolean hasPrefix =
        row.length >= prefix.length
            && Arrays.equals(row, 0, prefix.length, prefix, 0, prefix.length);
    long head = headOf(row);
    int below = -1;
    for (int above = keys.length; above - below > 1; ) {
      int middle = (below + above) >>> 1;
      int order = hasPrefix && middle > 0 ? Long.compareUnsigned(heads[middle], head) : 0;
      if ((order != 0 ? order : Arrays.compareUnsigned(keys[middle], row)) <= 0) {
        below = middle;
      } else {
        above = middle;
      }
    }
    return below < 0 ? null : values.get(below);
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
