package io.refloat.drill.bench;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.stage.CpuTime;
import io.refloat.drill.stage.StorageClients;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Append latency and throughput of the file service, beside those of the disk under it. On one
 * machine all three copies go to that one disk, so it is also measured with three times the
 * writers. Then a {@link ReadBench}.
 *
 * @param each how long each measurement lasts, unless it has written its share of bytes before
 */
public record StorageBench(Duration each) implements Drill {
  private static final int COPIES = 3;
  private static final long MOST_BYTES_A_COPY = 512 << 20;

  private static final List<AppendPattern> PATTERNS =
      List.of(
          new AppendPattern(1, 200, 1),
          new AppendPattern(16, 200, 1),
          new AppendPattern(1, 200, 1_000),
          new AppendPattern(1, 64 << 10, 64),
          new AppendPattern(8, 64 << 10, 16));

  public StorageBench {
    if (!each.isPositive()) {
      throw new IllegalArgumentException("a measurement must last for some time");
    }
  }

  @Override
  public Findings run(DrillRun run) throws IOException, InterruptedException, ExecutionException {
    LocalCluster cluster = run.startCluster(ClusterShape.storageOnly(3, 3), Tuning.DEFAULTS);
    Path folder = cluster.folder();
    var random = new SplittableRandom(run.seed());
    var rows = new ArrayList<Row>();
    long acknowledged = 0;
    try (SharedStorage storage = StorageClients.connect(cluster.layout())) {
      for (AppendPattern pattern : PATTERNS) {
        var entry = new byte[pattern.entryBytes()];
        random.nextBytes(entry);
        Callable<Sink> bare = () -> new Sink.BareFile(folder, entry, pattern.batch());
        Callable<Sink> log = () -> new Sink.Log(storage, entry, pattern.batch());
        run.step("measuring " + pattern);
        measure(cluster, "warm-up", pattern, 1, log);
        rows.add(measure(cluster, "bare disk", pattern, 1, bare));
        rows.add(measure(cluster, "bare disk, three files", pattern, COPIES, bare));
        rows.add(measure(cluster, "file service", pattern, 1, log));
        acknowledged += rows.getLast().appends();
      }
      run.step("measuring reads");
      List<ReadBench.Row> reads = new ReadBench(cluster, storage, each).run();
      return new Findings(
          acknowledged, new Figures(Files.getFileStore(folder).type(), rows, reads));
    }
  }

  /** With several {@code copies} of each writer, an entry counts once for all of them. */
  private Row measure(
      LocalCluster cluster,
      String subject,
      AppendPattern pattern,
      int copies,
      Callable<Sink> opener)
      throws InterruptedException, ExecutionException, IOException {
    var latencies = new WaitTimes();
    var sinks = new ArrayList<Sink>();
    long appends = 0;
    double seconds;
    CpuTime spent;
    try (var threads = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
      while (sinks.size() < pattern.writers() * copies) {
        sinks.add(threads.submit(opener).get());
      }
      CpuTime before = CpuTime.of(cluster);
      long start = System.nanoTime();
      var writers = new ArrayList<Future<Long>>();
      sinks.forEach(
          sink -> writers.add(threads.submit(() -> write(sink, pattern, start, latencies))));
      for (Future<Long> writer : writers) {
        appends += writer.get();
      }
      seconds = (System.nanoTime() - start) / 1e9;
      spent = CpuTime.of(cluster).minus(before);
    } finally {
      for (Sink sink : sinks) {
        sink.close();
      }
    }
    return Row.of(subject, pattern, latencies, appends / copies, seconds, spent);
  }

  /** Returns how many entries it appended. */
  private long write(Sink sink, AppendPattern pattern, long startNanos, WaitTimes latencies)
      throws IOException {
    long most = MOST_BYTES_A_COPY / pattern.writers() / pattern.entryBytes();
    long appended = 0;
    while (appended < most && System.nanoTime() - startNanos < each.toNanos()) {
      long sent = System.nanoTime();
      sink.appendBatch();
      latencies.record(sent, System.nanoTime());
      appended += pattern.batch();
    }
    return appended;
  }

  private record Figures(String fileSystem, List<Row> measurements, List<ReadBench.Row> reads) {}

  /** Latency and processor time are those of a whole batch. */
  private record Row(
      int writers,
      int entryBytes,
      int batch,
      String subject,
      double p50Ms,
      double p99Ms,
      long appends,
      long appendsPerS,
      double mbPerS,
      long clientCpuUs,
      long nodesCpuUs) {
    static Row of(
        String subject,
        AppendPattern pattern,
        WaitTimes latencies,
        long appends,
        double seconds,
        CpuTime spent) {
      return new Row(
          pattern.writers(),
          pattern.entryBytes(),
          pattern.batch(),
          subject,
          latencies.percentileMs(50),
          latencies.percentileMs(99),
          appends,
          Math.round(appends / seconds),
          Math.round(appends * pattern.entryBytes() / seconds / 1e4) / 100.0,
          spent.clientMicrosFor(appends / pattern.batch()),
          spent.nodesMicrosFor(appends / pattern.batch()));
    }
  }
}
