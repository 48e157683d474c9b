package io.refloat.drill.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.Cell;
import io.refloat.client.Family;
import io.refloat.client.WriteResult;
import io.refloat.drill.history.Promise;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The model allows what is in doubt, and nothing else. */
class ExpectedRowTest {
  private static final long SECOND = 1_000_000;
  private static final Columns.Name COLUMN = new Columns.Name("a", "q");
  private static final Family FAMILY = Family.named("a").withMaxVersions(2);

  private final SchemaHistory schema = new SchemaHistory(List.of(FAMILY));
  private long now = 1_000 * SECOND;
  private final TimeOff timeOff = new TimeOff(() -> now);
  private final ExpectedRow row = new ExpectedRow(schema, timeOff);

  @Test
  void theNewestVersionsMustAllBeThereAndNoOthers() {
    put(1, 5);
    put(2, 7);
    put(3, 6);

    assertBreaks(Promise.LATEST_WRITE, cell(2, 7));
    assertBreaks(Promise.LATEST_WRITE, cell(3, 6), cell(2, 7));
    assertBreaks(Promise.GONE_FOR_GOOD, cell(2, 7), cell(3, 6), cell(1, 5));
    read(cell(2, 7), cell(3, 6));
  }

  @Test
  void aVersionThatWasReplacedOrDeletedStaysAwayAndADeleteHidesNoLaterPut() {
    put(1, 5);
    put(2, 5);
    assertBreaks(Promise.GONE_FOR_GOOD, cell(1, 5));

    write(new DrawnChange.ClearFamily("a"));
    put(3, 1);
    assertBreaks(Promise.GONE_FOR_GOOD, cell(2, 5), cell(3, 1));
    assertBreaks(Promise.LATEST_WRITE);
    read(cell(3, 1));
  }

  @Test
  void aLimitThatCameAndWentUnseenHasStillHiddenForGood() {
    put(1, 5);
    put(2, 6);
    alter(FAMILY.withMaxVersions(1));
    alter(FAMILY);

    assertBreaks(Promise.GONE_FOR_GOOD, cell(2, 6), cell(1, 5));
    read(cell(2, 6));
  }

  @Test
  void duringAnAlterationEitherLimitMayApplyUntilAReadHasSeenTheLower() {
    put(1, 5);
    put(2, 6);
    schema.beginSetting(FAMILY.withMaxVersions(1), ++now);

    read(cell(2, 6), cell(1, 5));
    read(cell(2, 6));
    assertBreaks(Promise.GONE_FOR_GOOD, cell(2, 6), cell(1, 5));
  }

  @Test
  void aVersionExpiresWithinTheSlackOfTheTrueTime() {
    alter(FAMILY.withMaxAge(Duration.ofSeconds(20)));
    long written = now;
    put(1, written);

    now = written + 14 * SECOND;
    assertBreaks(Promise.LATEST_WRITE);
    now = written + 24 * SECOND;
    read(cell(1, written));
    now = written + 26 * SECOND;
    assertBreaks(Promise.GONE_FOR_GOOD, cell(1, written));
  }

  @Test
  void aColdStartExcusesLateExpiryByItsLengthAndNothingEarly() {
    alter(FAMILY.withMaxAge(Duration.ofSeconds(20)));
    beOffFor(30);
    long written = now;
    put(1, written);

    now = written + 14 * SECOND;
    assertBreaks(Promise.LATEST_WRITE);
    now = written + 54 * SECOND;
    read(cell(1, written));
    now = written + 56 * SECOND;
    assertBreaks(Promise.GONE_FOR_GOOD, cell(1, written));
  }

  @Test
  void aColdStartExcusesNothingAfterSomeMinutes() {
    alter(FAMILY.withMaxAge(Duration.ofSeconds(20)));
    beOffFor(30);
    now += 220 * SECOND;
    long written = now;
    put(1, written);

    now = written + 26 * SECOND;
    assertBreaks(Promise.GONE_FOR_GOOD, cell(1, written));
  }

  @Test
  void aColdStartDoesNotExcuseAVersionThatWasFoundGone() {
    alter(FAMILY.withMaxAge(Duration.ofSeconds(20)));
    long written = now;
    put(1, written);
    now += 19 * SECOND;
    read();
    beOffFor(30);

    assertBreaks(Promise.GONE_FOR_GOOD, cell(1, written));
  }

  @Test
  void aTimestampMayBeBehindByAnOutageOnlyWhileFewRightClocksAreUp() {
    var put = new DrawnChange.Set(COLUMN, OptionalLong.empty(), ModelValues.of(1, 0));
    timeOff.noteClocks(false);
    beOffFor(30);
    write(put);
    assertBreaks(Promise.TRUE_TIME, cell(1, now + 6 * SECOND));
    assertBreaks(Promise.TRUE_TIME, cell(1, now - 36 * SECOND));
    read(cell(1, now - 34 * SECOND));

    timeOff.noteClocks(true);
    now += 6 * SECOND;
    write(new DrawnChange.ClearRow());
    write(put);
    assertBreaks(Promise.TRUE_TIME, cell(1, now - 6 * SECOND));
  }

  @Test
  void aPickedTimestampIsNearTheTrueTimeAndNeverGoesBack() {
    write(new DrawnChange.Set(COLUMN, OptionalLong.empty(), ModelValues.of(1, 0)));
    assertBreaks(Promise.TRUE_TIME, cell(1, now + 6 * SECOND));
    long first = now + SECOND;
    read(cell(1, first));

    write(new DrawnChange.ClearRow());
    write(new DrawnChange.Set(COLUMN, OptionalLong.empty(), ModelValues.of(2, 0)));
    assertBreaks(Promise.TRUE_TIME, cell(2, first - 1));
    read(cell(2, first + 1));
  }

  @Test
  void conditionsAndCountersSeeTheNewestVersion() {
    put(1, 5);
    var ifAbsent = new DrawnChange(List.of(), new DrawnChange.OnlyIf(COLUMN, null));
    var add = new DrawnChange(List.of(new DrawnChange.Add(COLUMN, 10)), null);

    assertThatThrownBy(() -> row.write(ifAbsent, new WriteResult(true, List.of()), tick()))
        .isInstanceOf(Mismatch.class);
    assertThatThrownBy(() -> row.write(add, new WriteResult(true, List.of(21L)), tick()))
        .isInstanceOf(Mismatch.class);
    row.write(add, new WriteResult(true, List.of(11L)), tick());
  }

  private void beOffFor(int seconds) {
    timeOff.noteAnswer();
    timeOff.noteColdStart();
    now += seconds * SECOND;
    timeOff.noteAnswer();
  }

  private void assertBreaks(Promise promise, Cell... cells) {
    assertThatThrownBy(() -> row.copy().read(DrawnSelection.EVERYTHING, List.of(cells), tick()))
        .matches(it -> it instanceof Mismatch found && found.promise == promise, "is " + promise);
  }

  private void read(Cell... cells) {
    row.read(DrawnSelection.EVERYTHING, List.of(cells), tick());
  }

  private void put(long value, long timestamp) {
    write(new DrawnChange.Set(COLUMN, OptionalLong.of(timestamp), ModelValues.of(value, 0)));
  }

  private void write(DrawnChange.Part part) {
    row.write(new DrawnChange(List.of(part), null), new WriteResult(true, List.of()), tick());
  }

  private void alter(Family family) {
    schema.beginSetting(family, ++now);
    schema.complete(family.name(), ++now);
  }

  private Interval tick() {
    return new Interval(++now, ++now);
  }

  private static Cell cell(long value, long timestamp) {
    return new Cell("a", COLUMN.qualifierBytes(), timestamp, ModelValues.of(value, 0));
  }
}
