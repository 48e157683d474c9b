package io.refloat.drill.history;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Finds which of some disjoint ranges holds a row. */
public final class RangeIndex {
  private final List<RowRange> ranges;
  private final long[] signedFirsts;

  public RangeIndex(Collection<RowRange> disjoint) {
    ranges =
        disjoint.stream()
            .sorted(Comparator.comparing(RowRange::first, Long::compareUnsigned))
            .toList();
    signedFirsts = ranges.stream().mapToLong(range -> range.first() ^ Long.MIN_VALUE).toArray();
  }

  /** The ranges in order of key. */
  public List<RowRange> ranges() {
    return ranges;
  }

  /** The place in {@link #ranges} of the one that holds {@code row}, or -1. */
  public int indexOf(long row) {
    int index = floor(row);
    return index >= 0 && ranges.get(index).contains(row) ? index : -1;
  }

  /** The place of the last range that begins at or before {@code row}, or -1. */
  public int floor(long row) {
    int found = Arrays.binarySearch(signedFirsts, row ^ Long.MIN_VALUE);
    return found >= 0 ? found : -found - 2;
  }

  /** Whether the call was about any row of these ranges. */
  public boolean touches(Call call) {
    int index = floor(call.lastRow());
    return index >= 0 && Long.compareUnsigned(ranges.get(index).last(), call.row()) >= 0;
  }
}
