package io.refloat.shard.model;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a row must hold for a change to take effect. */
public sealed interface Condition {
  /** Met if the column's newest version has this value or, with null, if it has no version. */
  record OnValue(Column column, byte @Nullable [] value) implements Condition {}

  /**
   * Met if the selected cells pass the test, which runs under the shard's lock.
   *
   * @param seesTimestamps whether the test needs them in the selection's unit
   */
  record OnCells(Selection selection, Predicate<List<ResultCell>> test, boolean seesTimestamps)
      implements Condition {
    public OnCells(Selection selection, Predicate<List<ResultCell>> test) {
      this(selection, test, true);
    }

    /** What is to be read. The request's unit may be unable to express a cell's timestamp. */
    public Selection selectionIn(Schema schema) {
      return seesTimestamps ? selection : selection.inUnitOf(schema);
    }
  }
}
