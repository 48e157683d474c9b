package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.WriteResult;
import io.refloat.drill.history.Promise;
import io.refloat.drill.model.SchemaHistory.Period;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one row may hold. It is told of each request to the row, in order, and throws a {@link
 * Mismatch} at an answer that it does not allow. Each request comes with the time from its sending
 * to its answer.
 */
final class ExpectedRow {
  private final SchemaHistory schema;
  private final TimeOff timeOff;
  private final NavigableMap<Columns.Name, ExpectedColumn> columns = new TreeMap<>();

  /** The timestamps that servers picked, as far as they have been read, by the change's number. */
  private final NavigableMap<Long, Long> picked = new TreeMap<>();

  private long changes;

  // The limits have been applied until these times: those that may apply, and those that must.
  private long possiblyFrom;
  private long certainlyFrom;

  ExpectedRow(SchemaHistory schema, TimeOff timeOff) {
    this.schema = schema;
    this.timeOff = timeOff;
  }

  void write(DrawnChange change, WriteResult result, Interval during) {
    applyLimits(during);
    checkCondition(change.condition(), result.applied());
    if (!result.applied()) {
      return;
    }
    changes++;
    certainlyFrom = during.to();
    Iterator<Long> counters = result.counters().iterator();
    for (DrawnChange.Part part : change.parts()) {
      switch (part) {
        case DrawnChange.Set set -> put(set.column(), set.timestamp(), set.value(), during);
        case DrawnChange.Add add -> increment(add, counters.next(), during);
        case DrawnChange.ClearColumn(Columns.Name column) -> columns.remove(column);
        case DrawnChange.ClearFamily(String family) ->
            columns.keySet().removeIf(column -> column.family().equals(family));
        case DrawnChange.ClearRow _ -> columns.clear();
      }
    }
  }

  void read(DrawnSelection asked, List<Cell> cells, Interval during) {
    applyLimits(during);
    SequencedMap<Columns.Name, List<Cell>> got = byColumn(cells);
    boolean limited = asked.firstColumns() > 0 && got.size() >= asked.firstColumns();
    if ((limited && got.size() > asked.firstColumns())
        || !got.keySet().stream().allMatch(asked::includes)) {
      throw new Mismatch(Promise.SELECTED_CELLS, "not all were asked for of " + got.keySet());
    }
    got.keySet().forEach(this::column);
    var due = limited ? columns.headMap(got.lastEntry().getKey(), true) : columns;
    Map<String, Columns.Name> lastOfFull =
        lastOfFullFamilies(cells, asked.filters().cellsPerFamily());
    due.forEach(
        (name, column) -> {
          Columns.Name last = lastOfFull.get(name.family());
          if (asked.includes(name) && (last == null || name.compareTo(last) <= 0)) {
            List<Cell> versions = got.getOrDefault(name, List.of());
            int fewer = Math.min(versions.size(), asked.versions());
            column.observe(name, versions, name.equals(last) ? asked.withVersions(fewer) : asked);
            column.versions().forEach(this::notePicked);
          }
        });
  }

  /** The last column of each family that has reached the limit on cells. */
  private static Map<String, Columns.Name> lastOfFullFamilies(List<Cell> cells, int limit) {
    var counts = new HashMap<String, Integer>();
    var last = new HashMap<String, Columns.Name>();
    for (Cell cell : cells) {
      if (last.containsKey(cell.family())) {
        throw new Mismatch(Promise.SELECTED_CELLS, "too many cells of " + cell.family());
      }
      if (counts.merge(cell.family(), 1, Integer::sum) == limit) {
        last.put(cell.family(), Columns.Name.of(cell));
      }
    }
    return last;
  }

  /** The versions that a column may have. */
  List<ExpectedVersion> versionsOf(Columns.Name name) {
    ExpectedColumn column = columns.get(name);
    return column == null ? List.of() : column.versions();
  }

  int width() {
    return columns.size();
  }

  ExpectedRow copy() {
    var copy = new ExpectedRow(schema, timeOff);
    columns.forEach((name, column) -> copy.columns.put(name, column.copy()));
    copy.picked.putAll(picked);
    copy.changes = changes;
    copy.possiblyFrom = possiblyFrom;
    copy.certainlyFrom = certainlyFrom;
    return copy;
  }

  /** Brings the row up to some instant of a request. */
  private void applyLimits(Interval during) {
    var possibly = new Interval(possiblyFrom, during.to());
    var certainly = new Interval(certainlyFrom, during.from());
    var periods = new HashMap<String, List<Period>>();
    columns.forEach(
        (name, column) -> {
          for (Period period :
              periods.computeIfAbsent(name.family(), it -> schema.periodsSince(it, possiblyFrom))) {
            column.limit(
                period,
                period.possibly().intersect(possibly),
                period.certainly().intersect(certainly),
                timeOff);
          }
        });
    columns.values().removeIf(column -> column.versions().isEmpty());
    possiblyFrom = Math.max(possiblyFrom, during.from());
    certainlyFrom = Math.max(certainlyFrom, during.from());
  }

  private void checkCondition(DrawnChange.@Nullable OnlyIf condition, boolean met) {
    boolean possible =
        condition == null
            ? met
            : column(condition.column()).possiblyNewest().stream()
                .anyMatch(value -> Objects.equals(value, condition.value()) == met);
    if (!possible) {
      Object versions = condition == null ? "" : versionsOf(condition.column());
      String outcome = met ? "was met" : "was not met";
      throw new Mismatch(Promise.LATEST_WRITE, "the condition " + outcome + ", with " + versions);
    }
  }

  private void increment(DrawnChange.Add add, long count, Interval during) {
    boolean possible =
        column(add.column()).possiblyNewest().stream()
            .anyMatch(it -> (it == null ? 0 : ModelValues.numberIn(it)) + add.amount() == count);
    if (!possible) {
      String summary = "%s gave %d, with %s".formatted(add, count, versionsOf(add.column()));
      throw new Mismatch(Promise.EXACTLY_ONCE, summary);
    }
    put(add.column(), OptionalLong.empty(), ModelValues.counter(count), during);
  }

  private void put(Columns.Name name, OptionalLong timestamp, ByteString value, Interval during) {
    column(name)
        .put(
            timestamp.isPresent()
                ? new ExpectedVersion(
                    value, Interval.at(timestamp.getAsLong()), ExpectedVersion.CHOSEN)
                : new ExpectedVersion(value, timeOff.timestampsDuring(during), changes));
  }

  private void notePicked(ExpectedVersion version) {
    if (version.pickedFor == ExpectedVersion.CHOSEN || !version.timestamp.isExact()) {
      return;
    }
    long timestamp = version.timestamp.from();
    Map.Entry<Long, Long> earlier = picked.floorEntry(version.pickedFor);
    Map.Entry<Long, Long> later = picked.ceilingEntry(version.pickedFor);
    if ((earlier != null && earlier.getValue() > timestamp)
        || (later != null && later.getValue() < timestamp)) {
      throw new Mismatch(
          Promise.TRUE_TIME,
          "a picked timestamp went back: %s is between %s and %s"
              .formatted(version, earlier, later));
    }
    picked.put(version.pickedFor, timestamp);
  }

  private ExpectedColumn column(Columns.Name name) {
    return columns.computeIfAbsent(name, _ -> new ExpectedColumn());
  }

  /** Requires that each family comes once, with its columns in order. */
  private static SequencedMap<Columns.Name, List<Cell>> byColumn(List<Cell> cells) {
    var byColumn = new LinkedHashMap<Columns.Name, List<Cell>>();
    var families = new HashSet<String>();
    Columns.Name last = null;
    for (Cell cell : cells) {
      var name = Columns.Name.of(cell);
      boolean inOrder =
          (last != null && last.family().equals(name.family()))
              ? last.compareTo(name) <= 0
              : families.add(name.family());
      if (!inOrder) {
        throw new Mismatch(Promise.SELECTED_CELLS, name + " came after " + last);
      }
      byColumn.computeIfAbsent(name, _ -> new ArrayList<>()).add(cell);
      last = name;
    }
    return byColumn;
  }
}
