package io.refloat.drill.simulated;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.ShardInfo;
import io.refloat.client.TableInfo;
import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.TableCall;
import io.refloat.drill.history.Window;
import io.refloat.drill.load.Load;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.load.UsageProbe;
import io.refloat.drill.sideload.GrantTrial;
import io.refloat.drill.sideload.LimitTrial;
import io.refloat.drill.sideload.TrialSetting;
import io.refloat.drill.sideload.VersionTrial;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.Proxies;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed: load, operations and faults; healing, after which everything must come to rest by
 * itself; a full scan; a restart of everything; another scan; and the check of the whole record.
 * Each seed then goes on to a {@link CatalogCut}, to {@link FullStorage}, to {@link ClocksSetBack}
 * or to an {@link AbandonedLog}, and some to a {@link StrainedStore}.
 */
public final class SimulatedRun {
  private static final Logger log = LoggerFactory.getLogger(SimulatedRun.class);

  static final Duration FAULTS_FOR = Duration.ofSeconds(20);
  private static final Duration PROGRESS_WITHIN = Duration.ofSeconds(60);
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** Waiting for the coordinator's slow sweep costs as much as the rest, so few seeds do it. */
  private static final int SEEDS_PER_SWEEP = 16;

  private static final int SEEDS_PER_OLD_CLUSTER = 3;

  /** Few, since it leaves less unflushed for the recoveries to find. */
  private static final int SEEDS_PER_MAINTENANCE = 5;

  /** The others are like a cluster on HDFS, which has only the slow verdicts. */
  private static final int SEEDS_PER_FILE_NODES = 2;

  /** Snapshots, undo, range deletes, loads and backups, for which no old cluster is ready. */
  private static final int SEEDS_PER_TRIALS = 3 * SEEDS_PER_OLD_CLUSTER;

  private static final int SEEDS_PER_LOSS_OF_STATE = 3;

  /** Of so many, one has a slow server and one a flood. */
  private static final int SEEDS_PER_STRAIN = 7;

  private static final Duration SWEPT_WITHIN = Duration.ofMinutes(11);

  final long seed;
  private final SimulatedNode driver;
  final Knobs knobs;
  final SimulatedStore store;
  private final RefloatClient client;
  private final Watchdog watchdog;
  private final LoggedBugs bugs;

  /**
   * How much a run did.
   *
   * @param unasked the operations that the cluster completed by itself, by kind
   */
  public record Tally(
      long acknowledgedWrites,
      long faults,
      long operations,
      Reached reached,
      Map<String, Long> unasked) {
    public static final Tally NOTHING = new Tally(0, 0, 0, Reached.NOTHING, Map.of());

    public Tally plus(Tally other) {
      var both = new TreeMap<>(unasked);
      other.unasked.forEach((kind, count) -> both.merge(kind, count, Long::sum));
      return new Tally(
          acknowledgedWrites + other.acknowledgedWrites,
          faults + other.faults,
          operations + other.operations,
          reached.plus(other.reached),
          both);
    }
  }

  /** A run that broke no promise, with a digest of every switch between its threads. */
  public record Result(Tally tally, long digest) {}

  /** What is done with a seed's cluster. */
  interface Script<T> {
    T perform(SimulatedRun run) throws InterruptedException;
  }

  /** What a script returned, and the digest of its run. */
  record Ended<T>(T value, long digest) {}

  record Suffered(int faults, Stalker stalker) {}

  private SimulatedRun(
      long seed,
      Simulation simulation,
      long heapBytes,
      ClusterVersion firstVersion,
      LoggedBugs bugs) {
    this.seed = seed;
    this.bugs = bugs;
    driver = simulation.driver();
    knobs = Knobs.draw(simulation.random());
    BalancerSettings balancer = Knobs.drawBalancer(new SplittableRandom(seed).split());
    log.info("Seed {} has {} and {}", seed, knobs, balancer);
    store = new SimulatedStore(simulation, knobs, heapBytes, balancer, firstVersion);
    if (seed % SEEDS_PER_FILE_NODES != 0) {
      store.addFileNodes();
      store.storage.allowPreparedFences();
    }
    client = store.connect(knobs.clientTimeout());
    watchdog = new Watchdog(store);
  }

  /** Throws an {@link AssertionError} that names the seed and the first broken promise. */
  public static Result of(long seed) {
    ClusterVersion firstVersion =
        seed % SEEDS_PER_OLD_CLUSTER == 0
            ? VersionRange.OF_THIS_BUILD.oldest()
            : ClusterVersion.NEWEST;
    Ended<Tally> ended =
        FileRun.withTrial(
            files ->
                simulate(seed, SimulatedStore.HEAP_BYTES, firstVersion, run -> run.perform(files)));
    return new Result(ended.value(), ended.digest());
  }

  static <T> Ended<T> simulate(long seed, long heapBytes, Script<T> script) {
    return simulate(seed, heapBytes, ClusterVersion.NEWEST, script);
  }

  private static <T> Ended<T> simulate(
      long seed, long heapBytes, ClusterVersion firstVersion, Script<T> script) {
    var value = new AtomicReference<T>();
    try (var bugs = new LoggedBugs()) {
      long digest =
          Simulation.run(
              seed,
              world -> {
                bugs.watch(world.driver());
                value.set(
                    script.perform(new SimulatedRun(seed, world, heapBytes, firstVersion, bugs)));
              });
      return new Ended<>(Objects.requireNonNull(value.get()), digest);
    }
  }

  private Tally perform(TrialOperators.Trial files) throws InterruptedException {
    Thread watching = awaitStart();
    LoadPlan plan = loadPlan();
    try (Load load = Load.create(driver, client, plan)) {
      var upgrade = new SimulatedUpgrade(store, client.admin());
      CompletableFuture<?> finalized = finalizeAmidTheFaults(upgrade);
      Suffered suffered = sufferFaultsBeside(trialsWith(files), load, plan);
      awaitStatus("the upgrade is finalized", _ -> finalized.isDone());
      finalized.join();
      comeToRest();
      upgrade.requireEveryServerToKnow();
      load.scanAll();

      restartEverything();
      upgrade.requireEveryServerToKnow();
      LoadReport report = load.verify();
      requireNoViolation(report);
      Optional<String> unreported = UsageProbe.fault(driver, client, plan.table());
      if (unreported.isPresent()) {
        throw new AssertionError(unreported.get());
      }
      requireNoViolation(sufferARarerFault());
      comeToRest();
      sufferStrain();
      watching.interrupt();
      if (seed % SEEDS_PER_SWEEP == 0) {
        dropEverythingAndAwaitTheSweep();
      }
      long operations = report.operationsThat(TableCall.Ending.COMPLETED);
      return new Tally(
          report.acknowledgedWrites(),
          suffered.faults(),
          operations,
          suffered.stalker().reached(),
          report.unaskedByKind());
    }
  }

  /** Each costs as much as the rest of a run, so a seed has only one. */
  private LoadReport sufferARarerFault() throws InterruptedException {
    return switch (Math.floorMod(seed, 4)) {
      case 0 -> new AbandonedLog(this, bugs).perform();
      case 1 -> new CatalogCut(store, knobs).run();
      case 2 -> new FullStorage(store, knobs).run();
      default -> new ClocksSetBack(store, knobs).run();
    };
  }

  private void sufferStrain() throws InterruptedException {
    int turn = Math.floorMod(seed, SEEDS_PER_STRAIN);
    var strained = new StrainedStore(store, knobs);
    if (turn == 0 || (turn == 1 && strained.canBeFlooded())) {
      requireNoViolation(turn == 0 ? strained.withASlowServer() : strained.withAFlood());
      comeToRest();
    } else if (turn == 2) {
      strained.withABulkJob().forEach(SimulatedRun::requireNoViolation);
      comeToRest();
    }
  }

  private List<TrialOperators.Trial> trialsWith(TrialOperators.Trial files) {
    if (seed % SEEDS_PER_TRIALS == 1) {
      return List.of(SnapshotRun::runTrial, files, SimulatedRun::runVersionTrial, grantTrial());
    }
    if (seed % SEEDS_PER_OLD_CLUSTER == 1) {
      return List.of(grantTrial());
    }
    return seed % SEEDS_PER_OLD_CLUSTER == 2 ? List.of(SimulatedRun::runVersionTrial) : List.of();
  }

  private static void runLimitTrial(TrialSetting setting) throws InterruptedException {
    Optional<String> wrong = new LimitTrial(setting).run();
    if (wrong.isPresent()) {
      throw new AssertionError(Promise.LIMITS + ": " + wrong.get());
    }
  }

  /** In half of the seeds its caller comes as through a gateway. */
  private TrialOperators.Trial grantTrial() {
    RefloatClient node = store.connectAs(new CertificateHolder("node", AccessRole.NODE));
    RefloatClient tenant =
        seed % 4 < 2
            ? store.connectAs(GrantTrial.TENANT)
            : node.onBehalfOf(Proxies.naming(GrantTrial.TENANT));
    return setting -> {
      Optional<String> wrong = new GrantTrial(setting, node.admin(), tenant).run();
      if (wrong.isPresent()) {
        throw new AssertionError(Promise.GRANTS + ": " + wrong.get());
      }
    };
  }

  private static void runVersionTrial(TrialSetting setting) throws InterruptedException {
    Optional<String> wrong = new VersionTrial(setting).run();
    if (wrong.isPresent()) {
      throw new AssertionError(Promise.SELECTED_CELLS + ": " + wrong.get());
    }
  }

  private CompletableFuture<?> finalizeAmidTheFaults(SimulatedUpgrade upgrade) {
    var delay = Duration.ofNanos(new SplittableRandom(seed).nextLong(FAULTS_FOR.toNanos()));
    return CompletableFuture.runAsync(
        () -> upgrade.finalizeAfter(delay), work -> driver.start("upgrade", work));
  }

  /** Returns the watchdog's thread. */
  Thread awaitStart() throws InterruptedException {
    Thread watching = watchdog.start();
    awaitStatus("the cluster has started", this::serves);
    return watching;
  }

  LoadPlan loadPlan() {
    return LoadPlan.of(seed, knobs.shards(), knobs.writesPerSecond()).withWritesPerRead(2);
  }

  private Suffered sufferFaultsBeside(List<TrialOperators.Trial> trials, Load load, LoadPlan plan)
      throws InterruptedException {
    if (seed % SEEDS_PER_OLD_CLUSTER == 0) {
      return sufferFaults(load, plan);
    }
    var operators = new TrialOperators(this);
    operators.start(trials);
    operators.add(SimulatedRun::runLimitTrial);
    Suffered suffered = sufferFaults(load, plan);
    operators.finish();
    return suffered;
  }

  /** Runs the load through the faults and their healing, and then stops it. */
  Suffered sufferFaults(Load load, LoadPlan plan) throws InterruptedException {
    startLoad(load);
    if (seed % SEEDS_PER_MAINTENANCE == 0) {
      driver.start(
          "maintenance",
          () -> MaintenanceLoad.runFor(FAULTS_FOR, driver, client.admin(), plan.table()));
    }
    long from = load.now();
    var mischief = new Mischief(store, knobs, new Temptation(load, driver));
    ServerLocation owner = knobs.clocksFail() ? load.shards().getFirst().server() : null;
    if (owner != null) {
      mischief.suspendBeforeAnAnswer(owner.getName());
    }
    store.wiretap.onClose(plan.table(), mischief::ambush);
    store.wiretap.onInheritance(mischief::ambushRecovery);
    var losses = new SplittableRandom(~seed);
    if (losses.nextInt(SEEDS_PER_LOSS_OF_STATE) == 0) {
      new StateLosses(store, mischief, losses).strikeWithin(FAULTS_FOR);
    }
    var stalker = new Stalker(store, mischief);
    int faults = mischief.run(FAULTS_FOR);
    load.excuseOutages(new Window(from, load.now()));
    awaitStatus("every server and shard is back after healing", this::serves);
    load.stop();
    return new Suffered(faults, stalker);
  }

  static void requireNoViolation(LoadReport report) {
    if (!report.violations().isEmpty()) {
      throw new AssertionError(report.violations().getFirst());
    }
  }

  private void startLoad(Load load) {
    aimAtTwoServers(load);
    load.startTraffic();
    load.startOperations(knobs.betweenOperations());
  }

  private void aimAtTwoServers(Load load) {
    try {
      load.shards().stream()
          .map(ShardInfo::server)
          .filter(Objects::nonNull)
          .map(server -> server.getName())
          .distinct()
          .limit(2)
          .forEach(server -> load.sendStraightTo(server, driver.network()));
    } catch (IllegalArgumentException _) {
      // The balancer has just taken that server's last shard.
      aimAtTwoServers(load);
    }
  }

  /** A coordinator that has only just resumed looks at rest: it has not yet heard of the deaths. */
  void restartEverything() throws InterruptedException {
    List<Long> before = incarnationsIn(client.admin().status());
    long start = driver.nanos();
    store.all().forEach(Member::kill);
    store.all().forEach(Member::revive);
    setAMinorityOfClocksWrong();
    awaitStatus(
        "every server has joined again",
        status -> Collections.disjoint(before, incarnationsIn(status)));
    comeToRest();
    if (driver.since(start).compareTo(PROGRESS_WITHIN) > 0) {
      throw new AssertionError("coming to rest after a restart took " + driver.since(start));
    }
  }

  /** They are wrong alike, and stay so. {@link ColdStartRun} goes on to majorities. */
  private void setAMinorityOfClocksWrong() {
    RandomGenerator random = store.simulation.random();
    var members = new ArrayList<>(store.all());
    Collections.shuffle(members, random);
    Duration error = ColdStartRun.drawError(random);
    members.stream()
        .limit(random.nextInt((members.size() + 1) / 2))
        .forEach(member -> member.process().jumpClock(error));
  }

  private static List<Long> incarnationsIn(ClusterStatus status) {
    return status.getServersList().stream().map(ServerStatus::getIncarnation).toList();
  }

  /** With no operation left there is no lock left either, or the drops would wait for ever. */
  void comeToRest() throws InterruptedException {
    awaitStatus(
        "every shard serves and every procedure has ended",
        status ->
            serves(status) && status.getRunningOperations() + status.getQueuedOperations() == 0);
    watchdog.checkAtRest(PROGRESS_WITHIN);
  }

  void dropEverythingAndAwaitTheSweep() throws InterruptedException {
    Admin admin = client.admin();
    for (TableInfo table : admin.tables()) {
      admin.run(OperationRequest.dropTable(table.name()).withDeadline(PROGRESS_WITHIN));
    }
    admin.snapshots().forEach(it -> admin.run(OperationRequest.deleteSnapshot(it.getName())));
    long start = driver.nanos();
    for (Set<String> left = watchdog.strays(); !left.isEmpty(); left = watchdog.strays()) {
      if (driver.since(start).compareTo(SWEPT_WITHIN) > 0) {
        throw new AssertionError("kept for ever, though no record names them: " + left);
      }
      driver.sleep(Duration.ofSeconds(5));
    }
  }

  boolean serves(ClusterStatus status) {
    long live =
        status.getServersList().stream()
            .filter(server -> server.getState() == ServerStatus.State.LIVE)
            .count();
    return live == knobs.servers() && status.getOfflineShards() == 0;
  }

  void awaitStatus(String what, Predicate<ClusterStatus> wanted) throws InterruptedException {
    Object last = "nothing";
    for (long start = driver.nanos(); driver.since(start).compareTo(PROGRESS_WITHIN) < 0; ) {
      try {
        ClusterStatus status = client.admin().status();
        if (wanted.test(status)) {
          return;
        }
        last = status;
      } catch (RefloatException e) {
        last = e;
      }
      driver.sleep(LOOK_EVERY);
    }
    throw new AssertionError("waited in vain until " + what + "; last saw " + last);
  }
}
