package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import io.refloat.client.RowChange;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A change to a row, in a form that the model can look into. */
record DrawnChange(List<Part> parts, @Nullable OnlyIf condition) {
  private static final int PARTS_SHOWN = 6;

  /** One mutation. */
  sealed interface Part {}

  /** With no timestamp, the server picks one. */
  record Set(Columns.Name column, OptionalLong timestamp, ByteString value) implements Part {
    @Override
    public String toString() {
      String at = timestamp.isPresent() ? "@" + timestamp.getAsLong() : "";
      return column + "=" + ModelValues.describe(value) + at;
    }
  }

  record Add(Columns.Name column, long amount) implements Part {}

  record ClearColumn(Columns.Name column) implements Part {}

  record ClearFamily(String family) implements Part {}

  record ClearRow() implements Part {}

  /** With no value, the column must have no version. */
  record OnlyIf(Columns.Name column, @Nullable ByteString value) {
    @Override
    public String toString() {
      return " if " + column + " is " + (value == null ? "absent" : ModelValues.describe(value));
    }
  }

  RowChange toRowChange(ByteString row) {
    RowChange change = RowChange.of(row);
    parts.forEach(part -> add(part, change));
    if (condition == null) {
      return change;
    }
    Columns.Name column = condition.column();
    ByteString value = condition.value();
    return value == null
        ? change.onlyIfAbsent(column.family(), column.qualifierBytes())
        : change.onlyIf(column.family(), column.qualifierBytes(), value);
  }

  Stream<String> familiesNamed() {
    Stream<String> ofCondition = Stream.ofNullable(condition).map(it -> it.column().family());
    return Stream.concat(ofCondition, parts.stream().flatMap(DrawnChange::familyOf));
  }

  private static RowChange add(Part part, RowChange change) {
    return switch (part) {
      case Set(Columns.Name column, OptionalLong timestamp, ByteString value) ->
          timestamp.isPresent()
              ? change.put(column.family(), column.qualifierBytes(), timestamp.getAsLong(), value)
              : change.put(column.family(), column.qualifierBytes(), value);
      case Add(Columns.Name column, long amount) ->
          change.increment(column.family(), column.qualifierBytes(), amount);
      case ClearColumn(Columns.Name column) ->
          change.deleteColumn(column.family(), column.qualifierBytes());
      case ClearFamily(String family) -> change.deleteFamily(family);
      case ClearRow _ -> change.deleteRow();
    };
  }

  private static Stream<String> familyOf(Part part) {
    return switch (part) {
      case Set set -> Stream.of(set.column().family());
      case Add add -> Stream.of(add.column().family());
      case ClearColumn(Columns.Name column) -> Stream.of(column.family());
      case ClearFamily(String family) -> Stream.of(family);
      case ClearRow _ -> Stream.empty();
    };
  }

  @Override
  public String toString() {
    return parts.subList(0, Math.min(parts.size(), PARTS_SHOWN))
        + (parts.size() > PARTS_SHOWN ? " of " + parts.size() : "")
        + (condition == null ? "" : condition.toString());
  }
}
