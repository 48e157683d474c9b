package io.refloat.drill.steady;

import static io.refloat.drill.stage.Units.millis;
import static io.refloat.drill.stage.Units.ratio;
import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.load.Shares;
import io.refloat.drill.load.Skew;
import io.refloat.drill.load.Writers;
import io.refloat.drill.stage.CpuPerWrite;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Usage;
import io.refloat.drill.steady.SteadyPlan.Part;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Measures writes with no fault, and then checks every one. At {@code small} the writes that go as
 * fast as they can are those of the measurements of HBase: new rows of one cell, spread by Zipf
 * over 1,200 shards, and of 200 bytes against its 196.
 */
public final class SteadyDrill implements Drill {
  private static final Writers SINGLE = new Writers(64, 1);
  private static final int WEIGHED_ROWS_PER_SHARD = 1_000;
  private static final int WARM_UP_ROUNDS = 5;

  private final SteadyPlan plan;

  public SteadyDrill(SteadyPlan plan) {
    this.plan = plan;
  }

  /** A timed fill, and the rates of the last rounds of its warm-up, which should be level. */
  record FlatOut(Usage usage, List<Long> warmUpRates) {}

  private record OpenLoop(Window window, long writesPerS, Optional<CpuPerWrite> cost) {}

  @Override
  public Findings run(DrillRun run) throws Exception {
    LocalCluster cluster =
        run.startCluster(run.shapeOr(plan.shape()::cluster), plan.options().after(Tuning.DEFAULTS));
    LoadPlan load =
        plan.shape()
            .load(run.seed())
            .withClients(plan.clients())
            .withWritesPerSecond(plan.writesPerSecond());
    try (var stage = new Stage(run, cluster, load)) {
      var rows = new NewRows(stage, load);
      Optional<Footprint> heap = ifPlanned(run, Part.HEAP, rows::weigh);
      Optional<FlatOut> batched = ifPlanned(run, Part.BATCHED, () -> rows.time(Writers.BATCHED));
      Optional<FlatOut> single = ifPlanned(run, Part.SINGLE, () -> rows.time(SINGLE));
      Optional<OpenLoop> traffic = ifPlanned(run, Part.LATENCY, () -> sendTraffic(run, stage));

      LoadReport report = stage.verify();
      Optional<Usage> cost = batched.map(FlatOut::usage);
      return new Findings(
          report.acknowledgedWrites(),
          new SteadyFigures(
              cost.map(Usage::writesPerSecond).orElse(null),
              cost.map(Usage::writesPerCpuSecond).orElse(null),
              cost.map(Usage::diskBytesPerClientByte).orElse(null),
              single.map(it -> it.usage().writesPerSecond()).orElse(null),
              single.map(it -> it.usage().writesPerCpuSecond()).orElse(null),
              traffic.map(_ -> load.writesPerSecond()).orElse(null),
              traffic.map(OpenLoop::writesPerS).orElse(null),
              load.clients(),
              traffic.flatMap(OpenLoop::cost).orElse(null),
              traffic.map(it -> p99(report, it.window(), Call.Kind::writes)).orElse(null),
              traffic.map(it -> p99(report, it.window(), Call.Kind.GET::equals)).orElse(null),
              heap.map(it -> ratio(it.heapBytes(), it.unflushedEdits())).orElse(null),
              heap.map(it -> ratio(it.countedBytes(), it.unflushedEdits())).orElse(null),
              load.rowBytes(),
              new SteadyFigures.WarmUp(
                  seconds(plan.warmUp()),
                  batched.map(FlatOut::warmUpRates).orElse(List.of()),
                  single.map(FlatOut::warmUpRates).orElse(List.of())),
              plan.options().lines()));
    }
  }

  private <T> Optional<T> ifPlanned(DrillRun run, Part part, Callable<T> measure) throws Exception {
    if (!plan.parts().contains(part)) {
      return Optional.empty();
    }
    run.step("measuring: " + part);
    return Optional.of(measure.call());
  }

  private OpenLoop sendTraffic(DrillRun run, Stage stage) throws InterruptedException {
    stage.load().startTraffic();
    run.pass(plan.warmUp(), "warming up on open-loop traffic");
    long from = stage.load().now();
    Usage before = Usage.of(stage);
    Supplier<Optional<CpuPerWrite>> meter = CpuPerWrite.fromNow(stage);
    run.pass(plan.length(), "open-loop traffic");
    return new OpenLoop(
        new Window(from, stage.load().now()),
        Usage.of(stage).minus(before).writesPerSecond(),
        meter.get());
  }

  private static double p99(LoadReport report, Window window, Predicate<Call.Kind> chosen) {
    return millis(
        report.latencies(call -> window.overlaps(call) && chosen.test(call.kind())).percentile(99));
  }

  /** Fills the table again and again, with the same shards busiest every time. */
  private final class NewRows {
    private final Stage stage;
    private final LoadPlan load;
    private final Shares shares;

    NewRows(Stage stage, LoadPlan load) {
      this.stage = stage;
      this.load = load;
      shares =
          Skew.ZIPF.over(
              stage.load().shards().stream().map(Load::rowsOf).toList(),
              new SplittableRandom(~load.seed()));
    }

    /** The growth over one fill. An earlier one pays for what a server sets up only once. */
    Footprint weigh() throws IOException, InterruptedException {
      long rows = (long) WEIGHED_ROWS_PER_SHARD * load.shards();
      write(rows / 5, Writers.BATCHED);
      Footprint before = Footprint.of(stage);
      write(rows, Writers.BATCHED);
      return Footprint.of(stage).minus(before);
    }

    /** Warms up in rounds, and sizes each fill by the rate of the one before. */
    FlatOut time(Writers writers) throws InterruptedException {
      long end = stage.load().now() + plan.warmUp().toNanos();
      long fewest = 2L * writers.threads() * writers.batchRows();
      var rates = new ArrayList<>(List.of(write(fewest, writers).writesPerSecond()));
      while (stage.load().now() < end) {
        long rows = rowsFor(plan.warmUp().dividedBy(WARM_UP_ROUNDS), rates.getLast());
        rates.add(write(Math.max(rows, fewest), writers).writesPerSecond());
      }
      long rows = Math.max(rowsFor(plan.length(), rates.getLast()), fewest);
      return new FlatOut(
          write(rows, writers),
          rates.subList(Math.max(rates.size() - WARM_UP_ROUNDS, 0), rates.size()));
    }

    private static long rowsFor(Duration time, long perSecond) {
      return perSecond * time.toMillis() / 1_000;
    }

    private Usage write(long rows, Writers writers) throws InterruptedException {
      Usage before = Usage.of(stage);
      stage.load().fill(List.of(shares), rows, load.rowBytes(), writers);
      return Usage.of(stage).minus(before);
    }
  }
}
