package io.refloat.drill.rackloss;

import io.refloat.drill.DrillRun;
import io.refloat.drill.chaos.Hardware;
import io.refloat.drill.rackloss.Fall.Victim;
import io.refloat.drill.rackloss.RackLossDrill.Event;
import io.refloat.drill.rackloss.RackLossPlan.CoordinatorFate;
import io.refloat.drill.rackloss.RackLossPlan.Fault;
import io.refloat.drill.rackloss.RackLossPlan.Loss;
import io.refloat.drill.stage.CpuPerWrite;
import io.refloat.drill.stage.Leaders;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Usage;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.OsProcess;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.LocateRequest;
import java.io.IOException;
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
 * Takes nodes of a local cluster away, by signals or by dropping their packets. The last rack is
 * the one lost. With the coordinator it is the first, which also holds a member of the catalog. A
 * server that is lost alone is the first of the last rack.
 */
final class LocalSite implements Site {
  private static final Duration AFTER_THE_RETURN = Duration.ofSeconds(3);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(20);

  private final DrillRun run;
  private final Stage stage;
  private final LocalCluster cluster;
  private final Loss loss;
  private final List<Node> lost;
  private final Consumer<Event> audience;
  private final Optional<Hardware> hardware;
  private FutureTask<Boolean> fault = new FutureTask<>(() -> false);
  private CompletableFuture<Long> election = new CompletableFuture<>();
  private Supplier<Optional<Usage>> spentSinceFault = Optional::empty;

  /** Only a cut needs the {@code hardware}. */
  LocalSite(
      DrillRun run,
      Stage stage,
      Loss loss,
      List<Node> lost,
      Optional<Hardware> hardware,
      Consumer<Event> audience) {
    this.run = run;
    this.hardware = hardware;
    this.stage = stage;
    this.loss = loss;
    this.lost = lost;
    this.audience = audience;
    cluster = stage.cluster();
    // A harmless signal, since the first that a JVM sends has to link native code.
    cluster.resume(lost);
  }

  static List<Node> chooseLost(Layout layout, Loss loss) {
    List<Node> rack = Leaders.rackFor(layout, loss.coordinator().lostLeaders());
    return switch (loss.extent()) {
      case RACK -> rack;
      case SERVER -> rack.stream().filter(node -> node.role() == Role.SERVER).limit(1).toList();
    };
  }

  @Override
  public boolean placeLeaders(Duration warmUp) throws IOException, InterruptedException {
    return loss.coordinator() != CoordinatorFate.NOT_KNOWN
        && Leaders.keepInPlace(run, stage, lost, loss.coordinator().lostLeaders(), warmUp);
  }

  @Override
  public Optional<Long> electionNanos() {
    return election.isDone() ? Optional.of(election.join()) : Optional.empty();
  }

  private CompletableFuture<Long> awaitElection() {
    var elected = new CompletableFuture<Long>();
    catalog().forEach(member -> askUntilOneLeads(member, elected));
    return elected;
  }

  /** A member holds the question until it leads, but only for a while. */
  private void askUntilOneLeads(Address member, CompletableFuture<Long> elected) {
    var question =
        LocateRequest.newBuilder().setWaitMillis((int) ASK_TIMEOUT.toMillis() / 2).build();
    stage
        .network()
        .call(member, CatalogAdminGrpc.getLocateMethod(), question, ASK_TIMEOUT)
        .thenAccept(
            reply -> {
              if (reply.getLeading()) {
                elected.complete(stage.load().now());
              } else if (!elected.isDone()) {
                askUntilOneLeads(member, elected);
              }
            });
  }

  @Override
  public Session session() {
    return stage;
  }

  /** Longer than a client waits, so nothing is left behind. */
  @Override
  public Duration patience() {
    return Duration.ofMinutes(3);
  }

  @Override
  public boolean isDoomed(ServerStatus server) {
    return lostNodes().contains(server.getName());
  }

  @Override
  public List<String> lostNodes() {
    return lost.stream().map(Node::name).toList();
  }

  @Override
  public List<Address> catalog() {
    return survivors().stream()
        .map(Node::address)
        .filter(cluster.layout().catalog()::contains)
        .toList();
  }

  private List<Node> survivors() {
    return cluster.layout().nodes().stream().filter(node -> !lost.contains(node)).toList();
  }

  @Override
  public Optional<Usage> usage() {
    return Optional.of(Usage.of(stage));
  }

  @Override
  public Supplier<Optional<CpuPerWrite>> meterWrites() {
    return CpuPerWrite.fromNow(stage);
  }

  @Override
  public List<CompletableFuture<Fall>> lose(List<Probe> all)
      throws InterruptedException, ExecutionException {
    List<Probe> probes = all.stream().filter(it -> it.shards() > 0).toList();
    Node coordinator = stage.activeCoordinator();
    boolean killsCoordinator = loss.coordinator() == CoordinatorFate.KILLED_IN_MID_RECOVERY;
    List<Victim> victims =
        stage.inspector().requireAll(probes.stream().map(Probe::server).toList()).stream()
            .map(Victim::of)
            .toList();
    List<Node> counted =
        survivors().stream().filter(it -> !(killsCoordinator && it.equals(coordinator))).toList();
    if (Leaders.of(stage).catalog().filter(lost::contains).isPresent()) {
      election = awaitElection();
    }
    run.step("losing " + lost);
    Usage before = Usage.of(stage, counted);
    spentSinceFault = () -> Optional.of(Usage.of(stage, counted).minus(before));

    long faultNanos = stage.load().now();
    beginFault();
    List<CompletableFuture<Fall>> falls =
        IntStream.range(0, probes.size())
            .mapToObj(index -> send(probes.get(index), victims.get(index), faultNanos))
            .toList();
    int orphans = probes.stream().mapToInt(Probe::shards).sum();
    audience.accept(new Event.RackLost(lost.getFirst().rack(), lost, orphans));
    if (killsCoordinator) {
      killOnceItRecovers(coordinator, victims);
    }
    return falls;
  }

  private CompletableFuture<Fall> send(Probe probe, Victim victim, long faultNanos) {
    var orphans = probe.send();
    long probedNanos = stage.load().now();
    return orphans.thenApply(back -> new Fall(victim, faultNanos, probedNanos, back));
  }

  /** Ends when every process is quite still or gone, which can take longer than the recovery. */
  private boolean signal() throws InterruptedException {
    switch (loss.fault()) {
      case KILL -> cluster.kill(lost);
      case CUT -> hardware.orElseThrow().dropPackets(lost, 100);
      case SILENT, OUTSIDE -> cluster.pause(lost);
    }
    return true;
  }

  /** Returns once no lost server can answer, since a probe that it answered would lie. */
  private void beginFault() throws InterruptedException, ExecutionException {
    fault = new FutureTask<>(this::signal);
    Thread.ofPlatform().name("fault").start(fault);
    List<Node> servers = lost.stream().filter(node -> node.role() == Role.SERVER).toList();
    if (loss.fault() == Fault.KILL) {
      servers.forEach(this::makeSureOfKill);
    } else if (loss.fault() == Fault.CUT) {
      fault.get();
    } else {
      Stage.await("the fault has taken hold", () -> servers.stream().allMatch(this::isPaused));
    }
  }

  /** A stop spreads from one thread to the others, and none runs on once the first shows it. */
  private boolean isPaused(Node node) {
    return cluster.process(node).map(OsProcess::isPaused).orElse(true);
  }

  /** A kill reaches every thread before the call that sends it returns. */
  private void makeSureOfKill(Node node) {
    cluster
        .process(node)
        .flatMap(process -> ProcessHandle.of(process.pid()))
        .ifPresent(ProcessHandle::destroyForcibly);
  }

  private void killOnceItRecovers(Node coordinator, List<Victim> victims)
      throws InterruptedException {
    int offline =
        Stage.awaitValue(
            "the recovery has begun",
            () ->
                Optional.of(stage.admin().status())
                    .filter(status -> !Recoveries.of(victims, status).isEmpty())
                    .map(ClusterStatus::getOfflineShards));
    cluster.kill(List.of(coordinator));
    audience.accept(new Event.CoordinatorKilled(coordinator, offline));
  }

  @Override
  public Optional<Usage> spentSinceFault() {
    return spentSinceFault.get();
  }

  /** Ends the frozen processes, so that they come back with nothing but their disks. */
  void cutPower() throws InterruptedException, ExecutionException {
    fault.get();
    cluster.kill(lost);
  }

  @Override
  public void bringBack() throws IOException, InterruptedException, ExecutionException {
    fault.get();
    if (hardware.isPresent()) {
      hardware.get().dropPackets(lost, 0);
    }
    cluster.start(cluster.layout().nodes());
    run.pass(AFTER_THE_RETURN, "the lost nodes are back");
  }
}
