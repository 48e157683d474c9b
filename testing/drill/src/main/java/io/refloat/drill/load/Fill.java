package io.refloat.drill.load;

import com.google.common.math.LongMath;
import io.refloat.drill.history.RangeIndex;
import io.refloat.drill.history.RowRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Where the rows of one bulk load lie. They are numbered in order of key and evenly spaced within
 * each range, so a row's key and number follow from each other and nothing needs to be stored.
 */
final class Fill {
  /** The last bits of a key tell its kind and then its fill, so fills may share ranges. */
  static final int MAX_FILLS = 256;

  private static final long TAG_MASK = (MAX_FILLS << RowKind.BITS) - 1;

  private final long tag;
  private final RangeIndex ranges;
  private final int[] firstNumbers;
  private final long[] spacings;

  /** The places of the ranges in {@link #ranges}, group by group. */
  private final int[] byGroup;

  /** Gives each group of ranges {@code rowsEach} rows. */
  Fill(int fill, List<Shares> groups, long rowsEach) {
    this(fill, groups, Collections.nCopies(groups.size(), rowsEach));
  }

  Fill(int fill, List<Shares> groups, List<Long> rowsOfEach) {
    tag = RowKind.BULK.rowAt((long) fill << RowKind.BITS);
    Map<RowRange, Long> counts = new LinkedHashMap<>();
    for (int group = 0; group < groups.size(); group++) {
      counts.putAll(groups.get(group).deal(rowsOfEach.get(group)));
    }
    counts.values().removeIf(count -> count == 0);
    ranges = new RangeIndex(counts.keySet());
    firstNumbers = new int[counts.size() + 1];
    spacings = new long[counts.size()];
    for (int index = 0; index < spacings.length; index++) {
      RowRange range = ranges.ranges().get(index);
      long count = counts.getOrDefault(range, 0L);
      firstNumbers[index + 1] = Math.toIntExact(firstNumbers[index] + count);
      spacings[index] = Long.divideUnsigned(range.last() - range.first(), count + 2) & ~TAG_MASK;
      if (spacings[index] == 0) {
        throw new IllegalArgumentException(count + " rows do not fit in " + range);
      }
    }
    byGroup = counts.keySet().stream().mapToInt(range -> ranges.indexOf(range.first())).toArray();
  }

  static int fillOf(long row) {
    return (int) ((row & TAG_MASK) >>> RowKind.BITS);
  }

  int size() {
    return firstNumbers[spacings.length];
  }

  /** The same for two fills of the same rows, which their members would share in the same way. */
  int fingerprint() {
    return Objects.hash(
        tag, ranges.ranges(), Arrays.hashCode(firstNumbers), Arrays.hashCode(byGroup));
  }

  /** What one of several writers sends: as few groups as can be, so that its calls are full. */
  Part partOf(int writer, int writers) {
    var own = new ArrayList<Integer>();
    long before = 0;
    for (int index : byGroup) {
      if (before * writers / size() == writer) {
        own.add(index);
      }
      before += countAt(index);
    }
    return new Part(own.stream().mapToInt(Integer::intValue).sorted().toArray());
  }

  long row(int number) {
    int index = floor(firstNumbers, number);
    return firstRow(index) + (number - firstNumbers[index]) * spacings[index];
  }

  /** How many of the rows are below {@code row}. */
  int countBelow(long row) {
    return row == 0 ? 0 : countThrough(row - 1);
  }

  int countIn(RowRange range) {
    return countThrough(range.last()) - countBelow(range.first());
  }

  /** How many of the rows are at or below {@code row}. */
  int countThrough(long row) {
    int index = ranges.floor(row);
    if (index < 0 || Long.compareUnsigned(row, firstRow(index)) < 0) {
      return firstNumbers[Math.max(index, 0)];
    }
    long within = Long.divideUnsigned(row - firstRow(index), spacings[index]) + 1;
    return (int) Math.min(firstNumbers[index] + within, firstNumbers[index + 1]);
  }

  private long firstRow(int index) {
    return ((ranges.ranges().get(index).first() + spacings[index]) & ~TAG_MASK) | tag;
  }

  private int countAt(int index) {
    return firstNumbers[index + 1] - firstNumbers[index];
  }

  private static int floor(int[] rising, int value) {
    int found = Arrays.binarySearch(rising, value);
    return found >= 0 ? found : -found - 2;
  }

  /** The rows of some of the ranges. */
  final class Part {
    private final int[] indexes;
    private final int[] rowsBefore;
    private final long stride;

    private Part(int[] indexes) {
      this.indexes = indexes;
      rowsBefore = new int[indexes.length + 1];
      for (int at = 0; at < indexes.length; at++) {
        rowsBefore[at + 1] = rowsBefore[at] + countAt(indexes[at]);
      }
      long golden = (long) (size() * 0.618) + 1;
      while (size() > 0 && LongMath.gcd(golden, size()) != 1) {
        golden++;
      }
      stride = golden;
    }

    int size() {
      return rowsBefore[indexes.length];
    }

    /** The row to send in this turn. Successive turns jump across all the ranges. */
    int numberAtTurn(long turn) {
      return numberAt(turn * stride % size());
    }

    /** The row at this place in the order of keys. */
    int numberAt(long place) {
      int at = floor(rowsBefore, (int) place);
      return firstNumbers[indexes[at]] + (int) place - rowsBefore[at];
    }
  }
}
