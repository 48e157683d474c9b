package io.refloat.drill.steady;

import io.refloat.client.Admin;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.drill.Drill;
import io.refloat.drill.Drill.Findings;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Workers;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Units;
import io.refloat.drill.stage.Usage;
import io.refloat.drill.steady.Series.Point;
import io.refloat.environment.Environment;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ShardSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes {@link Series} point by point, as a collector would but as fast as it can, and measures
 * what they cost to store and to read. It then checks every point.
 */
public final class MetricsDrill implements Drill {
  private static final String TABLE = "points";
  private static final String FAMILY = "t";
  private static final int METRICS_PER_SERVER = 5;

  private static final int READS = 41;

  /** Of one point's key, qualifier, timestamp and value. */
  private static final int CLIENT_BYTES = Series.KEY_BYTES + Short.BYTES + 2 * Long.BYTES;

  /**
   * One point in so many is held back, until that many ticks have passed since the last were sent.
   */
  private static final int LATE_ONE_IN = 50;

  private final SteadyPlan plan;

  /** It writes for the plan's length, and takes no notice of its parts and its warm-up. */
  public MetricsDrill(SteadyPlan plan) {
    this.plan = plan;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    LocalCluster cluster =
        run.startCluster(
            run.shapeOr(plan.shape()::cluster), plan.options().after(Tuning.FOR_BENCHMARKS));
    try (var stage = new Stage(run, cluster, plan.shape().load(run.seed()))) {
      MetricsFigures figures = new Trial(run, stage).measure();
      return new Findings(figures.points(), figures);
    }
  }

  private final class Trial {
    private final DrillRun run;
    private final Stage stage;
    private final Admin admin;
    private final Table table;
    private final int metrics;
    private final LongAdder points = new LongAdder();
    private long ticks;

    Trial(DrillRun run, Stage stage) {
      this.run = run;
      this.stage = stage;
      admin = stage.admin();
      metrics = METRICS_PER_SERVER * stage.servers().size();
      admin.run(
          OperationRequest.createTable(
              TABLE,
              List.of(Family.named(FAMILY)),
              IntStream.range(1, metrics).mapToObj(Series::prefixOf).toList()));
      table = stage.idleClient().table(TABLE);
    }

    MetricsFigures measure() throws InterruptedException {
      run.step("writing points");
      List<Node> fileNodes = stage.cluster().layout().withRole(Role.FILE_NODE);
      Usage before = Usage.of(stage);
      Usage ofFileNodesBefore = Usage.of(stage, fileNodes);
      write();
      admin.run(OperationRequest.flushTable(TABLE));
      Usage cost = Usage.of(stage).minus(before);
      Usage ofFileNodes = Usage.of(stage, fileNodes).minus(ofFileNodesBefore);
      double stored = bytesPerPoint();
      run.step("reading them");
      long endOfHour = Math.min(ticks, Series.TICKS_PER_HOUR);
      Cells recent = Cells.NEWEST.since(Series.microsOf(endOfHour - Series.TICKS_PER_HOUR / 12));
      Workers.run(Environment.system(), "check", 2, metrics, this::check);
      double hour = medianMillis(metric -> scan(Scan.prefix(Series.prefixOf(metric, 0))));
      double end =
          medianMillis(metric -> scan(Scan.prefix(Series.prefixOf(metric, 0)).select(recent)));
      double row = medianMillis(metric -> scan(Scan.prefix(Series.prefixOf(metric, 0)).limit(1)));
      Duration all = scan(Scan.all());
      admin.run(OperationRequest.compactTable(TABLE));
      Workers.run(Environment.system(), "check", 2, metrics, this::check);
      long count = points.sum();
      return new MetricsFigures(
          metrics * Series.HOSTS,
          count,
          Units.perSecond(count, cost.time()),
          Units.perSecond(count, cost.cpu()),
          Units.ratio(cost.diskBytes(), count * CLIENT_BYTES),
          Units.ratio(ofFileNodes.diskBytes(), count * CLIENT_BYTES),
          stored,
          bytesPerPoint(),
          hour,
          end,
          row,
          Units.perSecond(count, all),
          plan.options().lines());
    }

    private void write() throws InterruptedException {
      List<Collector> collectors = IntStream.range(0, metrics).mapToObj(Collector::new).toList();
      for (long end = stage.load().now() + plan.length().toNanos();
          stage.load().now() < end;
          ticks += LATE_ONE_IN) {
        Workers.run(
            Environment.system(),
            "collector",
            metrics,
            metrics,
            metric -> collectors.get(metric).send());
      }
    }

    private List<Series> seriesOf(int metric) {
      return IntStream.range(0, Series.HOSTS)
          .mapToObj(host -> new Series(run.seed(), metric * Series.HOSTS + host))
          .toList();
    }

    private void check(int metric) {
      List<Series> hosts = seriesOf(metric);
      for (long hour = 0; hour < ticks; hour += Series.TICKS_PER_HOUR) {
        long count = Math.min(Series.TICKS_PER_HOUR, ticks - hour);
        List<Point> written =
            hosts.stream()
                .flatMap(it -> Stream.generate(it::next).limit(count).flatMap(Optional::stream))
                .toList();
        var found = new ArrayList<Point>();
        for (Row row : table.scan(Scan.prefix(Series.prefixOf(metric, hour)))) {
          row.cells()
              .forEach(
                  it ->
                      found.add(
                          new Point(row.key(), it.qualifier(), it.timestampMicros(), it.value())));
        }

        if (!found.equals(written)) {
          run.violations()
              .add(
                  "the %d points of metric %d from tick %d are not the %d that were written"
                      .formatted(found.size(), metric, hour, written.size()));
        }
      }
    }

    private Duration scan(Scan scan) {
      long start = stage.load().now();
      table.scan(scan).forEach(_ -> {});

      return Duration.ofNanos(stage.load().now() - start);
    }

    private double medianMillis(IntFunction<Duration> readOfMetric) {
      return Units.millis(
          IntStream.range(0, READS)
              .mapToObj(turn -> readOfMetric.apply(turn % metrics))
              .sorted()
              .toList()
              .get(READS / 2));
    }

    private double bytesPerPoint() {
      return Units.ratio(
          admin.shardSizes(TABLE).stream().mapToLong(ShardSize::getStoredBytes).sum(),
          points.sum());
    }

    /** Sends the points of one metric, a batch for each tick. */
    private final class Collector {
      private final List<Series> hosts;
      private final SplittableRandom random;

      Collector(int metric) {
        hosts = seriesOf(metric);
        random = new SplittableRandom(run.seed() + metric);
      }

      void send() {
        var late = new ArrayList<RowChange>();
        for (int tick = 0; tick < LATE_ONE_IN; tick++) {
          var prompt = new ArrayList<RowChange>();
          for (Series host : hosts) {
            List<RowChange> batch = random.nextInt(LATE_ONE_IN) == 0 ? late : prompt;
            host.next()
                .ifPresent(
                    it ->
                        batch.add(
                            RowChange.of(it.row())
                                .put(FAMILY, it.qualifier(), it.micros(), it.value())));
          }
          points.add(table.writeAll(prompt).size());
        }
        points.add(table.writeAll(late).size());
      }
    }
  }
}
