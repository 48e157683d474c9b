package io.refloat.drill.overload;

import static io.refloat.drill.stage.Units.millis;
import static io.refloat.drill.stage.Units.ratio;
import static io.refloat.drill.stage.Units.seconds;

import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.capacity.Capacity;
import io.refloat.drill.history.Brownout;
import io.refloat.drill.history.History;
import io.refloat.drill.history.Latencies;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.ProcessorSplit;
import io.refloat.drill.stage.Shape;
import io.refloat.environment.Environment;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ServerStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds a cluster's capacity, and then offers one table several times that, in an open loop that
 * heeds no refusal. A quiet table, on the same servers, has light traffic from a process of its own
 * throughout. Every answer of both is checked.
 *
 * @param times the capacity that are offered
 * @param clients that share the busy table's load
 * @param length of the overload
 * @param step how long each rate is tried in the search for the capacity
 * @param timeout of the busy table's client
 * @param capacity in writes a second, if it is known and need not be searched for
 */
public record OverloadDrill(
    Shape shape,
    int times,
    int clients,
    Duration length,
    Duration step,
    Duration timeout,
    OptionalInt capacity,
    NodeOptions options)
    implements Drill {
  private static final int USUAL_STEPS = 3;
  private static final Duration AFTERWARDS = Duration.ofSeconds(20);
  private static final int NORMAL_SECONDS = 3;

  public OverloadDrill {
    if (times < 2) {
      throw new IllegalArgumentException("an overload is at least twice the capacity");
    }
    if (length.toSeconds() < 1 || step.toSeconds() < 1) {
      throw new IllegalArgumentException("the overload and a step take at least a second each");
    }
  }

  /** When the phases were, on the clock of the busy table's history, and what was refused early. */
  private record Phases(int capacity, Window usual, Window overloaded, long hinted) {
    Timeline of(History history, long ahead) {
      return new Timeline(history, moved(usual, ahead), moved(overloaded, ahead), AFTERWARDS);
    }

    Brownout brownout(History busy, History quiet, long quietAhead) {
      var watched = new Window(overloaded.from(), overloaded.to() + AFTERWARDS.toNanos());
      return Brownout.of(busy, watched, call -> call.due() > overloaded.to())
          .plus(Brownout.of(quiet, moved(watched, quietAhead), _ -> true));
    }

    private static Window moved(Window window, long nanos) {
      return new Window(window.from() + nanos, window.to() + nanos);
    }
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    LocalCluster cluster =
        run.startCluster(run.shapeOr(shape::cluster), options.after(Tuning.DEFAULTS));
    Path history = run.newHistoryFile(cluster.logs());
    LoadPlan plan =
        shape.load(run.seed()).withClients(clients).withNewTableName().withHistoryFile(history);
    var impatient = ClientOptions.DEFAULT.withTimeout(timeout);
    ProcessorSplit split = ProcessorSplit.between(cluster);
    List<Address> coordinators = cluster.layout().coordinators();
    List<RefloatClient> all =
        Stream.generate(() -> RefloatClient.connect(coordinators, impatient))
            .limit(clients)
            .toList();
    RefloatClient client = all.getFirst();
    try (Load busy = Load.create(Environment.system(), all, plan);
        var quiet = QuietTable.start(cluster, ~run.seed(), shape.servers())) {
      Set<Long> servers = liveServers(client);
      Phases phases = overload(run, busy, plan.writesPerSecond());
      QuietTable.Result ofQuiet = quiet.finish();
      servers.removeAll(liveServers(client));
      split.end();
      ofQuiet.violations().forEach(run.violations()::add);
      LoadReport ofBusy = run.verify(busy);

      long quietAhead = System.nanoTime() - busy.now() - ofQuiet.clockOffset();
      Timeline flooded = phases.of(ofBusy.history(), 0);
      Timeline other = phases.of(ofQuiet.history(), quietAhead);
      Brownout brownout = phases.brownout(ofBusy.history(), ofQuiet.history(), quietAhead);
      var figures =
          figures(plan, phases, flooded, other, brownout, servers.size(), split.ofCluster());
      figures.misses(times).forEach(run.violations()::add);
      return new Findings(ofBusy.acknowledgedWrites() + ofQuiet.writes(), figures);
    } finally {
      all.forEach(RefloatClient::close);
      split.end();
    }
  }

  private static Set<Long> liveServers(RefloatClient client) {
    return client.admin().status().getServersList().stream()
        .filter(server -> server.getState() == ServerStatus.State.LIVE)
        .map(ServerStatus::getIncarnation)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private OverloadFigures figures(
      LoadPlan plan,
      Phases phases,
      Timeline flooded,
      Timeline other,
      Brownout brownout,
      int evicted,
      int processors) {
    double perWrite = 1 + 1.0 / plan.writesPerRead();
    long couldDo = Math.round(phases.capacity() * perWrite * seconds(length));
    long failed = flooded.overloaded.failed();
    Duration usualP99 = other.usual.percentile(99);
    Duration overloadedP99 = other.overloaded.percentile(99);
    return new OverloadFigures(
        ratio(flooded.sentWhileOverloaded(), couldDo),
        ratio(flooded.answeredWhileOverloaded.count(), couldDo),
        ratio(overloadedP99.toNanos(), usualP99.toNanos()),
        normalAgain(flooded, other),
        evicted,
        brownout.seconds(),
        brownout.watchedSeconds(),
        failed == 0 ? 1 : ratio(phases.hinted(), failed),
        other.overloaded.failed(),
        flooded.answeredByTenth().mapToObj(it -> ratio(10 * it, couldDo)).toList(),
        phases.capacity(),
        millis(usualP99),
        millis(overloadedP99),
        millis(flooded.answeredWhileOverloaded.percentile(99)),
        seconds(timeout),
        processors,
        options.lines());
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
  private Phases overload(DrillRun run, Load busy, int light) throws InterruptedException {
    run.step("warming up");
    busy.offer(light, step.multipliedBy(2));
    int rate = capacity.isPresent() ? capacity.getAsInt() : findCapacity(run, busy, 4 * light);
    busy.offer(rate / 2, step);
    Window usual = phase(run, busy, rate / 2, step.multipliedBy(USUAL_STEPS), "half of it");
    long hintedBefore = busy.refusedWithHint();
    Window overloaded = phase(run, busy, times * rate, length, times + " times as much");
    long hinted = busy.refusedWithHint() - hintedBefore;
    phase(run, busy, rate / 2, AFTERWARDS, "half of it again");
    busy.stop();
    return new Phases(rate, usual, overloaded, hinted);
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
