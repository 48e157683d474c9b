package io.refloat.drill.model;

import io.refloat.client.Cells;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which cells a read asks for, in a form that the model can look into.
 *
 * @param firstColumns 0 for all. Used only within one family, since the order of families changes
 */
record DrawnSelection(
    List<String> families,
    List<Columns.Name> columns,
    int versions,
    Interval timestamps,
    int firstColumns,
    DrawnFilters filters) {
  static final Interval ANY_TIME = new Interval(0, Long.MAX_VALUE);
  static final DrawnSelection EVERYTHING =
      new DrawnSelection(List.of(), List.of(), Integer.MAX_VALUE, ANY_TIME, 0);

  DrawnSelection(
      List<String> families,
      List<Columns.Name> columns,
      int versions,
      Interval timestamps,
      int firstColumns) {
    this(families, columns, versions, timestamps, firstColumns, DrawnFilters.NONE);
  }

  DrawnSelection with(DrawnFilters others) {
    return new DrawnSelection(families, columns, versions, timestamps, firstColumns, others);
  }

  DrawnSelection withVersions(int count) {
    return new DrawnSelection(families, columns, count, timestamps, firstColumns, filters);
  }

  Cells toCells() {
    Cells cells = filters.addTo(Cells.NEWEST.versions(versions));
    for (String family : families) {
      cells = cells.family(family);
    }
    for (Columns.Name column : columns) {
      cells = cells.column(column.family(), column.qualifierBytes());
    }
    if (!timestamps.equals(ANY_TIME)) {
      cells = cells.between(timestamps.from(), timestamps.to() + 1);
    }
    return firstColumns == 0 ? cells : cells.firstColumns(firstColumns);
  }

  boolean includes(Columns.Name column) {
    boolean named =
        (families.isEmpty() && columns.isEmpty())
            || families.contains(column.family())
            || columns.contains(column);
    return named && filters.includesQualifier(column.qualifier());
  }

  Stream<String> familiesNamed() {
    return Stream.concat(families.stream(), columns.stream().map(Columns.Name::family));
  }

  @Override
  public String toString() {
    return equals(EVERYTHING)
        ? "everything"
        : "%s%s, %d versions%s%s%s"
            .formatted(
                families,
                columns,
                versions,
                timestamps.equals(ANY_TIME) ? "" : " in " + timestamps,
                firstColumns == 0 ? "" : ", first " + firstColumns,
                filters.equals(DrawnFilters.NONE) ? "" : ", " + filters);
  }
}
