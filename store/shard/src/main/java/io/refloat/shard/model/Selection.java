package io.refloat.shard.model;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which cells of a row to return. With no families and no columns, all of them.
 *
 * @param families whole families
 * @param columns one whose family is empty stands for that qualifier in every family
 * @param maxVersions of each column, newest first; 0 means 1
 * @param untilMicros timestamps up to but not including this one; 0 is unbounded
 * @param maxColumns of each row; 0 is unbounded
 * @param tellPicked asks for {@link ResultCell#picked}
 * @param requiredFamilies which the table must have, though they are not read
 * @param qualifiers narrows whatever the rest selects
 * @param unit of its own timestamps, those of its tests, and those of the cells returned
 * @param tests a row that fails any of these has no cell to return
 */
public record Selection(
    List<String> families,
    List<Column> columns,
    int maxVersions,
    long fromMicros,
    long untilMicros,
    int maxColumns,
    boolean tellPicked,
    List<String> requiredFamilies,
    KeyRange qualifiers,
    CellFilters filters,
    TimestampUnit unit,
    List<ColumnPredicate> tests) {
  /** The newest version of every column. */
  public static final Selection NEWEST = new Selection(List.of(), List.of(), 1, 0, 0, 0);

  public Selection(
      List<String> families,
      List<Column> columns,
      int maxVersions,
      long fromMicros,
      long untilMicros,
      int maxColumns) {
    this(
        families,
        columns,
        maxVersions,
        fromMicros,
        untilMicros,
        maxColumns,
        false,
        List.of(),
        KeyRange.ALL,
        CellFilters.NONE);
  }

  /** In microseconds, and with no test. */
  public Selection(
      List<String> families,
      List<Column> columns,
      int maxVersions,
      long fromMicros,
      long untilMicros,
      int maxColumns,
      boolean tellPicked,
      List<String> requiredFamilies,
      KeyRange qualifiers,
      CellFilters filters) {
    this(
        families,
        columns,
        maxVersions,
        fromMicros,
        untilMicros,
        maxColumns,
        tellPicked,
        requiredFamilies,
        qualifiers,
        filters,
        TimestampUnit.MICROS,
        List.of());
  }

  /** The same numbers, counted in another unit. */
  public Selection in(TimestampUnit other) {
    return with(maxColumns, filters, other, tests);
  }

  public Selection inRowsPassing(List<ColumnPredicate> others) {
    return with(maxColumns, filters, unit, others);
  }

  /** Its range of time, as a table stores timestamps. */
  public TimeRange timesIn(Schema schema) {
    schema.requireUnit(unit);
    return new TimeRange(fromMicros, untilMicros == 0 ? Long.MAX_VALUE : untilMicros - 1)
        .convert(unit, schema.unit());
  }

  /** One that selects the same cells, and counts as a table does. It must have no tests. */
  Selection inUnitOf(Schema schema) {
    if (unit == schema.unit()) {
      return this;
    }
    TimeRange times = timesIn(schema);
    return new Selection(
        families,
        columns,
        maxVersions,
        times.first(),
        times.last() == Long.MAX_VALUE ? 0 : times.last() + 1,
        maxColumns,
        tellPicked,
        requiredFamilies,
        qualifiers,
        filters,
        schema.unit(),
        tests);
  }

  /** Whether it would select a family of an {@code earlier} schema that this one has dropped. */
  public boolean selectsDropped(FamilySet earlier, Schema schema) {
    return schema.hasDroppedAnyOf(earlier)
        && ((families.isEmpty() && columns.isEmpty())
            || !namedFamilies().allMatch(name -> schema.hasKept(name, earlier)));
  }

  /** Whether it would select a family of any of these names. */
  public boolean selectsAnyOf(Set<String> names) {
    return !names.isEmpty()
        && ((families.isEmpty() && columns.isEmpty())
            || namedFamilies().anyMatch(name -> name.isEmpty() || names.contains(name)));
  }

  /** The empty name, which stands for every family, may be among them. */
  Stream<String> namedFamilies() {
    return Stream.concat(
        Stream.concat(families.stream(), requiredFamilies.stream()),
        Stream.concat(columns.stream(), tests.stream().map(ColumnPredicate::column))
            .map(Column::family));
  }

  /** The same without its limit on columns. */
  public Selection withAllColumns() {
    return withAllColumnsAnd(filters);
  }

  /** The same without its limits on columns and on cells. */
  public Selection withAllCells() {
    return withAllColumnsAnd(filters.withoutLimit());
  }

  /** The same with no filter or limit on columns, and with every value left out. */
  public Selection withAllCellsButNoValues() {
    return withAllColumnsAnd(new CellFilters(null, null, KeyRange.ALL, 0, false, true));
  }

  private Selection withAllColumnsAnd(CellFilters others) {
    return with(0, others, unit, tests);
  }

  private Selection with(
      int maxColumns, CellFilters filters, TimestampUnit unit, List<ColumnPredicate> tests) {
    return new Selection(
        families,
        columns,
        maxVersions,
        fromMicros,
        untilMicros,
        maxColumns,
        tellPicked,
        requiredFamilies,
        qualifiers,
        filters,
        unit,
        tests);
  }
}
