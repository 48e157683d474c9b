package io.refloat.drill.splitburst;

import static io.refloat.drill.stage.Units.seconds;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.ShardInfo;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A split of every shard is queued behind a hold, which is then released. The coordinator must pace
 * that work: no write may wait long, and no server may be evicted for it.
 */
public final class SplitBurstDrill implements Drill {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);
  private static final Duration DEADLINE = Duration.ofMinutes(10);
  private static final int SUBMITTED_AT_ONCE = 500;

  /** So that every split has something to flush. */
  private static final int ROWS_PER_SHARD = 10;

  private final Shape shape;
  private final int shards;
  private final Duration warmUp;

  /**
   * What the burst did to the load.
   *
   * @param burstS from the release until every split had ended
   * @param usualLongestWriteS for comparison: in the second half of the warm-up
   */
  public record Figures(
      int splits,
      double burstS,
      double writeP99S,
      double longestWriteS,
      double usualLongestWriteS,
      int mostShardsOffline,
      long evicted) {}

  /** Takes the servers and the rate of writes from {@code shape}. */
  public SplitBurstDrill(Shape shape, int shards, Duration warmUp) {
    this.shape = shape;
    this.shards = shards;
    this.warmUp = warmUp;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    LocalCluster cluster = run.startCluster(run.shapeOr(shape::cluster), Tuning.DEFAULTS);
    LoadPlan plan = LoadPlan.of(run.seed(), shards, shape.load(run.seed()).writesPerSecond());
    try (var stage = new Stage(run, cluster, plan)) {
      Admin admin = stage.admin();
      Load load = stage.load();
      List<ServerStatus> servers = stage.liveServers();
      var each = load.shards().stream().map(shard -> List.of(Load.rowsOf(shard))).toList();
      load.fill(each, ROWS_PER_SHARD, plan.rowBytes());

      run.step("queueing %,d splits behind a hold".formatted(shards));
      long hold = admin.submit(OperationRequest.holdTable(stage.table()).withDeadline(DEADLINE));
      queueSplits(admin, stage.table());
      load.startTraffic();
      Thread.sleep(warmUp);

      run.step("releasing the hold");
      long released = load.now();
      admin.cancel(hold);
      int mostOffline = awaitEnd(run, admin);
      var burst = new Window(released, load.now());

      int splits = load.shards().size() - shards;
      long evicted = stage.countGone(servers);
      LoadReport report = stage.verify();
      Figures figures = figuresOf(report, burst, splits, mostOffline, evicted);
      judge(run, figures);
      return new Findings(report.acknowledgedWrites(), figures);
    }
  }

  private static void queueSplits(Admin admin, String table) {
    for (List<ShardInfo> some : Lists.partition(admin.shards(table), SUBMITTED_AT_ONCE)) {
      some.stream()
          .map(shard -> OperationRequest.splitShard(table, middleOf(shard)).withDeadline(DEADLINE))
          .map(admin::submitAsync)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** The load's keys are hexadecimal numbers, of which the first digits are enough here. */
  private static ByteString middleOf(ShardInfo shard) {
    long start = shard.start().isEmpty() ? 0 : firstDigitsOf(shard.start());
    long end = shard.end().isEmpty() ? 1L << Integer.SIZE : firstDigitsOf(shard.end());
    return ByteString.copyFromUtf8(HexFormat.of().toHexDigits((int) ((start + end) / 2)));
  }

  private static long firstDigitsOf(ByteString key) {
    return HexFormat.fromHexDigitsToLong(key.toStringUtf8(), 0, 2 * Integer.BYTES);
  }

  /** Returns the most shards that were seen offline together. */
  private static int awaitEnd(DrillRun run, Admin admin) throws InterruptedException {
    int mostOffline = 0;
    for (long start = System.nanoTime(); System.nanoTime() - start < DEADLINE.toNanos(); ) {
      var status = admin.status();
      mostOffline = Math.max(mostOffline, status.getOfflineShards());
      int left = status.getQueuedOperations() + status.getRunningOperations();
      if (left == 0) {
        break;
      }
      run.progress("%,d splits are left".formatted(left));
      Thread.sleep(50);
    }
    return mostOffline;
  }

  private Figures figuresOf(
      LoadReport report, Window burst, int splits, int mostOffline, long evicted) {
    long from = burst.from() - warmUp.toNanos() / 2;
    Latencies during = report.latencies(call -> call.kind().writes() && burst.overlaps(call));
    Latencies before =
        report.latencies(
            call -> call.kind().writes() && call.due() >= from && call.returned() < burst.from());
    return new Figures(
        splits,
        seconds(burst.length()),
        seconds(during.percentile(99)),
        seconds(during.longest()),
        seconds(before.longest()),
        mostOffline,
        evicted);
  }

  private void judge(DrillRun run, Figures figures) {
    if (figures.splits() != shards) {
      run.violations().add("only %d of %d splits completed".formatted(figures.splits(), shards));
    }
    if (figures.longestWriteS() > seconds(LONGEST_WAIT)) {
      run.violations().add("a write waited " + figures.longestWriteS() + " s");
    }
    if (figures.evicted() > 0) {
      run.violations().add(figures.evicted() + " healthy servers were evicted");
    }
  }
}
