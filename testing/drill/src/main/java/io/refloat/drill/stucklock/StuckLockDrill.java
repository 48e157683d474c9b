package io.refloat.drill.stucklock;

import static io.refloat.drill.stage.Units.seconds;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Workers;
import io.refloat.drill.load.Canaries;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.environment.Environment;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.Recovery;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A hold takes the exclusive lock of a table that is under load, and never lets go by itself.
 * Operations pile up behind it. Other tables must not notice, a dead server's shards must come
 * back, and once the hold is cancelled or past its deadline every queued operation must end.
 */
public final class StuckLockDrill implements Drill {
  private static final int LIVES_OF_OTHER_TABLES = 15;
  private static final int LIVES_IN_A_FLOOD = 5;
  private static final Duration LONGEST_DRAIN = Duration.ofMinutes(10);

  private final Shape shape;
  private final int count;
  private final int floodedTables;
  private final Optional<Duration> deadline;

  /**
   * What the stuck procedure did to the others.
   *
   * @param otherTablesInDrainP99S of operations that came just as the queued ones began to run
   * @param drainS from the end of the hold until every queued operation had ended
   * @param completed of those that were queued; the rest were rolled back
   */
  public record Figures(
      long queued,
      long otherTablesOperations,
      double otherTablesP99S,
      double otherTablesInDrainP99S,
      @Nullable Flood flood,
      double blackoutFromDetectionS,
      double drainS,
      int completed) {}

  /** As many operations again, over many tables that are free, while the one is still held. */
  public record Flood(int tables, double otherTablesP99S, double drainS, int completed) {}

  /** The hold ends at {@code deadline} if there is one, and is otherwise cancelled. */
  public StuckLockDrill(Shape shape, int count, int floodedTables, Optional<Duration> deadline) {
    this.shape = shape;
    this.count = count;
    this.floodedTables = floodedTables;
    this.deadline = deadline;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    LocalCluster cluster = run.startCluster(run.shapeOr(shape::cluster), Tuning.DEFAULTS);
    var random = new SplittableRandom(run.seed());
    try (var stage = new Stage(run, cluster, shape.load(run.seed()))) {
      Admin admin = stage.admin();
      List<String> servers = stage.servers().stream().map(Node::name).toList();
      stage.load().startTraffic();
      long hold = hold(admin, stage.table());

      run.step("queueing %,d operations behind the hold".formatted(count));
      var queued = new Queued(admin, stage.table());
      queued.submit(count, servers, random);
      run.step("running operations on other tables");
      var others = new OtherTables(admin, servers);
      others.run(stage.table(), LIVES_OF_OTHER_TABLES);
      Flood flood = floodedTables <= 0 ? null : flood(run, admin, servers, random);
      Duration blackout = killOne(run, stage, stage.servers().get(random.nextInt(servers.size())));
      long waiting = queued.stillQueued();
      if (waiting != count) {
        run.violations().add((count - waiting) + " operations did not wait for the table's lock");
      }

      release(run, admin, hold);
      long released = System.nanoTime();
      var inDrain = new OtherTables(admin, servers);
      inDrain.run(stage.table(), 1);
      Duration drain = awaitDrain(run, admin, released, 0);
      int completed = queued.checkEnded(run.violations());
      LoadReport report = stage.verify();
      return new Findings(
          report.acknowledgedWrites(),
          new Figures(
              waiting,
              others.count(),
              seconds(others.p99()),
              seconds(inDrain.p99()),
              flood,
              seconds(blackout),
              seconds(drain),
              completed));
    }
  }

  /** Each table is held until all have their share, so that the whole flood comes at once. */
  private Flood flood(DrillRun run, Admin admin, List<String> servers, RandomGenerator random)
      throws InterruptedException {
    run.step("flooding %,d further tables".formatted(floodedTables));
    var holds = new ArrayList<Long>();
    var floods = new ArrayList<Queued>();
    for (int i = 0; i < floodedTables; i++) {
      String table = "flooded-" + run.seed() + "-" + i;
      admin.run(
          OperationRequest.createTable(
              table, List.of(Family.named("f")), OperationRequest.evenHexSplits(4)));
      holds.add(admin.submit(OperationRequest.holdTable(table).withDeadline(Duration.ofHours(1))));
      floods.add(new Queued(admin, table));
      floods.getLast().submit(Math.ceilDiv(count, floodedTables), servers, random);
    }
    long released = System.nanoTime();
    Workers.run(
        Environment.system(),
        "release",
        holds.size(),
        holds.size(),
        i -> admin.cancel(holds.get(i)));
    var others = new OtherTables(admin, servers);
    others.run("flooded-" + run.seed(), LIVES_IN_A_FLOOD);
    run.step("amid the flood, others took %.2f s at p99".formatted(seconds(others.p99())));
    Duration drain = awaitDrain(run, admin, released, count + 1);
    int completed = floods.stream().mapToInt(it -> it.checkEnded(run.violations())).sum();
    return new Flood(floodedTables, seconds(others.p99()), seconds(drain), completed);
  }

  private long hold(Admin admin, String table) throws InterruptedException {
    long id =
        admin.submit(
            OperationRequest.holdTable(table).withDeadline(deadline.orElse(Duration.ofHours(1))));
    Stage.await("it has the lock", () -> admin.operation(id).getState() != Operation.State.QUEUED);
    return id;
  }

  /** Returns the blackout from detection. The server is started again afterwards. */
  private static Duration killOne(DrillRun run, Stage stage, Node server) throws Exception {
    run.step("killing " + server);
    Canaries canaries = stage.load().plantCanaries(stage.shardsOf(server));
    long incarnation = stage.inspect(server).getIncarnation();
    stage.cluster().kill(List.of(server));
    canaries.awaitBack();
    long backMicros = Environment.system().wallMicros();
    Recovery recovery =
        stage.admin().status().getRecoveriesList().stream()
            .filter(it -> it.getIncarnation() == incarnation)
            .findAny()
            .orElseThrow();
    stage.cluster().up(run::progress);
    return Duration.of(backMicros - recovery.getDetectedMicros(), ChronoUnit.MICROS);
  }

  private void release(DrillRun run, Admin admin, long hold) {
    run.step(deadline.isPresent() ? "waiting for the hold's deadline" : "cancelling the hold");
    if (deadline.isEmpty()) {
      admin.cancel(hold);
    }
    admin.await(hold);
  }

  private static Duration awaitDrain(DrillRun run, Admin admin, long start, int staying)
      throws InterruptedException {
    while (Environment.system().since(start).compareTo(LONGEST_DRAIN) < 0) {
      var status = admin.status();
      int left = status.getQueuedOperations() + status.getRunningOperations() - staying;
      if (left <= 0) {
        break;
      }
      run.progress("%,d operations are left".formatted(left));
      Thread.sleep(50);
    }
    return Environment.system().since(start);
  }
}
