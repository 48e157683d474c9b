package io.refloat.drill.rackloss;

import io.refloat.drill.DrillRun;
import io.refloat.drill.history.Outage;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.Canaries;
import io.refloat.drill.rackloss.Blackout.Orphan;
import io.refloat.drill.rackloss.RackLossDrill.Event;
import io.refloat.drill.rackloss.RackLossPlan.CoordinatorFate;
import io.refloat.drill.rackloss.RackLossPlan.Loss;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Usage;
import io.refloat.environment.Environment;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.OsProcess;
import io.refloat.localcluster.Role;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.control.InspectReply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The fault, and the measuring of its blackout. Every orphan's probe is sent once, as soon as its
 * server can no longer answer, and waits in the ordinary client like any request. Each answer is
 * timed as it arrives, so no figure depends on how often this class looks.
 */
final class Strike {
  private static final Duration SHOW_EVERY = Duration.ofMillis(50);
  private static final int REHEARSALS = 5;

  private final DrillRun run;
  private final Stage stage;
  private final Loss loss;
  private final List<Node> lost;
  private final List<Node> servers;
  private final Consumer<Event> audience;

  Strike(DrillRun run, Stage stage, Loss loss, List<Node> lost, Consumer<Event> audience) {
    this.run = run;
    this.stage = stage;
    this.loss = loss;
    this.lost = lost;
    this.servers = lost.stream().filter(node -> node.role() == Role.SERVER).toList();
    this.audience = audience;
  }

  List<Node> survivors() {
    return stage.cluster().layout().nodes().stream().filter(it -> !lost.contains(it)).toList();
  }

  /**
   * Runs the probe with no fault, and gives how long it took the last time. It reaches only servers
   * that are to be lost, so it warms this process and nothing that the recovery uses.
   */
  Duration rehearse() {
    // A harmless signal, since the first that a JVM sends has to link native code.
    stage.cluster().resume(lost);
    Duration took = Duration.ZERO;
    for (int round = 0; round < REHEARSALS; round++) {
      var probe = new Probe();
      long from = stage.load().now();
      long to = probe.send().stream().mapToLong(it -> it.join().backNanos()).max().orElse(from);
      took = Duration.ofNanos(to - from);
    }
    return took;
  }

  Blackout carryOut() throws InterruptedException, ExecutionException {
    var probe = new Probe();
    Node coordinator = stage.activeCoordinator();
    List<InspectReply> victims = servers.stream().map(stage::inspect).toList();
    List<Node> counted =
        survivors().stream().filter(it -> !(killsCoordinator() && it.equals(coordinator))).toList();
    run.step("losing " + lost);
    List<InspectReply> heirsBefore = inspectServers(counted);
    Usage before = Usage.of(stage, counted);

    long faultNanos = stage.load().now();
    long faultMicros = Environment.system().wallMicros();
    FutureTask<Boolean> fault = beginFault();
    List<CompletableFuture<Orphan>> probes = probe.send();
    long probedNanos = stage.load().now();
    audience.accept(new Event.RackLost(lost.getFirst().rack(), lost, probes.size()));
    if (killsCoordinator()) {
      killOnceItRecovers(coordinator, victims);
    }
    List<Orphan> orphans = awaitBack(probes, faultNanos);
    Usage spent = Usage.of(stage, counted).minus(before);
    fault.get();
    return new Blackout(
        orphans,
        victims,
        faultNanos,
        faultMicros,
        probedNanos,
        ended(victims),
        spent,
        Blackout.Work.between(heirsBefore, inspectServers(counted)));
  }

  private List<InspectReply> inspectServers(List<Node> nodes) {
    return nodes.stream().filter(node -> node.role() == Role.SERVER).map(stage::inspect).toList();
  }

  private boolean killsCoordinator() {
    return loss.coordinator() == CoordinatorFate.KILLED_IN_MID_RECOVERY;
  }

  /**
   * Returns once no lost server can answer, since a probe that it answered would lie. The task ends
   * when every process is quite still or gone, which can take longer than the recovery.
   */
  private FutureTask<Boolean> beginFault() throws InterruptedException {
    var fault =
        new FutureTask<>(
            () -> {
              switch (loss.fault()) {
                case SILENT -> stage.cluster().pause(lost);
                case KILL -> stage.cluster().kill(lost);
              }
              return true;
            });
    Thread.ofPlatform().name("fault").start(fault);
    switch (loss.fault()) {
      case SILENT ->
          Stage.await("the fault has taken hold", () -> servers.stream().allMatch(this::isPaused));
      case KILL -> servers.forEach(this::makeSureOfKill);
    }
    return fault;
  }

  /** A stop spreads from one thread to the others, and none runs on once the first shows it. */
  private boolean isPaused(Node node) {
    return stage.cluster().process(node).map(OsProcess::isPaused).orElse(true);
  }

  /** A kill reaches every thread before the call that sends it returns. */
  private void makeSureOfKill(Node node) {
    stage
        .cluster()
        .process(node)
        .flatMap(process -> ProcessHandle.of(process.pid()))
        .ifPresent(ProcessHandle::destroyForcibly);
  }

  private void killOnceItRecovers(Node coordinator, List<InspectReply> victims)
      throws InterruptedException {
    int offline =
        Stage.awaitValue(
            "the recovery has begun",
            () ->
                Optional.of(stage.admin().status())
                    .filter(status -> !of(victims, status.getRecoveriesList()).isEmpty())
                    .map(status -> status.getOfflineShards()));
    stage.cluster().kill(List.of(coordinator));
    audience.accept(new Event.CoordinatorKilled(coordinator, offline));
  }

  private List<Orphan> awaitBack(List<CompletableFuture<Orphan>> probes, long faultNanos)
      throws InterruptedException {
    int back;
    do {
      Thread.sleep(SHOW_EVERY);
      back = (int) probes.stream().filter(CompletableFuture::isDone).count();
      Duration sinceFault = Duration.ofNanos(stage.load().now() - faultNanos);
      run.progress("%,d of %,d shards are back".formatted(back, probes.size()));
      audience.accept(new Event.ShardsBack(back, probes.size(), sinceFault));
    } while (back < probes.size());
    return probes.stream().map(CompletableFuture::join).toList();
  }

  private List<Recovery> ended(List<InspectReply> victims) throws InterruptedException {
    return Stage.awaitValue(
        "every recovery has ended",
        () ->
            Optional.of(of(victims, stage.admin().status().getRecoveriesList()))
                .filter(found -> found.size() == victims.size())
                .filter(found -> found.stream().allMatch(it -> it.getOpenedMicros() > 0)));
  }

  private static List<Recovery> of(List<InspectReply> victims, List<Recovery> recoveries) {
    List<Long> incarnations = victims.stream().map(InspectReply::getIncarnation).toList();
    return recoveries.stream().filter(it -> incarnations.contains(it.getIncarnation())).toList();
  }

  /** All that can be made ready for one probe of the lost servers' shards. */
  private final class Probe {
    private final List<RowRange> shards =
        servers.stream().flatMap(server -> stage.shardsOf(server).stream()).toList();
    private final Canaries canaries = stage.load().plantCanaries(shards);
    private final List<Optional<Supplier<CompletableFuture<Duration>>>> reads =
        shards.stream().map(stage.load()::prepareRead).toList();

    List<CompletableFuture<Orphan>> send() {
      List<CompletableFuture<Outage>> outages = canaries.probe();
      return IntStream.range(0, shards.size())
          .mapToObj(index -> outages.get(index).thenCompose(outage -> readFirst(index, outage)))
          .toList();
    }

    private CompletableFuture<Orphan> readFirst(int index, Outage outage) {
      return reads
          .get(index)
          .map(read -> read.get().thenApply(Optional::of))
          .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
          .thenApply(took -> new Orphan(outage.rows(), outage.window().to(), took));
    }
  }
}
