package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.invalid;

import com.google.bigtable.v2.RowRange;
import com.google.bigtable.v2.RowSet;
import com.google.protobuf.ByteString;
import io.refloat.protocol.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The keys from {@code start} up to but not including {@code end}. An empty end is unbounded. */
record RowSpan(ByteString start, ByteString end) {
  private static final Comparator<ByteString> KEYS = ByteString.unsignedLexicographicalComparator();

  /** In order, none empty and no two overlapping. A set that names nothing means every row. */
  static List<RowSpan> allOf(RowSet set) {
    if (set.getRowKeysCount() + set.getRowRangesCount() == 0) {
      return List.of(new RowSpan(ByteString.EMPTY, ByteString.EMPTY));
    }
    var spans = new ArrayList<RowSpan>();
    set.getRowKeysList().forEach(key -> spans.add(ofKey(key)));
    set.getRowRangesList().forEach(range -> spans.add(of(range)));
    spans.removeIf(span -> !span.reaches(span.start));
    spans.sort(Comparator.comparing(RowSpan::start, KEYS));
    var merged = new ArrayList<RowSpan>();
    for (RowSpan span : spans) {
      if (merged.isEmpty() || !merged.getLast().reaches(span.start)) {
        merged.add(span);
      } else if (span.endsAfter(merged.getLast())) {
        merged.add(new RowSpan(merged.removeLast().start, span.end));
      }
    }
    return merged;
  }

  static RowSpan ofKey(ByteString key) {
    if (key.isEmpty() || key.size() > Limits.MAX_ROW_KEY_BYTES) {
      throw invalid("a row key has from 1 to " + Limits.MAX_ROW_KEY_BYTES + " bytes");
    }
    return new RowSpan(key, next(key));
  }

  private static RowSpan of(RowRange range) {
    ByteString first =
        range.hasStartKeyOpen() ? range.getStartKeyOpen() : range.getStartKeyClosed();
    ByteString last = range.hasEndKeyClosed() ? range.getEndKeyClosed() : range.getEndKeyOpen();
    if (!last.isEmpty() && KEYS.compare(first, last) > 0) {
      throw invalid("a range of rows cannot start after its end");
    }
    return new RowSpan(
        bound(first, range.hasStartKeyOpen()),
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
    return end.size() == start.size() + 1
        && !start.isEmpty()
        && start.size() <= Limits.MAX_ROW_KEY_BYTES
        && end.equals(next(start));
  }

  RowSpan before(ByteString key) {
    return new RowSpan(start, key);
  }

  RowSpan after(ByteString key) {
    return new RowSpan(next(key), end);
  }

  private boolean reaches(ByteString key) {
    return end.isEmpty() || KEYS.compare(key, end) < 0;
  }

  private boolean endsAfter(RowSpan other) {
    return !other.end.isEmpty() && reaches(other.end);
  }

  private static ByteString next(ByteString key) {
    var longer = new byte[key.size() + 1];
    key.copyTo(longer, 0);
    return ByteString.copyFrom(longer);
  }
}
