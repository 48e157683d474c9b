package io.refloat.drill.sideload;

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What a row that has one writer must hold: every version that is within its family's limits. */
final class VersionedRow {
  record Column(String family, String qualifier) {
    ByteString bytes() {
      return ByteString.copyFromUtf8(qualifier);
    }
  }

  /** A column's versions come newest first. */
  private final NavigableMap<Column, NavigableMap<Long, ByteString>> columns =
      new TreeMap<>(Comparator.comparing(Column::family).thenComparing(Column::qualifier));

  VersionedRow copy() {
    var copy = new VersionedRow();
    columns.forEach((column, versions) -> copy.versionsOf(column).putAll(versions));
    return copy;
  }

  NavigableMap<Long, ByteString> versionsOf(Column column) {
    return columns.computeIfAbsent(column, _ -> new TreeMap<>(Comparator.reverseOrder()));
  }

  /** The value of the newest version from one timestamp through another. */
  Optional<ByteString> newest(Column column, long first, long last) {
    return versionsOf(column).subMap(last, true, first, true).values().stream().findFirst();
  }

  void delete(Predicate<Column> scope, long first, long last) {
    columns.forEach(
        (column, versions) -> {
          if (scope.test(column)) {
            versions.subMap(last, true, first, true).clear();
          }
        });
  }

  void keepNewest(int count) {
    for (NavigableMap<Long, ByteString> versions : columns.values()) {
      while (versions.size() > count) {
        versions.pollLastEntry();
      }
    }
  }

  /** As a read returns them, if the families were declared in the order of their names. */
  List<Cell> cells() {
    List<Cell> cells = new ArrayList<>();
    columns.forEach(
        (column, versions) ->
            versions.forEach(
                (timestamp, value) ->
                    cells.add(new Cell(column.family, column.bytes(), timestamp, value))));
    return cells;
  }
}
