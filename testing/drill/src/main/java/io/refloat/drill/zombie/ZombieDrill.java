package io.refloat.drill.zombie;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.load.StraightTraffic;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.control.InspectReply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.FutureTask;

/**
 * Pauses a server in the middle of a flush, while a client goes on sending straight to it, and
 * wakes it once its log has been fenced. The history shows whether it acknowledged a write or
 * answered a stale read. Whether it harmed a file shows when every server has been restarted, and
 * the table is read from shared storage alone.
 */
public final class ZombieDrill implements Drill {
  /** Large enough for its flush to be caught under way. */
  private static final int FLUSH_MB = 24;

  private static final int BIG_ROW_BYTES = 1_000;
  private static final Duration CALM = Duration.ofSeconds(3);

  private final Shape shape;
  private final Duration pause;

  /**
   * What the zombie went through.
   *
   * @param requestsToZombie sent straight to it from the pause on
   * @param repliesFromZombie how many it answered after waking, if only to refuse
   */
  public record Figures(double pausedS, long requestsToZombie, long repliesFromZombie) {}

  /** The pause lasts at least {@code pause}, and in any case until the log has been fenced. */
  public ZombieDrill(Shape shape, Duration pause) {
    this.shape = shape;
    this.pause = pause;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    Tuning tuning =
        Tuning.DEFAULTS.withArguments(
            node -> node.role() == Role.SERVER, "--flush-shard-mb=" + FLUSH_MB);
    LocalCluster cluster = run.startCluster(run.shapeOr(shape::cluster), tuning);
    LoadPlan plan = shape.load(run.seed()).withWritesPerRead(3);
    try (var stage = new Stage(run, cluster, plan)) {
      Node zombie = stage.servers().get(new Random(run.seed()).nextInt(stage.servers().size()));
      stage.load().startTraffic();
      StraightTraffic straight = stage.load().sendStraightTo(zombie.name(), stage.network());
      run.pass(CALM, "live traffic");

      Figures figures = haunt(run, stage, zombie, straight);
      if (figures.repliesFromZombie() == 0) {
        run.violations().add("the woken server answered nothing, so it was not put to the test");
      }
      stage.load().scanAll();
      run.step("restarting every server, so that all is read from shared storage");
      cluster.restart(stage.servers());
      LoadReport report = stage.verify();
      return new Findings(report.acknowledgedWrites(), figures);
    }
  }

  private Figures haunt(DrillRun run, Stage stage, Node zombie, StraightTraffic straight)
      throws Exception {
    run.step("filling a shard of " + zombie + " until it flushes");
    List<List<RowRange>> oneShard = List.of(List.of(stage.shardsOf(zombie).getLast()));
    long rows = 2L * (FLUSH_MB << 20) / BIG_ROW_BYTES;
    var fill = new FutureTask<>(() -> stage.load().fill(oneShard, rows, BIG_ROW_BYTES));
    Thread.ofVirtual().start(fill);
    long incarnation = pauseInAFlush(stage, zombie);
    long pausedNanos = System.nanoTime();
    long sentBefore = straight.sent();

    run.pass(pause, zombie + " is paused in the middle of a flush");
    Stage.await("its log is fenced", () -> isFenced(stage, incarnation));
    long repliesBefore = straight.replies();
    stage.cluster().resume(List.of(zombie));
    Duration paused = Duration.ofNanos(System.nanoTime() - pausedNanos);

    run.step(zombie + " has woken");
    Stage.await("it has joined again", () -> stage.inspect(zombie).getIncarnation() > incarnation);
    run.pass(CALM, zombie + " has joined again");
    fill.get();
    return new Figures(
        seconds(paused), straight.sent() - sentBefore, straight.replies() - repliesBefore);
  }

  /** Returns the incarnation that was paused. */
  private static long pauseInAFlush(Stage stage, Node server) throws InterruptedException {
    InspectReply flushing =
        Stage.awaitValue(
            server + " flushes",
            () -> Optional.of(stage.inspect(server)).filter(it -> it.getFlushesRunning() > 0));
    stage.cluster().pause(List.of(server));
    return flushing.getIncarnation();
  }

  private static boolean isFenced(Stage stage, long incarnation) {
    return stage.admin().status().getRecoveriesList().stream()
        .anyMatch(it -> it.getIncarnation() == incarnation && it.getFencedMicros() > 0);
  }
}
