package io.refloat.drill.pauses;

import com.google.common.util.concurrent.Uninterruptibles;
import io.refloat.client.ShardInfo;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Under the shape's live traffic, moves, splits and merges random shards one at a time, each just
 * after it was given unflushed data, and measures from the client how long its keys were paused.
 * Then checks every write. No operation is left out as a warm-up.
 */
public final class PausesDrill implements Drill {
  /** Few enough that their data together brings on no flush. */
  private static final int ROUND = 20;

  /** Each round takes three of the load's fills. */
  private static final int MOST_OF_A_KIND = 1_000;

  private static final Duration IDLE = Duration.ofMillis(100);

  private final Plan plan;

  /**
   * What the drill does.
   *
   * @param each how many operations there are of each kind
   * @param unflushedKb the keys and values that the shards of an operation are given beforehand
   */
  public record Plan(Shape shape, int each, int unflushedKb, Duration warmUp, NodeOptions options) {
    public Plan {
      if (each < 1 || each > MOST_OF_A_KIND || unflushedKb < 1) {
        throw new IllegalArgumentException(
            "it takes from 1 to " + MOST_OF_A_KIND + " of each operation, and at least 1 KB");
      }
    }
  }

  /**
   * The pauses, by kind.
   *
   * @param idle the same measurement over 100 ms with no operation, which is its floor
   */
  public record Figures(
      WaitTimes.Summary move,
      WaitTimes.Summary split,
      WaitTimes.Summary merge,
      WaitTimes.Summary idle,
      int unflushedKb,
      int liveWritesPerS,
      List<String> options) {}

  private enum Kind {
    MOVE,
    SPLIT,
    MERGE
  }

  public PausesDrill(Plan plan) {
    this.plan = plan;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    LocalCluster cluster =
        run.startCluster(run.shapeOr(plan.shape()::cluster), plan.options().after(Tuning.DEFAULTS));
    LoadPlan load = plan.shape().load(run.seed());
    try (var stage = new Stage(run, cluster, load)) {
      stage.load().startTraffic();
      run.pass(plan.warmUp(), "warming up on live traffic");
      var rounds = new Rounds(run, stage, load.rowBytes());
      for (int done = 0; done < plan.each(); done += ROUND) {
        run.step("%d of %d operations of each kind are done".formatted(done, plan.each()));
        rounds.runOne(Math.min(ROUND, plan.each() - done));
      }
      return new Findings(
          stage.verify().acknowledgedWrites(),
          new Figures(
              rounds.pausesOf(Kind.MOVE).summary(),
              rounds.pausesOf(Kind.SPLIT).summary(),
              rounds.pausesOf(Kind.MERGE).summary(),
              rounds.idle.summary(),
              plan.unflushedKb(),
              load.writesPerSecond(),
              plan.options().lines()));
    }
  }

  private final class Rounds {
    private final WaitTimes idle = new WaitTimes();
    private final Map<Kind, WaitTimes> pauses = new EnumMap<>(Kind.class);
    private final DrillRun run;
    private final Stage stage;
    private final int rowBytes;
    private final SplittableRandom random;

    Rounds(DrillRun run, Stage stage, int rowBytes) {
      this.run = run;
      this.stage = stage;
      this.rowBytes = rowBytes;
      this.random = new SplittableRandom(~run.seed());
    }

    WaitTimes pausesOf(Kind kind) {
      return pauses.computeIfAbsent(kind, _ -> new WaitTimes());
    }

    void runOne(int count) throws InterruptedException {
      for (Kind kind : Kind.values()) {
        time(kind, choose(kind, count));
      }
      for (Change unsent : choose(Kind.SPLIT, count)) {
        idle.record(
            stage
                .load()
                .pauseOf(unsent.halves(), () -> Uninterruptibles.sleepUninterruptibly(IDLE)));
      }
    }

    private void time(Kind kind, List<Change> changes) throws InterruptedException {
      long rows = Math.ceilDiv((long) plan.unflushedKb() << 10, rowBytes);
      stage.load().fill(changes.stream().map(Change::halves).toList(), rows, rowBytes);
      for (Change change : changes) {
        pausesOf(kind)
            .record(
                stage.load().pauseOf(change.halves(), () -> stage.admin().run(change.request())));
      }
      List<ShardInfo> after = stage.load().shards();
      for (Change change : changes) {
        if (after.stream().noneMatch(change.outcome())) {
          run.violations().add("a completed " + kind + " left no trace on " + change.halves());
        }
      }
    }

    /** From separate pairs of neighbours, so that no two changes touch the same shard. */
    private List<Change> choose(Kind kind, int count) {
      List<ShardInfo> shards = stage.load().shards();
      var pairs = new ArrayList<>(IntStream.range(0, shards.size() / 2).boxed().toList());
      Collections.shuffle(pairs, random);
      return pairs.subList(0, count).stream()
          .map(pair -> changeOf(kind, shards.get(2 * pair), shards.get(2 * pair + 1)))
          .toList();
    }

    private Change changeOf(Kind kind, ShardInfo shard, ShardInfo next) {
      RowRange rows = Load.rowsOf(shard);
      return switch (kind) {
        case MOVE -> Change.move(stage.table(), rows, serverOtherThanThatOf(shard));
        case SPLIT -> Change.split(stage.table(), rows);
        case MERGE -> Change.merge(stage.table(), rows, Load.rowsOf(next));
      };
    }

    private String serverOtherThanThatOf(ShardInfo shard) {
      List<String> others =
          stage.servers().stream()
              .map(Node::name)
              .filter(name -> shard.server() == null || !shard.server().getName().equals(name))
              .toList();
      return others.get(random.nextInt(others.size()));
    }
  }
}
