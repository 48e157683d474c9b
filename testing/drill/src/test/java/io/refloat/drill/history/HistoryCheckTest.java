package io.refloat.drill.history;

import static io.refloat.drill.history.Call.ABSENT;
import static io.refloat.drill.history.Call.Outcome.NOT_MET;
import static io.refloat.drill.history.Call.Outcome.OK;
import static io.refloat.drill.history.Call.Outcome.REFUSED;
import static io.refloat.drill.history.Call.Outcome.UNKNOWN;
import static io.refloat.drill.history.Calls.ROW;
import static io.refloat.drill.history.Calls.broken;
import static io.refloat.drill.history.Calls.get;
import static io.refloat.drill.history.Calls.history;
import static io.refloat.drill.history.Calls.increment;
import static io.refloat.drill.history.Calls.put;
import static io.refloat.drill.history.Calls.scan;
import static io.refloat.drill.history.Calls.swap;
import static io.refloat.drill.history.Calls.violations;
import static io.refloat.drill.history.Promise.EXACTLY_ONCE;
import static io.refloat.drill.history.Promise.LATEST_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.refloat.environment.Environment;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckTest {
  @Test
  void findsALostWrite() throws InterruptedException {
    assertThat(broken(put(7, OK, 1, 3), get(ABSENT, 2, 4))).isEmpty();
    assertThat(broken(put(7, OK, 1, 2), get(ABSENT, 3, 4))).containsExactly(LATEST_WRITE);
  }

  @Test
  void showsOnlyTheCallsThatProveAResurrectedValue() throws InterruptedException {
    Call first = put(7, OK, 3, 4);
    Call second = put(8, OK, 5, 6);
    Call stale = get(7, 7, 8);
    var found = violations(history(put(6, OK, 1, 2), first, second, stale, put(9, OK, 9, 10)));
    assertThat(found.getFirst().evidence())
        .containsExactly(first.toString(), second.toString(), stale.toString());
  }

  @Test
  void letsAnUnknownWriteHappenLateOrNeverButOnlyOnce() throws InterruptedException {
    Call unknown = put(7, UNKNOWN, 1, 2);
    assertThat(broken(unknown, get(ABSENT, 3, 4))).isEmpty();
    assertThat(broken(unknown, get(ABSENT, 3, 4), get(7, 5, 6))).isEmpty();
    assertThat(broken(unknown, get(7, 3, 4), put(8, OK, 5, 6), get(7, 7, 8))).isNotEmpty();
  }

  @Test
  void findsAWriteThatWasDeniedYetHappened() throws InterruptedException {
    Call refused = put(7, REFUSED, 1, 2);
    assertThat(violations(history(refused, get(7, 3, 4))).getFirst().evidence())
        .contains(refused.toString());
    assertThat(broken(swap(ABSENT, 7, NOT_MET, 1, 2), get(7, 3, 4))).isNotEmpty();
  }

  @Test
  void findsAnInventedValue() throws InterruptedException {
    assertThat(broken(put(7, OK, 1, 2), get(99, 3, 4))).containsExactly(LATEST_WRITE);
  }

  @Test
  void findsADeletedValueThatCameBack() throws InterruptedException {
    Call delete = Calls.call(Call.Kind.DELETE, ABSENT, 0, OK, 3, 4);
    assertThat(broken(put(7, OK, 1, 2), delete, get(ABSENT, 5, 6))).isEmpty();
    assertThat(broken(put(7, OK, 1, 2), delete, get(7, 5, 6))).containsExactly(LATEST_WRITE);
  }

  @Test
  void findsTwoWinnersOfOneCheckAndPut() throws InterruptedException {
    assertThat(broken(swap(ABSENT, 7, OK, 1, 4), swap(ABSENT, 8, NOT_MET, 2, 3))).isEmpty();
    assertThat(broken(swap(ABSENT, 7, OK, 1, 4), swap(ABSENT, 8, OK, 2, 3))).isNotEmpty();
  }

  /** Hazard 14: a retried increment is applied again. */
  @Test
  void findsADoubledOrLostIncrement() throws InterruptedException {
    Call first = increment(1, OK, 1, 2);
    assertThat(broken(first, increment(0, UNKNOWN, 3, 4), increment(3, OK, 5, 6))).isEmpty();
    assertThat(broken(first, increment(3, OK, 5, 6))).containsExactly(EXACTLY_ONCE);
    assertThat(broken(first, increment(1, OK, 5, 6))).containsExactly(EXACTLY_ONCE);
  }

  @Test
  void findsARowThatAScanLeftOutOnlyIfTheScanCoveredIt() throws InterruptedException {
    Call written = put(7, OK, 1, 2);
    Call covering = scan(0, ROW, 3, 4);
    assertThat(broken(written, covering, covering.showing(ROW, 7))).isEmpty();
    assertThat(broken(written, scan(0, ROW - 1, 3, 4), scan(ROW + 1, -1, 5, 6))).isEmpty();
    assertThat(broken(written, covering)).containsExactly(LATEST_WRITE);
    assertThat(broken(written, scan(ROW, -1, 3, 4))).containsExactly(LATEST_WRITE);
  }

  @Test
  void checksTwoMachinesTogetherWithinTheirClocksError() throws InterruptedException {
    History here = history(put(7, OK, 100, 110));
    History there = history(get(ABSENT, 20, 30));
    Duration offset = Duration.ofNanos(100);
    assertThat(violations(here.with(there, offset, Duration.ofNanos(15)))).isEmpty();
    assertThat(violations(here.with(there, offset, Duration.ofNanos(5)))).hasSize(1);
  }

  @Test
  void thePartsOfACheckTogetherSeeEveryRowOnce() throws InterruptedException {
    Recorder recorder = Recorder.inMemory(() -> 0);
    for (long row = 1; row <= 5_000; row++) {
      recorder.add(new Call(Call.Kind.GET, row, 7, 0, OK, 1, 1, 2));
    }
    History own = recorder.finish();
    History fetched = History.paged(recorder.callsByPartition(), own::page);
    var violations = new ViolationLog();
    for (int part = 0; part < 20; part++) {
      HistoryCheck.checkPart(Environment.system(), 2, fetched, part, 20, violations);
    }
    assertThat(violations.list()).hasSize(11).last().asString().contains("4990 more");
  }

  @Test
  void aHistoryThatArrivesShortIsNoPass() {
    Recorder recorder = Recorder.inMemory(() -> 0);
    for (long time = 1; time <= 100_000; time++) {
      recorder.add(new Call(Call.Kind.GET, 1, ABSENT, 0, OK, time, time, time));
    }
    History own = recorder.finish();
    History.Pages onlyTheFirst =
        (partition, number) -> number == 0 ? own.page(partition, 0) : new byte[0];
    assertThatIllegalStateException()
        .isThrownBy(() -> violations(History.paged(recorder.callsByPartition(), onlyTheFirst)))
        .withMessageContaining("but 100000 were recorded");
  }

  @Test
  void findsTheOneLostRowAmongAMillionOnDisk(@TempDir Path folder) throws InterruptedException {
    Recorder recorder = Recorder.onDisk(() -> 0, Environment.system(), folder.resolve("history"));
    Call scan = scan(0, -1, 3, 4);
    recorder.add(scan);
    for (long row = 1; row <= 1_000_000; row++) {
      recorder.add(new Call(Call.Kind.PUT, row, row, 0, OK, 1, 1, 2));
      if (row != 654_321) {
        recorder.add(scan.showing(row, row));
      }
    }
    var found = violations(recorder.finish());
    assertThat(found).hasSize(1);
    assertThat(found.getFirst().toString()).contains(RowKeys.text(654_321));
  }
}
