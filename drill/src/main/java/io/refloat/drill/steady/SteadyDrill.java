package io.refloat.drill.steady;

import static io.refloat.drill.stage.Units.millis;
import static io.refloat.drill.stage.Units.perSecond;
import static io.refloat.drill.stage.Units.ratio;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.load.Writers;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.OsProcess;
import io.refloat.localcluster.Tuning;
import java.time.Duration;
import java.util.List;

/**
 * With no fault and the shipped settings, measures three things in turn, each after a warm-up:
 * batched writes as fast as they go, single writes as fast as they go, and the latency of the
 * shape's open-loop traffic on the table that those have filled. Then checks every write.
 */
public final class SteadyDrill implements Drill {
  private static final Writers SINGLE = new Writers(64, 1);

  private final Shape shape;
  private final Duration length;

  /**
   * The cost of writes is that of the batched ones, to every process of the cluster together.
   *
   * @param writesPerS from 32 threads, 1,000 rows at a time
   * @param singleWritesPerS from 64 threads, one row at a time
   * @param diskBytesPerClientByte all copies of the log, and the flushes and compactions so far
   */
  public record Figures(
      long writesPerS,
      long writesPerCpuS,
      double diskBytesPerClientByte,
      long singleWritesPerS,
      int openLoopWritesPerS,
      double writeP99Ms,
      double readP99Ms) {}

  /** Each measurement takes about {@code length}, and its warm-up about as long again. */
  public SteadyDrill(Shape shape, Duration length) {
    this.shape = shape;
    this.length = length;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    LocalCluster cluster = run.startCluster(run.shapeOr(shape::cluster), Tuning.DEFAULTS);
    LoadPlan plan = shape.load(run.seed());
    try (var stage = new Stage(run, cluster, plan)) {
      run.step("batched writes");
      Totals batched = writeFlatOut(stage, Writers.BATCHED, plan.rowBytes());
      run.step("single writes");
      Totals single = writeFlatOut(stage, SINGLE, plan.rowBytes());

      stage.load().startTraffic();
      run.pass(length, "warming up on open-loop traffic");
      long from = stage.load().now();
      run.pass(length, "open-loop traffic");
      var window = new Window(from, stage.load().now());

      LoadReport report = stage.verify();
      var writes = report.latencies(call -> window.overlaps(call) && call.kind().writes());
      var reads = report.latencies(call -> window.overlaps(call) && call.kind() == Call.Kind.GET);
      return new Findings(
          report.acknowledgedWrites(),
          new Figures(
              perSecond(batched.writes(), batched.time()),
              perSecond(batched.writes(), batched.cpu()),
              ratio(batched.diskBytes(), batched.clientBytes()),
              perSecond(single.writes(), single.time()),
              plan.writesPerSecond(),
              millis(writes.percentile(99)),
              millis(reads.percentile(99))));
    }
  }

  /** Warms up on ever larger fills, and sizes the measured one by the rate of the last. */
  private Totals writeFlatOut(Stage stage, Writers writers, int rowBytes)
      throws InterruptedException {
    List<List<RowRange>> table = List.of(stage.load().shards().stream().map(Load::rowsOf).toList());
    long rows = 2L * writers.threads() * writers.batchRows();
    Totals fill;
    boolean warm = false;
    while (true) {
      Totals before = Totals.of(stage);
      stage.load().fill(table, rows, rowBytes, writers);
      fill = Totals.of(stage).minus(before);
      if (warm) {
        return fill;
      }
      warm = fill.time().compareTo(length.dividedBy(3)) >= 0;
      rows = warm ? perSecond(rows, fill.time()) * length.toMillis() / 1_000 + 1 : 2 * rows;
    }
  }

  private record Totals(
      Duration time, Duration cpu, long writes, long clientBytes, long diskBytes) {
    static Totals of(Stage stage) {
      LocalCluster cluster = stage.cluster();
      List<OsProcess> processes =
          cluster.layout().nodes().stream().flatMap(it -> cluster.process(it).stream()).toList();
      return new Totals(
          Duration.ofNanos(stage.load().now()),
          processes.stream().map(OsProcess::cpuTime).reduce(Duration.ZERO, Duration::plus),
          stage.load().acknowledgedWrites(),
          stage.load().acknowledgedBytes(),
          processes.stream().mapToLong(OsProcess::diskBytesWritten).sum());
    }

    Totals minus(Totals earlier) {
      return new Totals(
          time.minus(earlier.time),
          cpu.minus(earlier.cpu),
          writes - earlier.writes,
          clientBytes - earlier.clientBytes,
          diskBytes - earlier.diskBytes);
    }
  }
}
