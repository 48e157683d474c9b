package io.refloat.gateway.filter;

import com.google.bigtable.v2.ColumnRange;
import com.google.bigtable.v2.ValueRange;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Qualifiers or values from {@code start} up to but not including {@code end}, if there is one. */
record ByteInterval(ByteString start, @Nullable ByteString end) {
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
    var order = ByteString.unsignedLexicographicalComparator();
    return order.compare(bytes, start) >= 0 && (end == null || order.compare(bytes, end) < 0);
  }

  boolean holdsOnlyItsStart() {
    return start.concat(ZERO).equals(end);
  }
}
