package io.refloat.drill.history;

import io.refloat.drill.history.Call.Kind;
import io.refloat.drill.history.Call.Outcome;
import io.refloat.environment.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Times the checker on a made-up history: {@code CheckSpeed MILLIONS THREADS}. Of each million
 * calls, a tenth are on one hot row with 30,000 in flight, a tenth on one such counter, a tenth on
 * rows that need a search, and the rest write a new row or scan it.
 */
final class CheckSpeed {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Recorder recorder;

  private CheckSpeed(Recorder recorder) {
    this.recorder = recorder;
  }

  static void main(String[] arguments) throws IOException, InterruptedException {
    Environment environment = Environment.system();
    Path file = Files.createTempFile("history", null);
    try {
      History history =
          new CheckSpeed(Recorder.onDisk(() -> 0, environment, file))
              .record(Integer.parseInt(arguments[0]));
      long start = environment.nanos();
      var violations = new ViolationLog();
      HistoryCheck.check(environment, Integer.parseInt(arguments[1]), history, violations);
      System.out.printf(
          "%d MB checked in %s: %s%n",
          Files.size(file) >> 20, environment.since(start), violations.list());
    } finally {
      Files.delete(file);
    }
  }

  private History record(int millions) {
    Call scan = Calls.scan(0, Long.MAX_VALUE, 3, 4);
    recorder.add(scan);
    for (int million = 0; million < millions; million++) {
      addRow(List.of(Kind.PUT, Kind.GET), 100_000, 30_000);
      addRow(List.of(Kind.INCREMENT, Kind.GET), 100_000, 30_000);
      for (int rows = 0; rows < 4_000; rows++) {
        addRow(List.of(Kind.PUT, Kind.DELETE, Kind.CHECK_AND_PUT, Kind.GET), 25, 3);
      }
      for (int rows = 0; rows < 350_000; rows++) {
        long row = random.nextLong(Long.MAX_VALUE);
        recorder.add(new Call(Kind.PUT, row, 1, 0, Outcome.OK, 1, 1, 2));
        recorder.add(scan.showing(row, 1));
      }
    }
    return recorder.finish();
  }

  private void addRow(List<Kind> kinds, int count, int blur) {
    long row = random.nextLong(Long.MIN_VALUE, 0);
    for (Call call : RandomRows.good(random, kinds, count, blur)) {
      recorder.add(
          new Call(
              call.kind(),
              row,
              call.value(),
              call.argument(),
              call.outcome(),
              call.due(),
              call.invoked(),
              call.returned()));
    }
  }
}
