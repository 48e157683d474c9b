package io.refloat.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The keys from {@code start} up to but not including {@code end}. An empty end is unbounded. */
public record RowRange(ByteString start, ByteString end) {
  public static final RowRange ALL = new RowRange(ByteString.EMPTY, ByteString.EMPTY);

  public RowRange {
    if (!end.isEmpty() && order().compare(start, end) > 0) {
      throw RefloatException.invalid("a range's start cannot lie after its end");
    }
  }

  public static RowRange prefix(ByteString prefix) {
    return new RowRange(prefix, Scan.afterPrefix(prefix));
  }

  public static RowRange prefix(String prefix) {
    return prefix(Utf8Text.bytesOf(prefix));
  }

  public static RowRange row(ByteString key) {
    return new RowRange(RowChange.checkedKey(key), Scan.keyAfter(key));
  }

  /** The same keys as ascending ranges, of which none is empty or overlaps another. */
  public static List<RowRange> union(Collection<RowRange> ranges) {
    var merged = new ArrayList<RowRange>();
    for (RowRange range :
        ranges.stream().sorted(Comparator.comparing(RowRange::start, order())).toList()) {
      RowRange last = merged.isEmpty() ? null : merged.get(merged.size() - 1);
      if (last != null && last.endsAfter(range.start)) {
        if (!last.end.isEmpty() && range.endsAfter(last.end)) {
          merged.set(merged.size() - 1, new RowRange(last.start, range.end));
        }
      } else if (range.endsAfter(range.start)) {
        merged.add(range);
      }
    }
    return List.copyOf(merged);
  }

  boolean endsAfter(ByteString key) {
    return end.isEmpty() || order().compare(key, end) < 0;
  }

  /** The keys that are in both, of which there must be some. */
  RowRange intersect(RowRange other) {
    return new RowRange(
        order().compare(start, other.start) >= 0 ? start : other.start,
        !end.isEmpty() && other.endsAfter(end) ? end : other.end);
  }

  private static Comparator<ByteString> order() {
    return ByteString.unsignedLexicographicalComparator();
  }
}
