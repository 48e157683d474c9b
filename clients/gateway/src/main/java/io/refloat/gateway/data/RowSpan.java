package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.bigtable.v2.RowRangeOrBuilder;
import com.google.bigtable.v2.RowSet;
import com.google.protobuf.ByteString;
import io.refloat.client.RowRange;
import io.refloat.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * What one get or scan reads: those keys of {@code ranges} from {@code start} up to but not
 * including {@code end}. An empty end is unbounded.
 */
record RowSpan(ByteString start, ByteString end, List<RowRange> ranges) {
  /** A scan visits its shards in turn, while spans are fetched side by side. */
  private static final int MOST_RANGES = 32;

  /** In order, none empty and no two overlapping. A set that names nothing means every row. */
  static List<RowSpan> allOf(RowSet set) {
    var named = new ArrayList<RowRange>();
    set.getRowKeysList().forEach(key -> named.addAll(ofKey(key).ranges));
    set.getRowRangesList().forEach(range -> named.add(of(range)));
    List<RowRange> ranges = named.isEmpty() ? List.of(RowRange.ALL) : RowRange.union(named);

    var spans = new ArrayList<RowSpan>();
    for (int from = 0, to = 1; from < ranges.size(); to++) {
      // Single rows are read by gets, which pass over files by their Bloom filters.
      if (to == ranges.size()
          || to - from == MOST_RANGES
          || isOneRow(ranges.get(from))
          || isOneRow(ranges.get(to))) {
        spans.add(over(ranges.subList(from, to)));
        from = to;
      }
    }
    return spans;
  }

  private static RowSpan over(List<RowRange> ranges) {
    return new RowSpan(ranges.getFirst().start(), ranges.getLast().end(), ranges);
  }

  static RowSpan ofKey(ByteString key) {
    if (key.isEmpty() || key.size() > Limits.MAX_ROW_KEY_BYTES) {
      throw invalid("a row key has from 1 to " + Limits.MAX_ROW_KEY_BYTES + " bytes");
    }
    return over(List.of(RowRange.row(key)));
  }

  private static RowRange of(RowRangeOrBuilder range) {
    ByteString first =
        range.hasStartKeyOpen() ? range.getStartKeyOpen() : range.getStartKeyClosed();
    ByteString last = range.hasEndKeyClosed() ? range.getEndKeyClosed() : range.getEndKeyOpen();
    if (!last.isEmpty()
        && ByteString.unsignedLexicographicalComparator().compare(first, last) > 0) {
      throw invalid("a range of rows cannot start after its end");
    }
    boolean isEmpty = !last.isEmpty() && first.equals(last) && !range.hasEndKeyClosed();
    return new RowRange(
        bound(first, range.hasStartKeyOpen() && !isEmpty),
        bound(last, range.hasEndKeyClosed() && !last.isEmpty()));
  }

  /** No row's key lies between an overlong bound and the successor of its longest valid prefix. */
  private static ByteString bound(ByteString key, boolean justAfter) {
    if (key.size() > Limits.MAX_ROW_KEY_BYTES) {
      return next(key.substring(0, Limits.MAX_ROW_KEY_BYTES));
    }
    return justAfter ? next(key) : key;
  }

  boolean isOneRow() {
    return isOneRow(new RowRange(start, end));
  }

  private static boolean isOneRow(RowRange range) {
    ByteString start = range.start();
    ByteString end = range.end();
    return end.size() == start.size() + 1
        && !start.isEmpty()
        && start.size() <= Limits.MAX_ROW_KEY_BYTES
        && end.equals(next(start));
  }

  RowSpan before(ByteString key) {
    return new RowSpan(start, key, ranges);
  }

  RowSpan from(ByteString key) {
    return new RowSpan(key, end, ranges);
  }

  RowSpan after(ByteString key) {
    return from(next(key));
  }

  private static ByteString next(ByteString key) {
    var longer = new byte[key.size() + 1];
    key.copyTo(longer, 0);
    return ByteString.copyFrom(longer);
  }
}
