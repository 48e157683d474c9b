package io.refloat.drill.sideload;

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Keeps incrementing some rows of a table, and records how often that was tried and acknowledged.
 * Each change adds one to two columns, so a row that is not whole shows.
 */
final class CountedRows {
  static final List<String> KEYS = List.of("1", "3", "6", "8", "b", "e");

  private static final ByteString FIRST = ByteString.copyFromUtf8("a");
  private static final ByteString SECOND = ByteString.copyFromUtf8("b");
  private static final Duration PAUSE = Duration.ofMillis(5);

  private final Environment environment;
  private final Table table;
  private final AtomicLongArray tried = new AtomicLongArray(KEYS.size());
  private final AtomicLongArray acknowledged = new AtomicLongArray(KEYS.size());
  private final CountDownLatch ended = new CountDownLatch(KEYS.size());
  private volatile boolean stopping;

  CountedRows(Environment environment, Table table) {
    this.environment = environment;
    this.table = table;
  }

  static RowChange increment(String key) {
    return RowChange.of(key)
        .increment(SideLoad.FAMILY, FIRST, 1)
        .increment(SideLoad.FAMILY, SECOND, 1);
  }

  /** The count of each row, or a large negative number for one that is not whole. */
  static long[] read(Table table) {
    return countsIn(table.scan(Scan.all()));
  }

  static long[] countsIn(Iterable<Row> rows) {
    var counts = new long[KEYS.size()];
    for (Row row : rows) {
      long count = counter(row, FIRST);
      counts[KEYS.indexOf(row.key().toStringUtf8())] =
          count == counter(row, SECOND) ? count : Integer.MIN_VALUE;
    }
    return counts;
  }

  /** Says how the counts are wrong, if any lies outside its bounds. */
  static Optional<String> mismatch(long[] found, long[] least, long[] most) {
    return IntStream.range(0, found.length)
            .allMatch(i -> found[i] >= least[i] && found[i] <= most[i])
        ? Optional.empty()
        : Optional.of(
            "counts %s, and should count from %s to %s"
                .formatted(Arrays.toString(found), Arrays.toString(least), Arrays.toString(most)));
  }

  private static long counter(Row row, ByteString column) {
    return row.cell(SideLoad.FAMILY, column).map(Cell::counter).orElse(0L);
  }

  void start() {
    IntStream.range(0, KEYS.size()).forEach(row -> environment.start("count", () -> count(row)));
  }

  void stop() throws InterruptedException {
    stopping = true;
    ended.await();
  }

  /** For each row, how many changes may have been applied so far. */
  long[] tried() {
    return IntStream.range(0, KEYS.size()).mapToLong(tried::get).toArray();
  }

  long[] acknowledged() {
    return IntStream.range(0, KEYS.size()).mapToLong(acknowledged::get).toArray();
  }

  private void count(int row) {
    try {
      while (!stopping) {
        write(row);
        environment.sleep(PAUSE);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      ended.countDown();
    }
  }

  private void write(int row) {
    tried.incrementAndGet(row);
    try {
      table.write(increment(KEYS.get(row)));
      acknowledged.incrementAndGet(row);
    } catch (RefloatException e) {
      if (e.effect() == RefloatException.Effect.NONE) {
        tried.decrementAndGet(row);
      }
    }
  }
}
