package io.refloat.client;

import com.google.protobuf.ByteString;
import io.refloat.protocol.Limits;
import io.refloat.protocol.data.KeyFilter;
import io.refloat.protocol.data.KeyMask;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which rows of its range a scan returns: those that pass each kind of filter that is given.
 * Servers seek past the others where they can. Immutable: each method returns a changed copy.
 */
public final class Keys {
  public static final Keys ALL = new Keys(List.of(RowRange.ALL), KeyFilter.getDefaultInstance());

  private final List<RowRange> ranges;

  /** Without the ranges, of which each request has only the next few. */
  final KeyFilter filter;

  private Keys(List<RowRange> ranges, KeyFilter filter) {
    this.ranges = ranges;
    this.filter = filter;
  }

  /**
   * Only keys in any of these ranges, in place of those given before. There may be any number, in
   * any order, and a row comes once even if they overlap.
   */
  public Keys in(Collection<RowRange> any) {
    return new Keys(RowRange.union(any), filter);
  }

  /**
   * Only keys that begin with the template, but for the bytes at which {@code mask} has 0 and not
   * 0xff. Once several are given, a key may fit any of them.
   */
  public Keys fitting(ByteString template, ByteString mask) {
    return new Keys(
        ranges,
        filter.toBuilder()
            .addMasks(KeyMask.newBuilder().setTemplate(template).setMask(mask))
            .build());
  }

  /** Only keys that match, in place of any pattern given before. */
  public Keys matching(Regex regex) {
    return new Keys(ranges, filter.toBuilder().setPattern(regex.message).build());
  }

  /**
   * As many of its ranges as one request takes, from either end of {@code left} and cut to it,
   * ascending.
   */
  List<RowRange> nextIn(RowRange left, boolean reversed) {
    if (!left.endsAfter(left.start())) {
      return List.of();
    }
    int from = firstThat(range -> range.endsAfter(left.start()));
    int until = firstThat(range -> !left.endsAfter(range.start()));
    int count = Math.min(until - from, Limits.MAX_RANGES_PER_PAGE);
    return ranges.subList(reversed ? until - count : from, reversed ? until : from + count).stream()
        .map(left::intersect)
        .toList();
  }

  /** The test must hold for all ranges from some index on. */
  private int firstThat(Predicate<RowRange> test) {
    int low = 0;
    for (int high = ranges.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(ranges.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
