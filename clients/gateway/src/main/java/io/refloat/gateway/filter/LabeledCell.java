package io.refloat.gateway.filter;

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import java.util.Comparator;

/**
 * A cell on its way through a filter.
 *
 * @param label empty if it has none
 */
public record LabeledCell(
    String family, ByteString qualifier, long timestampMicros, ByteString value, String label) {
  /** Bigtable leaves the order of families open. */
  static final Comparator<LabeledCell> ORDER =
      Comparator.comparing(LabeledCell::family)
          .thenComparing(LabeledCell::qualifier, ByteString.unsignedLexicographicalComparator())
          .thenComparingLong(cell -> -cell.timestampMicros);

  static LabeledCell of(Cell cell) {
    return new LabeledCell(
        cell.family(), cell.qualifier(), cell.timestampMicros(), cell.value(), "");
  }

  public boolean isInColumnOf(LabeledCell other) {
    return qualifier.equals(other.qualifier) && family.equals(other.family);
  }

  LabeledCell with(ByteString newValue, String newLabel) {
    return new LabeledCell(family, qualifier, timestampMicros, newValue, newLabel);
  }
}
