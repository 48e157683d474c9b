package io.refloat.drill.fleet;

import static io.refloat.drill.stage.Units.ratio;
import static io.refloat.drill.stage.Units.seconds;

import com.google.common.io.Closer;
import io.refloat.client.Admin;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.fleet.FleetDrill.Cost;
import io.refloat.drill.stage.Automatic;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.standin.Churn;
import io.refloat.drill.standin.StandIn;
import io.refloat.drill.standin.StandIns;
import io.refloat.environment.Environment;
import io.refloat.fileservice.client.FileService;
import io.refloat.localcluster.CoordinatorView;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** One run of the {@link FleetDrill}, from top to bottom. */
final class FleetRun implements AutoCloseable {
  /** Of 64 MB each, which makes Tidewell's 375 MB a shard. */
  private static final int FILES_PER_SHARD = 6;

  private static final int OPERATORS = 200;

  private static final Duration LOOK_FOR_SNAPSHOTS_EVERY = Duration.ofMillis(250);
  private static final Duration LONGEST_WAIT_FOR_SNAPSHOTS = Duration.ofMinutes(3);
  private static final Duration REST = Duration.ofSeconds(5);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration BALANCED_WITHIN = Duration.ofMinutes(5);

  /** The brief's limit. */
  private static final Duration LONGEST_OFFLINE = Duration.ofSeconds(60);

  private final Closer closer = Closer.create();
  private final GrpcNetwork network = new GrpcNetwork();
  private final DrillRun run;
  private final FleetPlan plan;
  private final LocalCluster cluster;
  private final SharedStorage storage;
  private final Admin admin;
  private final StandIns servers;
  private final Churn churn;
  private final PhaseCosts phases;

  private record Loss(
      int orphans,
      Duration fenced,
      Duration reassigned,
      Duration known,
      Duration heirsKnown,
      Duration heirsKnownFromFault,
      Map<String, WaitTimes.Summary> console) {}

  private record Operations(long perSecond, int snapshots, long snapshotBytes, double delayMs) {}

  FleetRun(DrillRun run, FleetPlan plan, LocalCluster cluster) {
    this.run = run;
    this.plan = plan;
    this.cluster = cluster;
    List<Address> coordinators = cluster.layout().coordinators();
    storage = FileService.connect(cluster.layout().catalog());
    closer.register(storage::close);
    RefloatClient client =
        RefloatClient.connect(coordinators, ClientOptions.DEFAULT, network, Environment.system());
    closer.register(client::close);
    admin = client.admin();
    servers = StandIns.apart(plan.servers(), coordinators);
    closer.register(servers::close);
    var queries = new Queries(coordinators);
    closer.register(queries::close);
    churn = new Churn(admin, servers, plan.tables().firstEntry().getValue(), 0, run.seed());
    phases = new PhaseCosts(run, queries);
  }

  Drill.Findings run(List<String> jvmOptions) throws Exception {
    List<Node> coordinators = activeFirst();
    long generation = admin.status().getGeneration();
    try (var active = new Gauges(cluster.process(coordinators.getFirst()).orElseThrow());
        var standby = new Gauges(cluster.process(coordinators.getLast()).orElseThrow());
        var followers = new FollowerProcess(cluster, plan.followers(), plan.tables().keySet())) {
      long files = found(active, followers);
      Loss loss = restAndLoseRack(coordinators.getFirst(), active, followers);

      double balanced =
          plan.onlyRackLoss() ? 0 : phases.phase("rebalance", active, this::awaitBalance).seconds();
      // The checks below compare the map with the servers, and need both to stand still.
      Automatic.switchOff(admin);
      var operations = new Operations(0, 0, 0, 0);
      if (plan.onlyRackLoss()) {
        check("after the loss", followers, generation);
      } else {
        operations = operate(active);
        check("after the operations", followers, generation);
        takeOver(coordinators.getFirst(), standby);
        check("after the takeover", followers, generation + 1);
        restartServers(standby);
        check("after all servers restarted", followers, generation + 1);
      }
      if (servers.evictions() > 0) {
        run.violations().add(servers.evictions() + " healthy servers were evicted");
      }
      return new Drill.Findings(
          churn.acknowledged(),
          new FleetDrill.Figures(
              plan.servers(),
              false,
              plan.shards(),
              files,
              ratio(files * StandIns.FILE_BYTES, 1_000_000_000_000L),
              plan.followers(),
              loss.orphans(),
              seconds(loss.fenced()),
              seconds(loss.reassigned()),
              seconds(loss.known()),
              seconds(loss.heirsKnown()),
              seconds(loss.heirsKnownFromFault()),
              balanced,
              Automatic.leastShare(admin.status()),
              operations.perSecond(),
              operations.snapshots(),
              operations.snapshotBytes() >> 20,
              operations.delayMs(),
              standby.liveHeapBytes() >> 20,
              servers.evictions(),
              loss.console(),
              jvmOptions,
              phases.costs()));
    }
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }

  /** Brings in the servers, the table, its files and its followers. Returns the number of files. */
  private long found(Gauges coordinator, FollowerProcess followers) throws Exception {
    phases.phase(
        "join",
        coordinator,
        () -> {
          servers.join();
          awaitAllLive();
        });
    phases.phase("create", coordinator, this::createTables);
    var reports = new AtomicLong();
    phases.phase("files", coordinator, () -> reports.set(servers.reportAll(FILES_PER_SHARD)));
    phases.phase("follow", coordinator, followers::start);
    return reports.get() * FILES_PER_SHARD;
  }

  private void createTables() {
    plan.tables()
        .forEach(
            (name, shards) ->
                admin.run(
                    OperationRequest.createTable(
                        name, List.of(Family.named("f")), OperationRequest.evenHexSplits(shards))));
  }

  private Loss restAndLoseRack(Node active, Gauges coordinator, FollowerProcess followers)
      throws Exception {
    HeldTable held = plan.queued() > 0 ? new HeldTable(admin, plan.queued()) : null;
    Loss loss;
    try (var viewers =
        new ConsoleViewers(plan.viewers(), active.address(), servers.all().getFirst().name())) {
      phases.phase("rest", coordinator, () -> Thread.sleep(REST));
      loss = loseRack(coordinator, followers, viewers);
      if (viewers.failures() > 0) {
        run.violations().add("the console failed " + viewers.failures() + " requests");
      }
    }
    if (held != null) {
      held.release();
    }
    return loss;
  }

  private Loss loseRack(Gauges coordinator, FollowerProcess followers, ConsoleViewers viewers)
      throws Exception {
    try (var rack = new LostRack(servers, admin, storage)) {
      requirePromise(phases.phase("rack_loss", coordinator, rack::lose));
      long allKnown = followers.catchUp();
      long heirsKnown = followers.whenAllKnewHeirsOf(rack.incarnations());
      var loss =
          new Loss(
              rack.orphans(),
              rack.fencing(),
              rack.reassignment(),
              rack.sinceDetection(allKnown),
              rack.sinceDetection(heirsKnown),
              rack.sinceFault(heirsKnown),
              viewers.waits());
      if (plan.onlyRackLoss()) {
        Automatic.switchOff(admin);
      }
      rack.restart();
      awaitAllLive();
      return loss;
    }
  }

  private void awaitBalance() throws InterruptedException {
    long start = System.nanoTime();
    while (Automatic.leastShare(admin.status()) < Automatic.ENOUGH_OF_A_SHARE) {
      if (Environment.system().since(start).compareTo(BALANCED_WITHIN) > 0) {
        run.violations().add("the rack that returned did not get its share in time");
        return;
      }
      Thread.sleep(LOOK_FOR_SNAPSHOTS_EVERY);
    }
  }

  private Operations operate(Gauges coordinator) throws Exception {
    var snapshots = new Snapshots(storage);
    long before = churn.acknowledged();
    Cost cost = phases.phase("operations", coordinator, () -> churnThrough(snapshots));
    return new Operations(
        Math.round((churn.acknowledged() - before) / cost.seconds()),
        snapshots.count(),
        snapshots.bytesOfLatest(),
        cost.longestQueryMs());
  }

  private void churnThrough(Snapshots snapshots) throws Exception {
    var enough = new AtomicBoolean();
    long start = System.nanoTime();
    try (var thread = Executors.newSingleThreadExecutor()) {
      Future<?> churning =
          thread.submit(
              () -> {
                churn.runUntil(OPERATORS, enough::get);
                return null;
              });
      try {
        while (!churning.isDone() && !hasSeenEnough(snapshots, Environment.system().since(start))) {
          Thread.sleep(LOOK_FOR_SNAPSHOTS_EVERY);
        }
      } finally {
        enough.set(true);
      }
      churning.get();
    }
  }

  private boolean hasSeenEnough(Snapshots snapshots, Duration spent) {
    if (spent.compareTo(plan.churn().plus(LONGEST_WAIT_FOR_SNAPSHOTS)) > 0) {
      throw new IllegalStateException("too few snapshots came in " + spent.toSeconds() + " s");
    }
    return snapshots.count() >= plan.snapshots() && spent.compareTo(plan.churn()) >= 0;
  }

  /** Freezes the active coordinator until its successor has completed a split. */
  private void takeOver(Node active, Gauges successor) throws Exception {
    try {
      phases.phase(
          "takeover",
          successor,
          () -> {
            cluster.pause(List.of(active));
            churn.probe();
          });
    } finally {
      cluster.resume(List.of(active));
    }
  }

  /** All start afresh at one instant, so that every shard is an orphan. */
  private void restartServers(Gauges coordinator) throws Exception {
    // A server that dies with shards must leave a log, and stand-ins write none.
    for (StandIn server : servers.all()) {
      storage.fenceLog(new StoragePath(StorageLayout.serverLog(server.holdings().incarnation())));
    }
    PhaseCosts.Work restart =
        () -> {
          servers.join();
          Stage.await("every shard has an heir", () -> servers.openShards() >= churn.shards());
          Stage.await("every shard is open", () -> admin.status().getOfflineShards() == 0);
        };
    requirePromise(phases.phase("restart_all", coordinator, restart));
  }

  private void requirePromise(Cost recovery) {
    if (recovery.seconds() > LONGEST_OFFLINE.toSeconds()) {
      run.violations()
          .add("%s kept shards offline for %.1f s".formatted(recovery.phase(), recovery.seconds()));
    }
  }

  private void check(String when, FollowerProcess followers, long generation) throws IOException {
    run.step("checking the state " + when);
    Consumer<String> wrong = what -> run.violations().add(when + ", " + what);
    ClusterStatus status = admin.status();
    if (status.getGeneration() != generation) {
      wrong.accept("a healthy coordinator had been deposed");
    }
    if (servers.liveIn(status) != plan.servers()) {
      wrong.accept("%d of %d servers are live".formatted(servers.liveIn(status), plan.servers()));
    }
    var map = plan.tables().keySet().stream().flatMap(it -> admin.shards(it).stream()).toList();
    int ofOthers = plan.shards() - plan.tables().firstEntry().getValue();
    servers.disagreementWith(map, churn.shards() + ofOthers).ifPresent(wrong);
    long misled = followers.countMisled();
    if (misled > 0) {
      wrong.accept(misled + " followers had been sent a wrong or an older map");
    }
  }

  private void awaitAllLive() throws InterruptedException {
    Stage.await("the stand-ins are live", () -> servers.liveIn(admin.status()) == plan.servers());
  }

  private List<Node> activeFirst() {
    Address active =
        CoordinatorView.ask(network, cluster.layout().coordinators(), ASK_TIMEOUT)
            .active()
            .orElseThrow();
    return cluster.layout().withRole(Role.COORDINATOR).stream()
        .sorted(Comparator.comparing(node -> !node.address().equals(active)))
        .toList();
  }
}
