package io.refloat.gateway.filter;

import com.google.bigtable.v2.ColumnRange;
import com.google.bigtable.v2.ValueRange;
import com.google.protobuf.ByteString;
import io.refloat.filter.FilterMeter;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Qualifiers or values from {@code start} up to but not including {@code end}, if there is one. */
record ByteInterval(ByteString start, @Nullable ByteString end) {
  static final ByteInterval ALL = new ByteInterval(ByteString.EMPTY, null);
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();
  private static final ByteString ZERO = ByteString.copyFrom(new byte[1]);

  static ByteInterval of(ColumnRange range) {
    return new ByteInterval(
        range.hasStartQualifierOpen()
            ? range.getStartQualifierOpen().concat(ZERO)
            : range.getStartQualifierClosed(),
        switch (range.getEndQualifierCase()) {
          case END_QUALIFIER_CLOSED -> range.getEndQualifierClosed().concat(ZERO);
          case END_QUALIFIER_OPEN -> range.getEndQualifierOpen();
          case ENDQUALIFIER_NOT_SET -> null;
        });
  }

  static ByteInterval of(ValueRange range) {
    return new ByteInterval(
        range.hasStartValueOpen()
            ? range.getStartValueOpen().concat(ZERO)
            : range.getStartValueClosed(),
        switch (range.getEndValueCase()) {
          case END_VALUE_CLOSED -> range.getEndValueClosed().concat(ZERO);
          case END_VALUE_OPEN -> range.getEndValueOpen();
          case ENDVALUE_NOT_SET -> null;
        });
  }

  boolean contains(ByteString bytes, FilterMeter meter) {
    meter.compute(start.size() + (end == null ? 0L : end.size()));
    return ORDER.compare(bytes, start) >= 0 && endsAfter(bytes);
  }

  boolean holdsOnlyItsStart() {
    return start.concat(ZERO).equals(end);
  }

  boolean isEmpty() {
    return !endsAfter(start);
  }

  int longerBound() {
    return Math.max(start.size(), end == null ? 0 : end.size());
  }

  ByteInterval intersect(ByteInterval other) {
    return new ByteInterval(
        ORDER.compare(start, other.start) > 0 ? start : other.start,
        end != null && other.endsAfter(end) ? end : other.end);
  }

  /** The least that holds both. */
  ByteInterval span(ByteInterval other) {
    return new ByteInterval(
        ORDER.compare(start, other.start) < 0 ? start : other.start,
        end != null && other.endsAfter(end) ? other.end : end);
  }

  private boolean endsAfter(ByteString bytes) {
    return end == null || ORDER.compare(bytes, end) < 0;
  }
}
