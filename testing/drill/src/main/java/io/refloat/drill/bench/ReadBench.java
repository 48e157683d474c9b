package io.refloat.drill.bench;

import io.refloat.drill.WaitTimes;
import io.refloat.drill.stage.CpuTime;
import io.refloat.localcluster.LocalCluster;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Reads as a recovery makes them: many at once, of bytes that the nodes have in memory. */
record ReadBench(LocalCluster cluster, SharedStorage storage, Duration each) {
  private static final int FILES = 12;
  private static final int FILE_BYTES = 8 << 20;
  private static final int FILE_READERS = 16;
  private static final int ENTRIES = 4_096;
  private static final int ENTRY_BYTES = 32 << 10;
  private static final int LOG_READERS = 4;
  private static final StoragePath LOG = new StoragePath("reads/log");

  /** Processor time is for one read. */
  record Row(
      String reading,
      int readers,
      double p50Ms,
      double p99Ms,
      long readsPerS,
      long mbPerS,
      long clientCpuUs,
      long nodesCpuUs) {}

  List<Row> run() throws InterruptedException, ExecutionException {
    List<FileReader> files = IntStream.range(0, FILES).mapToObj(this::writeFile).toList();
    List<FencedLog.Span> spans = writeLog().spans();
    var rows = new ArrayList<Row>();
    measure("warm-up", FILE_READERS, () -> readRange(anyOf(files), 20_000));
    for (int bytes : List.of(4_000, 20_000, 200_000)) {
      rows.add(measure(bytes + " B of a file", FILE_READERS, () -> readRange(anyOf(files), bytes)));
    }
    rows.add(measure("a span of a log", LOG_READERS, () -> readSpan(anyOf(spans))));
    rows.add(measure("a span's last entry", LOG_READERS, () -> readSpan(endOf(anyOf(spans)))));
    return rows;
  }

  private Row measure(String reading, int readers, LongSupplier read)
      throws InterruptedException, ExecutionException {
    var latencies = new WaitTimes();
    var bytes = new LongAdder();
    CpuTime before = CpuTime.of(cluster);
    long start = System.nanoTime();
    Callable<Long> reader =
        () -> {
          long count = 0;
          for (long at = start; at - start < each.toNanos(); count++) {
            at = System.nanoTime();
            bytes.add(read.getAsLong());
            latencies.record(at, System.nanoTime());
          }
          return count;
        };
    long reads = 0;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var ended : threads.invokeAll(Collections.nCopies(readers, reader))) {
        reads += ended.get();
      }
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    CpuTime spent = CpuTime.of(cluster).minus(before);
    return new Row(
        reading,
        readers,
        latencies.percentileMs(50),
        latencies.percentileMs(99),
        Math.round(reads / seconds),
        Math.round(bytes.sum() / seconds / 1e6),
        spent.clientMicrosFor(reads),
        spent.nodesMicrosFor(reads));
  }

  private FileReader writeFile(int number) {
    var path = new StoragePath("reads/" + number);
    try (FileWriter writer = storage.createFile(path)) {
      writer.write(ByteBuffer.allocate(FILE_BYTES));
      return storage.openFile(path, writer.commit());
    }
  }

  private FencedLog writeLog() {
    var entry = new byte[ENTRY_BYTES];
    try (LogWriter writer = storage.createLog(LOG)) {
      IntStream.range(1, ENTRIES).forEach(_ -> writer.append(entry));
      writer.append(entry).join();
    }
    return storage.fenceLog(LOG);
  }

  private static long readRange(FileReader file, int bytes) {
    return file.read(ThreadLocalRandom.current().nextInt(FILE_BYTES - bytes), bytes).remaining();
  }

  private long readSpan(FencedLog.Span span) {
    long entries = 0;
    try (LogReader reader = storage.readSpan(LOG, span)) {
      while (reader.next(Duration.ZERO) instanceof LogReader.Entries found) {
        entries += found.entries().size();
      }
    }
    return entries * ENTRY_BYTES;
  }

  private static FencedLog.Span endOf(FencedLog.Span span) {
    return span.part(span.end() - 1, span.end());
  }

  private static <T> T anyOf(List<T> choices) {
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }
}
