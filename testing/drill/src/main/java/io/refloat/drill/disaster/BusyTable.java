package io.refloat.drill.disaster;

import io.refloat.client.Table;
import io.refloat.environment.Environment;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Rows that keep changing until the disaster, with a record of what was acknowledged by when. */
final class BusyTable {
  private static final long SAMPLE_EVERY_MICROS = 50_000;

  private final NumberedRows rows;
  private final NavigableMap<Long, int[]> acknowledgedBy = new ConcurrentSkipListMap<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private volatile boolean isDoomed;

  BusyTable(int dataMb) {
    rows = DisasterDrill.rowsOf(dataMb);
    sample();
  }

  /** Returns once every row has been written. */
  void start(Table table, RandomGenerator random) {
    DisasterDrill.changeAll(rows, table);
    sample();
    Thread.ofVirtual().start(() -> keepChanging(table, random));
  }

  void expectDisaster() {
    isDoomed = true;
  }

  /** No backup that is judged began before then. */
  void forgetBefore(long micros) {
    Long needed = acknowledgedBy.floorKey(micros);
    if (needed != null) {
      acknowledgedBy.subMap(acknowledgedBy.firstKey(), needed).clear();
    }
  }

  long acknowledged() {
    return Arrays.stream(rows.acknowledged()).asLongStream().sum();
  }

  /** Of the table as restored from a backup that began at that time. */
  List<String> faultsOf(Table restored, long takenMicros) {
    int[] earliest =
        Objects.requireNonNullElse(
                acknowledgedBy.floorEntry(takenMicros), acknowledgedBy.firstEntry())
            .getValue();
    return Stream.concat(failures.stream(), rows.faultsOf(restored, earliest, rows.sent()).stream())
        .toList();
  }

  private void keepChanging(Table table, RandomGenerator random) {
    try {
      while (!isDoomed) {
        DisasterDrill.changeSome(rows, table, random);
        if (Environment.system().wallMicros() - acknowledgedBy.lastKey() > SAMPLE_EVERY_MICROS) {
          sample();
        }
      }
    } catch (RuntimeException e) {
      if (!isDoomed) {
        failures.add("a write failed before the disaster: " + e);
      }
    }
  }

  private void sample() {
    int[] changes = rows.acknowledged();
    acknowledgedBy.put(Environment.system().wallMicros(), changes);
  }
}
