package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.drill.history.Promise;
import io.refloat.drill.model.SchemaHistory.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The versions that one column may have, in no order. */
final class ExpectedColumn {
  private final List<ExpectedVersion> versions = new ArrayList<>();

  List<ExpectedVersion> versions() {
    return versions;
  }

  void put(ExpectedVersion version) {
    versions.removeIf(version::hasTimestampOf);
    versions.add(version);
  }

  /**
   * Lets a family's limits work on the column. Whatever they hide is gone for good.
   *
   * @param possibly when the limits may have met these versions
   * @param certainly when they must have
   */
  void limit(Period limits, Interval possibly, Interval certainly, TimeOff timeOff) {
    if (!certainly.isEmpty()) {
      long late = timeOff.lateness(certainly.to(), limits.maxAgeMicros());
      long oldest = limits.oldestKept(certainly.to() - late - Interval.CLOCK_SLACK_MICROS);
      versions.removeAll(
          those(it -> it.timestamp.to() < oldest || fewestNewerThan(it) >= limits.maxVersions()));
    }
    if (!possibly.isEmpty()) {
      long oldest = limits.oldestKept(possibly.to() + Interval.CLOCK_SLACK_MICROS);
      those(it -> it.timestamp.from() < oldest || mostNewerThan(it) >= limits.maxVersions())
          .forEach(it -> it.possiblyHidden = true);
    }
  }

  /** The values that its newest version may have, with a null if it may have none. */
  List<@Nullable ByteString> possiblyNewest() {
    var values = new ArrayList<@Nullable ByteString>();
    those(it -> fewestNewerThan(it) == 0).forEach(it -> values.add(it.value));
    if (those(it -> !it.possiblyHidden).isEmpty()) {
      values.add(null);
    }
    return values;
  }

  /** Checks what a read gave, newest first, and settles what was in doubt. */
  void observe(Columns.Name name, List<Cell> cells, DrawnSelection asked) {
    if (asked.filters().omitValues()) {
      observeTimestamps(name, cells, asked);
      return;
    }
    var seen = new ArrayList<ExpectedVersion>();
    for (Cell cell : cells) {
      ExpectedVersion version = find(name, cell);
      version.timestamp = Interval.at(cell.timestampMicros());
      version.possiblyHidden = false;
      if (!seen.isEmpty() && seen.getLast().timestamp.from() <= cell.timestampMicros()) {
        throw mismatch(Promise.LATEST_WRITE, name, "its versions came in the wrong order");
      }
      seen.add(version);
      if (seen.size() > asked.versions() || !isAskedFor(version, cell, asked)) {
        throw mismatch(Promise.SELECTED_CELLS, name, version + " was not asked for");
      }
    }
    for (ExpectedVersion missing : those(it -> !seen.contains(it) && isDue(it, seen, asked))) {
      if (!missing.possiblyHidden) {
        throw mismatch(Promise.LATEST_WRITE, name, missing + " is missing");
      }
      versions.remove(missing);
    }
  }

  /** Without its value a cell could be one of several versions, so this settles nothing. */
  private void observeTimestamps(Columns.Name name, List<Cell> cells, DrawnSelection asked) {
    for (Cell cell : cells) {
      if (!cell.value().isEmpty()
          || cells.size() > asked.versions()
          || those(
                  it ->
                      it.timestamp.contains(cell.timestampMicros()) && isAskedFor(it, cell, asked))
              .isEmpty()) {
        throw mismatch(
            Promise.SELECTED_CELLS,
            name,
            "@" + cell.timestampMicros() + " is not as it was asked for");
      }
    }
    int due = those(it -> !it.possiblyHidden && isDue(it, List.of(), asked)).size();
    if (cells.size() < Math.min(due, asked.versions())) {
      throw mismatch(Promise.LATEST_WRITE, name, "only " + cells.size() + " versions came");
    }
  }

  private static boolean isAskedFor(ExpectedVersion version, Cell cell, DrawnSelection asked) {
    return asked.timestamps().contains(cell.timestampMicros())
        && asked.filters().includesValue(version.value);
  }

  ExpectedColumn copy() {
    var copy = new ExpectedColumn();
    versions.forEach(version -> copy.versions.add(version.copy()));
    return copy;
  }

  /** Whether the read had to return it, if it was not hidden. */
  private static boolean isDue(
      ExpectedVersion version, List<ExpectedVersion> seen, DrawnSelection asked) {
    return asked.timestamps().intersect(version.timestamp).equals(version.timestamp)
        && asked.filters().includesValue(version.value)
        && (seen.size() < asked.versions() || version.isCertainlyNewerThan(seen.getLast()));
  }

  private ExpectedVersion find(Columns.Name name, Cell cell) {
    List<ExpectedVersion> found = those(it -> it.is(cell));
    if (!found.isEmpty()) {
      return found.getFirst();
    }
    String got = ModelValues.describe(cell.value()) + "@" + cell.timestampMicros();
    boolean picked =
        !cell.value().isEmpty()
            && !those(it -> !it.timestamp.isExact() && it.value.equals(cell.value())).isEmpty();
    throw picked
        ? mismatch(Promise.TRUE_TIME, name, got + " has a timestamp far from the true time")
        : mismatch(Promise.GONE_FOR_GOOD, name, got + " was deleted, replaced or hidden");
  }

  private int fewestNewerThan(ExpectedVersion version) {
    return those(it -> !it.possiblyHidden && it.isCertainlyNewerThan(version)).size();
  }

  private int mostNewerThan(ExpectedVersion version) {
    return those(it -> it.mayBeNewerThan(version)).size();
  }

  private List<ExpectedVersion> those(Predicate<ExpectedVersion> chosen) {
    var those = new ArrayList<ExpectedVersion>();
    for (ExpectedVersion version : versions) {
      if (chosen.test(version)) {
        those.add(version);
      }
    }
    return those;
  }

  private Mismatch mismatch(Promise promise, Columns.Name name, String what) {
    return new Mismatch(promise, "in " + name + ", " + what + "; the model has " + versions);
  }
}
