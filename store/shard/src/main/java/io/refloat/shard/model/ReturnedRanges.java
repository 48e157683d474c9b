package io.refloat.shard.model;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A family's {@link ReturnedRows}, indexed by key. The last that has a row counts. Immutable. */
public final class ReturnedRanges {
  private static final int NO_RANGE = -1;

  public static final ReturnedRanges NONE = new ReturnedRanges(List.of());

  private final List<ReturnedRows> all;
  private final List<List<FormerLimits>> histories;

  /** From each of these keys to the next, one range counts, or none. */
  private final byte[][] starts;

  private final int[] rangeFromStart;

  public ReturnedRanges(List<ReturnedRows> ranges) {
    all = List.copyOf(ranges);
    histories = all.stream().map(ReturnedRows::former).distinct().toList();
    var byStart = new TreeMap<byte[], Integer>(Arrays::compareUnsigned);
    byStart.put(KeyRange.ALL.start(), NO_RANGE);
    for (int i = 0; i < all.size(); i++) {
      overlay(byStart, all.get(i).rows(), i);
    }
    starts = byStart.keySet().toArray(byte[][]::new);
    rangeFromStart = byStart.values().stream().mapToInt(Integer::intValue).toArray();
  }

  private static void overlay(NavigableMap<byte[], Integer> byStart, KeyRange rows, int range) {
    if (rows.isEmpty()) {
      return;
    }
    if (rows.end().length == 0) {
      byStart.tailMap(rows.start()).clear();
    } else {
      byStart.put(rows.end(), requireNonNull(byStart.floorEntry(rows.end())).getValue());
      byStart.subMap(rows.start(), rows.end()).clear();
    }
    byStart.put(rows.start(), range);
  }

  public List<ReturnedRows> all() {
    return all;
  }

  /** Their former limits, with no list twice. */
  public List<List<FormerLimits>> histories() {
    return histories;
  }

  /** The one that counts for the row key at {@code bytes[from, to)}. */
  @Nullable ReturnedRows holding(byte[] bytes, int from, int to) {
    int found =
        Arrays.binarySearch(starts, Arrays.copyOfRange(bytes, from, to), Arrays::compareUnsigned);
    int range = rangeFromStart[found >= 0 ? found : -found - 2];
    return range == NO_RANGE ? null : all.get(range);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ReturnedRanges ranges && all.equals(ranges.all);
  }

  @Override
  public int hashCode() {
    return all.hashCode();
  }
}
