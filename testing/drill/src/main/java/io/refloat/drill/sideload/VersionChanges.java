package io.refloat.drill.sideload;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.refloat.client.ColumnTest;
import io.refloat.client.ColumnTest.Comparison;
import io.refloat.client.RowChange;
import io.refloat.client.Times;
import io.refloat.client.WriteResult;
import io.refloat.drill.sideload.VersionedRow.Column;
import io.refloat.protocol.table.Granularity;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Draws the changes of a {@link VersionTrial}, each with what it must do. Timestamps come from four
 * narrow bands, so that they collide, and years apart, so that no wrong clock makes an answer
 * unsure: the expired, the past, those that servers pick, and the future.
 */
final class VersionChanges {
  /** Its cells expire. */
  static final String AGED = "aged";

  /** Has the counter and the column that is appended to. */
  static final String LOG = "log";

  static final String PLAIN = "plain";
  static final Duration MAX_AGE = Duration.ofDays(20 * 365);

  private static final Column COUNTER = new Column(LOG, "count");
  private static final Column TEXT = new Column(LOG, "text");
  private static final int BAND = 5;

  private final RandomGenerator random;
  private final Granularity granularity;
  private final long past;
  private final long future;

  /**
   * {@code effect} updates the row, and throws a {@link WrongAnswerException} at a wrong result.
   */
  record Drawn(RowChange change, BiConsumer<VersionedRow, WriteResult> effect) {}

  record DrawnTest(ColumnTest test, Predicate<VersionedRow> passes) {}

  static final class WrongAnswerException extends RuntimeException {
    WrongAnswerException(String what, Object expected, Object found) {
      super("%s should be %s, and is %s".formatted(what, expected, found));
    }
  }

  VersionChanges(RandomGenerator random, Granularity granularity, long wallMicros) {
    this.random = random;
    this.granularity = granularity;
    long micros = inMillis() ? 1_000 : 1;
    past = (wallMicros - TimeUnit.DAYS.toMicros(10 * 365)) / micros;
    future = granularity == Granularity.ANY_MILLIS ? Long.MAX_VALUE - 1_000 : 1_000 * past;
  }

  boolean inMillis() {
    return granularity != Granularity.MICROS;
  }

  static void expect(String what, Object expected, Object found) {
    if (!expected.equals(found)) {
      throw new WrongAnswerException(what, expected, found);
    }
  }

  Drawn change(ByteString key, int maxVersions) {
    RowChange change = inMillis() ? RowChange.of(key).inMillis() : RowChange.of(key);
    DrawnTest condition = random.nextInt(4) == 0 ? test() : null;
    if (condition != null) {
      change.onlyIf(condition.test);
    }
    BiConsumer<VersionedRow, WriteResult> mutations =
        switch (random.nextInt(10)) {
          case 0, 1 -> incrementAndAppend(change);
          case 2 -> deleteNewest(change);
          case 3, 4 -> put(change).andThen(deleteByTime(change));
          default -> put(change).andThen(put(change)).andThen(put(change));
        };
    return new Drawn(
        change,
        (row, result) -> {
          expect(
              "whether it was applied",
              condition == null || condition.passes.test(row),
              result.applied());
          if (result.applied()) {
            mutations.accept(row, result);
            applyLimits(row, maxVersions);
          }
        });
  }

  void applyLimits(VersionedRow row, int maxVersions) {
    row.delete(it -> it.family().equals(AGED), 0, BAND);
    row.keepNewest(maxVersions);
  }

  DrawnTest test() {
    Column column = column();
    ByteString value = value();
    Comparison comparison =
        List.of(Comparison.values()).get(random.nextInt(Comparison.values().length));
    long first = random.nextBoolean() ? 0 : timestamp();
    long last = random.nextBoolean() ? Long.MAX_VALUE : Math.max(first, timestamp());
    boolean orMissing = random.nextBoolean();
    var test =
        ColumnTest.of(column.family(), column.bytes(), comparison, value)
            .within(Times.range(first, last));
    return new DrawnTest(
        orMissing ? test.orMissing() : test,
        row ->
            row.newest(column, first, last)
                .map(it -> holds(it, comparison, value))
                .orElse(orMissing));
  }

  private static boolean holds(ByteString stored, Comparison comparison, ByteString value) {
    int order = ByteString.unsignedLexicographicalComparator().compare(stored, value);
    String name = comparison.name();
    return comparison == Comparison.NOT_EQUAL
        ? order != 0
        : name.contains(order < 0 ? "LESS" : order > 0 ? "GREATER" : "EQUAL");
  }

  private BiConsumer<VersionedRow, WriteResult> put(RowChange change) {
    Column column = column();
    long timestamp = timestamp();
    ByteString value = value();
    change.put(column.family(), column.bytes(), timestamp, value);
    return (row, _) -> row.versionsOf(column).put(timestamp, value);
  }

  /** A second try of either would show in the values, and a lost one in a later read. */
  private BiConsumer<VersionedRow, WriteResult> incrementAndAppend(RowChange change) {
    ByteString suffix = value();
    change
        .addingVersions()
        .increment(LOG, COUNTER.bytes(), 1)
        .append(LOG, TEXT.bytes(), suffix)
        .readValue(LOG, TEXT.bytes())
        .readTimestamp(LOG, COUNTER.bytes())
        .readTimestamp(LOG, TEXT.bytes())
        .readPickedTime();
    return (row, result) -> {
      long count =
          1
              + row.newest(COUNTER, 0, Long.MAX_VALUE)
                  .map(it -> Longs.fromByteArray(it.toByteArray()))
                  .orElse(0L);
      ByteString text = row.newest(TEXT, 0, Long.MAX_VALUE).orElse(ByteString.EMPTY).concat(suffix);
      expect("the counter", count, result.counters().getFirst());
      expect("the appended value", List.of(text), result.values());
      addNewest(
          row, COUNTER, result.counters().get(1), ByteString.copyFrom(Longs.toByteArray(count)));
      addNewest(row, TEXT, result.counters().get(2), text);
      long picked = result.counters().get(3);
      expect(
          "whether the picked " + picked + " is of the present, and not above the counter's",
          true,
          picked > past + BAND && picked <= result.counters().get(1));
    };
  }

  private void addNewest(VersionedRow row, Column column, long timestamp, ByteString value) {
    boolean isNewest = row.newest(column, timestamp, Long.MAX_VALUE).isEmpty();
    expect(
        "whether the added " + timestamp + " is new and of the present",
        true,
        isNewest && timestamp > past + BAND && timestamp < future);
    row.versionsOf(column).put(timestamp, value);
  }

  private BiConsumer<VersionedRow, WriteResult> deleteNewest(RowChange change) {
    Column column = List.of(column(), column(), COUNTER, TEXT).get(random.nextInt(4));
    change.deleteNewestVersion(column.family(), column.bytes());
    return (row, _) -> row.versionsOf(column).pollFirstEntry();
  }

  private BiConsumer<VersionedRow, WriteResult> deleteByTime(RowChange change) {
    Column column = column();
    int scope = random.nextInt(4);
    // An added version may lie just after now, so only a row's delete reaches those.
    boolean throughNow = scope > 0 && random.nextInt(5) == 0;
    long first = throughNow || random.nextInt(4) == 0 ? 0 : timestamp();
    long last =
        throughNow ? future - 1 : random.nextBoolean() ? first : Math.max(first, timestamp());
    Times times = throughNow ? Times.THROUGH_NOW : Times.range(first, last);
    switch (scope) {
      case 0 -> change.deleteRow(times);
      case 1 -> change.deleteFamily(column.family(), times);
      default -> change.deleteColumn(column.family(), column.bytes(), times);
    }
    Predicate<Column> covers =
        it -> scope == 0 || (scope == 1 ? it.family().equals(column.family()) : it.equals(column));
    return (row, _) -> row.delete(covers, first, last);
  }

  Column column() {
    return new Column(random.nextBoolean() ? AGED : PLAIN, random.nextInt(3) == 0 ? "a" : "b");
  }

  long timestamp() {
    return List.of(1L, past, past, future).get(random.nextInt(4)) + random.nextInt(BAND);
  }

  ByteString value() {
    return ByteString.copyFromUtf8(Character.toString('a' + random.nextInt(5)));
  }
}
