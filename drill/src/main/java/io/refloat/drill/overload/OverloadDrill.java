package io.refloat.drill.overload;

import static io.refloat.drill.stage.Units.millis;
import static io.refloat.drill.stage.Units.ratio;
import static io.refloat.drill.stage.Units.seconds;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.capacity.Capacity;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Shape;
import io.refloat.drill.stage.Stage;
import io.refloat.environment.Environment;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.ServerStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Finds a cluster's capacity, and then offers one table three times that, in an open loop that
 * heeds no refusal. A quiet table, on the same servers, has light traffic from a client of its own
 * throughout. Every answer of both is checked.
 *
 * @param length of the overload
 * @param step how long each rate is tried in the search for the capacity
 * @param timeout of the busy table's client
 * @param capacity in writes a second, if it is known and need not be searched for
 */
public record OverloadDrill(
    Shape shape,
    Duration length,
    Duration step,
    Duration timeout,
    OptionalInt capacity,
    NodeOptions options)
    implements Drill {
  static final int TIMES_CAPACITY = 3;

  private static final int QUIET_WRITES_PER_SECOND = 400;
  private static final int QUIET_WRITES_PER_READ = 3;
  private static final int USUAL_STEPS = 3;
  private static final Duration AFTERWARDS = Duration.ofSeconds(20);
  private static final int NORMAL_SECONDS = 3;

  public OverloadDrill {
    if (length.toSeconds() < 1 || step.toSeconds() < 1) {
      throw new IllegalArgumentException("the overload and a step take at least a second each");
    }
  }

  /** When the phases were, on the busy load's clock, and what to add for the quiet one's. */
  private record Phases(int capacity, Window usual, Window overloaded, long toQuietNanos) {
    Window quiet(Window window) {
      return new Window(window.from() + toQuietNanos, window.to() + toQuietNanos);
    }
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    LocalCluster cluster =
        run.startCluster(run.shapeOr(shape::cluster), options.after(Tuning.DEFAULTS));
    LoadPlan quietPlan =
        LoadPlan.of(~run.seed(), shape.servers() * 4, QUIET_WRITES_PER_SECOND)
            .withWritesPerRead(QUIET_WRITES_PER_READ);
    Path history = Files.createTempFile(cluster.folder(), "history", ".bin");
    var busyOptions = ClientOptions.DEFAULT.withTimeout(timeout);
    try (var quiet = new Stage(run, cluster, quietPlan);
        var client = RefloatClient.connect(cluster.layout().coordinators(), busyOptions)) {
      LoadPlan plan = shape.load(run.seed()).withNewTableName().withHistoryFile(history);
      Load.createTable(quiet.admin(), plan);
      try (Load busy = Load.join(Environment.system(), List.of(client), plan, quiet.team())) {
        return perform(run, quiet, busy, plan);
      }
    } finally {
      Files.deleteIfExists(history);
    }
  }

  private Findings perform(DrillRun run, Stage quiet, Load busy, LoadPlan plan) throws Exception {
    List<ServerStatus> servers = quiet.liveServers();
    ProcessorSplit split = ProcessorSplit.between(quiet.cluster());
    Phases phases;
    long hinted;
    try {
      quiet.load().startTraffic();
      run.step("warming up");
      busy.offer(plan.writesPerSecond(), step.multipliedBy(2));
      int rate =
          capacity.isPresent()
              ? capacity.getAsInt()
              : findCapacity(run, busy, 4 * plan.writesPerSecond());
      hinted = -busy.refusedWithHint();
      phases = overload(run, busy, quiet.load(), rate);
      hinted += busy.refusedWithHint();
      quiet.load().stop();
    } finally {
      split.end();
    }
    long evicted = quiet.countGone(servers);
    LoadReport ofBusy = run.verify(busy);
    LoadReport ofQuiet = quiet.verify();
    var flooded = new Timeline(ofBusy, phases.usual(), phases.overloaded(), AFTERWARDS);
    var other =
        new Timeline(
            ofQuiet, phases.quiet(phases.usual()), phases.quiet(phases.overloaded()), AFTERWARDS);
    double perWrite = 1 + 1.0 / plan.writesPerRead();
    long couldDo = Math.round(phases.capacity() * perWrite * seconds(length));
    Duration usualP99 = other.usual.percentile(99);
    Duration overloadedP99 = other.overloaded.percentile(99);
    var figures =
        new OverloadFigures(
            ratio(flooded.sentWhileOverloaded(), couldDo),
            ratio(flooded.answeredWhileOverloaded.count(), couldDo),
            ratio(overloadedP99.toNanos(), usualP99.toNanos()),
            normalAgain(flooded, other),
            evicted,
            flooded.overloaded.failed() == 0 ? 1 : ratio(hinted, flooded.overloaded.failed()),
            other.overloaded.failed(),
            flooded.answeredByTenth().mapToObj(it -> ratio(10 * it, couldDo)).toList(),
            phases.capacity(),
            millis(usualP99),
            millis(overloadedP99),
            millis(flooded.answeredWhileOverloaded.percentile(99)),
            seconds(timeout),
            split.ofCluster(),
            options.lines());
    figures.misses().forEach(run.violations()::add);
    return new Findings(ofBusy.acknowledgedWrites() + ofQuiet.acknowledgedWrites(), figures);
  }

  private int findCapacity(DrillRun run, Load busy, int first) throws InterruptedException {
    int found =
        Capacity.search(
            first,
            rate -> {
              Latencies requests = busy.offer(rate, step);
              boolean held = Capacity.isHeld(requests);
              run.step(
                  "%,d writes a second: %s, p99 %.0f ms"
                      .formatted(
                          rate, held ? "held" : "not held", millis(requests.percentile(99))));
              return held;
            });
    run.step("the capacity is %,d writes a second".formatted(found));
    return found;
  }

  /** Each phase begins as the last ends, whatever that has left unanswered. */
  private Phases overload(DrillRun run, Load busy, Load quiet, int rate)
      throws InterruptedException {
    busy.offer(rate / 2, step);
    Window usual = phase(run, busy, rate / 2, step.multipliedBy(USUAL_STEPS), "half of it");
    Window overloaded = phase(run, busy, TIMES_CAPACITY * rate, length, "three times as much");
    phase(run, busy, rate / 2, AFTERWARDS, "half of it again");
    busy.stop();
    return new Phases(rate, usual, overloaded, quiet.now() - busy.now());
  }

  private static Window phase(DrillRun run, Load busy, int rate, Duration time, String howMuch)
      throws InterruptedException {
    run.step("offering " + howMuch);
    long from = busy.now();
    busy.startOffer(rate, time);
    Environment.system().sleep(time.minusNanos(busy.now() - from));
    return new Window(from, from + time.toNanos());
  }

  /** All of the time afterwards, if it never was. */
  private static double normalAgain(Timeline one, Timeline other) {
    int last = (int) AFTERWARDS.toSeconds() - NORMAL_SECONDS;
    return IntStream.rangeClosed(0, last)
        .filter(
            from ->
                IntStream.range(from, from + NORMAL_SECONDS)
                    .allMatch(second -> one.isNormalIn(second) && other.isNormalIn(second)))
        .findFirst()
        .orElse((int) AFTERWARDS.toSeconds());
  }
}
