package io.refloat.shard.read;

import io.refloat.filter.ByteRegex;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CellFilters;
import io.refloat.shard.model.KeyRange;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One read's filters on qualifiers and values, compiled. */
final class CellMatcher {
  private final FilterWork work;
  private final @Nullable ByteRegex qualifiers;
  private final @Nullable ByteRegex values;
  private final KeyRange valueRange;
  private final boolean looksAtValues;

  CellMatcher(CellFilters filters, FilterWork work) {
    this.work = work;
    qualifiers = work.compile(filters.qualifierPattern());
    values = work.compile(filters.valuePattern());
    valueRange = filters.values();
    looksAtValues = values != null || !valueRange.equals(KeyRange.ALL);
  }

  /** The work of all the read's filters so far. */
  long moves() {
    return work.moves();
  }

  /** The first qualifier from this one on that may match, or null if none can. */
  byte @Nullable [] qualifierFrom(byte[] qualifier) {
    return qualifiers == null ? qualifier : qualifiers.head().firstFrom(qualifier);
  }

  boolean acceptsQualifier(byte[] qualifier) {
    return qualifiers == null || work.matches(qualifiers, ByteBuffer.wrap(qualifier));
  }

  boolean acceptsValueOf(StoredCell put) {
    return !looksAtValues || work.testValue(put, this::acceptsValue);
  }

  private boolean acceptsValue(byte[] bytes, int from, int to) {
    return valueRange.contains(bytes, from, to)
        && (values == null || work.matches(values, ByteBuffer.wrap(bytes, from, to - from)));
  }
}
