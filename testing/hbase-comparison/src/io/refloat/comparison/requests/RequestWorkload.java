package io.refloat.comparison.requests;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The same everyday requests for any store: two million rows in 100 shards, read and written
 * unevenly.
 */
public final class RequestWorkload {
  public static final int SHARDS = 100;
  private static final int BATCH_ROWS = 1000;
  private static final int ROWS = Integer.parseInt(System.getenv().getOrDefault("ROWS", "2000000"));
  private static final int SECONDS =
      Integer.parseInt(System.getenv().getOrDefault("MEASURE_S", "10"));

  private interface Call {
    void make(int row) throws IOException;
  }

  private RequestWorkload() {}

  /**
   * Loads the rows, then prints a line for each kind of request. A failed request ends the process.
   */
  public static void run(RequestTarget store) throws IOException, InterruptedException {
    load(store);
    time("get64", 64, 1, row -> check(key(row), store.get(row)));
    time("get1", 1, 1, row -> check(key(row), store.get(row)));
    time("scan50", 64, 1, row -> scan(store, row, 50));
    int halfAShard = ROWS / SHARDS / 2;
    time("scanLong", 8, halfAShard, row -> scan(store, row, halfAShard));
    time("put64", 64, 1, row -> store.put(row, 1));
    time("batch", 32, BATCH_ROWS, row -> store.put(row, BATCH_ROWS));
  }

  public static byte[] key(int row) {
    return SampleRows.key(row % SHARDS, row);
  }

  public static byte[] value(int row) {
    return SampleRows.value(row);
  }

  public static void check(byte[] key, byte[] value) {
    if (!Arrays.equals(value, value(SampleRows.rowOf(key)))) {
      throw new AssertionError("wrong value");
    }
  }

  private static void scan(RequestTarget store, int row, int limit) throws IOException {
    if (store.scan(row, limit) < limit && row % SHARDS < SHARDS - 1) {
      throw new AssertionError("short scan");
    }
  }

  private static void load(RequestTarget store) {
    IntStream.range(0, ROWS / BATCH_ROWS)
        .parallel()
        .forEach(
            batch -> {
              try {
                store.put(batch * BATCH_ROWS, BATCH_ROWS);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private static void time(String name, int threads, int rowsInCall, Call call)
      throws IOException, InterruptedException {
    var done = new AtomicLong();
    var going = new AtomicBoolean(true);
    List<Thread> callers =
        Stream.generate(() -> new Thread(() -> repeat(call, rowsInCall, going, done)))
            .limit(threads)
            .toList();
    callers.forEach(Thread::start);
    Thread.sleep(threads > 1 ? 2000L * SECONDS : 2000);
    long before = done.get();
    double busyBefore = ProcessorTime.machineSeconds();
    Thread.sleep(1000L * SECONDS);
    long count = done.get() - before;
    double busy = ProcessorTime.machineSeconds() - busyBefore;
    going.set(false);
    for (Thread caller : callers) {
      caller.join();
    }
    System.out.printf("R %s %d/s %.0f/cpu-s%n", name, count / SECONDS, count / busy);
  }

  private static void repeat(Call call, int rowsInCall, AtomicBoolean going, AtomicLong done) {
    var random = new SplittableRandom();
    try {
      while (going.get()) {
        call.make((int) ((ROWS - rowsInCall) * Math.pow(random.nextDouble(), 4)));
        done.addAndGet(rowsInCall);
      }
    } catch (Throwable e) {
      e.printStackTrace();
      System.exit(1);
    }
  }
}
