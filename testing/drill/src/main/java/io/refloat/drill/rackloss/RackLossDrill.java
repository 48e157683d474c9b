package io.refloat.drill.rackloss;

import io.refloat.client.OperationRequest;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.Violations;
import io.refloat.drill.capacity.CapacityDrill;
import io.refloat.drill.chaos.Hardware;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.members.Team;
import io.refloat.drill.rackloss.RackLossFigures.Setup;
import io.refloat.drill.rackloss.RackLossPlan.Rate;
import io.refloat.drill.rackloss.RackLossPlan.Timing;
import io.refloat.drill.stage.Automatic;
import io.refloat.drill.stage.DataAtRest;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Session.Holding;
import io.refloat.drill.stage.ShardReturn;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds up log, starts live traffic, has a rack taken away, measures until its last shard is back,
 * has the rack brought back, and checks every write. The {@link Site} decides who takes it away.
 */
public final class RackLossDrill implements Drill {

  private final RackLossPlan plan;
  private final Optional<Outside> outside;
  private final Consumer<Event> audience;

  /** What someone who watches the drill may like to be told. */
  public sealed interface Event {
    record ClusterUp(List<Address> coordinators) implements Event {}

    record RackLost(String rack, List<Node> nodes, int orphans) implements Event {}

    record CoordinatorKilled(Node node, int offline) implements Event {}

    record ShardsBack(int back, int orphans, Duration sinceFault) implements Event {}

    /** All the figures are known. The long check of the record is still to come. */
    record Measured(RackLossResult figures) implements Event {}
  }

  /** What is done to the table before a log is built. */
  private interface Preparation {
    void run() throws InterruptedException;
  }

  private record Rated(LoadPlan load, CapacityDrill.@Nullable Figures capacity) {}

  /** Unless there is an {@code outside}, the drill causes the fault itself, on a local cluster. */
  public RackLossDrill(RackLossPlan plan, Optional<Outside> outside, Consumer<Event> audience) {
    this.plan = plan;
    this.outside = outside;
    this.audience = audience;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    Rated rated = settle(run);
    if (outside.isPresent()) {
      Outside given = outside.get();
      return given
          .cluster()
          .perform(
              run,
              rated.load(),
              plan,
              session -> play(run, new OutsideSite(run, session, given, plan.timing()), rated));
    }
    LocalCluster cluster = run.prepareCluster(run.shapeOr(plan.shape()::cluster));
    List<Node> lost = LocalSite.chooseLost(cluster.layout(), plan.loss());
    Tuning tuning =
        plan.options()
            .after(DataAtRest.keepingItsFiles(Backlog.tuning(plan, lost), plan.data().mb()));
    try (Hardware hardware = start(run, cluster, tuning)) {
      audience.accept(new Event.ClusterUp(cluster.layout().coordinators()));
      try (var stage = new Stage(run, cluster, rated.load())) {
        var site =
            new LocalSite(run, stage, plan.loss(), lost, Optional.ofNullable(hardware), audience);
        return play(run, site, rated);
      }
    }
  }

  /** Only a cut has the nodes load the fault shim, which adds to their system calls. */
  private @Nullable Hardware start(DrillRun run, LocalCluster cluster, Tuning tuning)
      throws IOException, InterruptedException {
    if (plan.loss().fault() == RackLossPlan.Fault.CUT) {
      return Hardware.start(run, cluster, tuning);
    }
    cluster.tune(tuning);
    cluster.up(run::progress);
    return null;
  }

  /** Settles the live load, for which another cluster may have to be measured first. */
  private Rated settle(DrillRun run) throws IOException, InterruptedException {
    int servers = outside.map(it -> it.cluster().servers()).orElse(plan.shape().servers());
    LoadPlan usual =
        plan.shape()
            .load(run.seed(), servers)
            .withClients(plan.clients())
            .withSchema(plan.schema());
    return switch (plan.rate()) {
      case Rate.OfTheShape _ -> new Rated(usual, null);
      case Rate.Fixed(int rate) -> new Rated(usual.withWritesPerSecond(rate), null);
      case Rate.OfCapacity(int percent) -> {
        Duration step = Timing.of(plan.shape()).warmUp();
        var capacity =
            new CapacityDrill(plan.shape(), plan.clients(), step, plan.options(), Optional.empty())
                .measureApart(run);
        int rate = (int) (capacity.highestWritesPerS() / 100.0 * percent);
        yield new Rated(usual.withWritesPerSecond(rate), capacity);
      }
    };
  }

  private Findings play(DrillRun run, Site site, Rated rated) throws Exception {
    Session session = site.session();
    Team team = session.team();
    List<ServerStatus> servers = session.liveServers();
    List<Long> incarnations = servers.stream().map(ServerStatus::getIncarnation).toList();
    team.agree("which servers are live", Integer.toHexString(incarnations.hashCode()));

    List<ServerStatus> doomed = servers.stream().filter(site::isDoomed).toList();
    List<Holding> holdings = session.holdingsOf(doomed);
    long cacheMb = team.fromFirst("the caches", Long.class, () -> largestCacheMb(site, servers));
    List<ServerStatus> withData = plan.data().onlyOnLost() ? doomed : servers;
    var losses = new ArrayList<LossRecord>();
    losses.add(
        lose(
            run,
            site,
            servers,
            () -> DataAtRest.build(run, session, withData, plan.data().mb(), rated.load())));
    while (losses.size() < plan.loss().times()) {
      losses.add(lose(run, site, doomed, () -> giveBack(run, session, holdings)));
    }

    List<Duration> probesOfSurvivors =
        new Prober(session, plan.sharedProbe())
            .timeOn(
                session.liveServers().stream().filter(it -> !site.isDoomed(it)).toList(),
                losses.getLast().strike().blackout().orphans().size());
    run.step("stopping the traffic, and working out the figures");
    LoadReport own = session.load().stopAndLook();
    Setup setup = Setup.of(plan, rated.load(), servers.size(), team.size(), rated.capacity());
    var figures = new ArrayList<RackLossFigures>();
    for (LossRecord loss : losses) {
      figures.add(loss.figures(session, setup, own, probesOfSurvivors));
    }
    var result =
        RackLossResult.of(
            figures,
            plan.schema().maxAge(),
            session.load().expiryCounts(),
            cacheMb,
            session.load().refusalsByCause());
    audience.accept(new Event.Measured(result));
    return new Findings(session.verify().acknowledgedWrites(), result);
  }

  /** One loss, from the building of a log on the namesakes of {@code toFill} until the return. */
  private LossRecord lose(
      DrillRun run, Site site, List<ServerStatus> toFill, Preparation preparation)
      throws IOException, InterruptedException, ExecutionException {
    Session session = site.session();
    Team team = session.team();
    site.placeLeaders(Duration.ZERO);
    List<ServerStatus> atFirst = session.liveServers();
    var warmUp = new WarmUp(session.load(), plan.timing().warmUp());
    // The fill is a load that no user has, aimed at the shards of chosen servers. A move would
    // flush it.
    if (team.isFirst()) {
      Automatic.switchOff(session.admin());
    }
    List<ServerStatus> servers;
    Backlog.Built built;
    try {
      preparation.run();
      servers = session.liveServers();
      List<String> names = toFill.stream().map(ServerStatus::getName).toList();
      List<ServerStatus> filled =
          servers.stream().filter(it -> names.contains(it.getName())).toList();
      built = new Backlog(run, plan, site, filled).build(warmUp);
    } finally {
      if (team.isFirst()) {
        Automatic.switchOn(session.admin());
      }
    }
    Strike.Result strike;
    List<Aftermath.Repair> repair;
    try (var watch = new RepairWatch(session, team.isFirst() ? site.catalog() : List.of())) {
      strike =
          new Strike(run, site, servers, plan.sharedProbe(), audience)
              .carryOut(warmUp.afterTheFill());
      check(strike.blackout(), run.violations());
      if (!site.catalog().isEmpty()) {
        checkElection(strike, run.violations());
      }
      run.pass(plan.timing().observe(), "live traffic without the lost nodes");
      long faultNanos = strike.blackout().faultNanos();
      repair = team.gather("the repair", Aftermath.Repair.class, watch.since(faultNanos));
    }
    return LossRecord.bringBack(site, atFirst, built, strike, repair);
  }

  private static void giveBack(DrillRun run, Session session, List<Holding> holdings)
      throws InterruptedException {
    run.step("giving the lost servers their shards again");
    if (session.team().isFirst()) {
      ShardReturn.restore(session, holdings);
      // A move hands over its last edits, and their flush would take the new log with it.
      session.admin().run(OperationRequest.flushTable(session.table()));
    }
    session.team().meet("the return of the shards");
  }

  private static long largestCacheMb(Site site, List<ServerStatus> servers) {
    List<ServerStatus> survivors = servers.stream().filter(it -> !site.isDoomed(it)).toList();
    return site.session().inspector().survey(survivors).stream()
        .mapToLong(it -> it.getBlockCacheBytes() >> 20)
        .max()
        .orElse(0);
  }

  private void checkElection(Strike.Result strike, Violations violations) {
    if (plan.loss().coordinator() == RackLossPlan.CoordinatorFate.LOST_WITH_THE_CATALOG_LEADER
        && strike.electionNanos().filter(it -> it > strike.blackout().faultNanos()).isEmpty()) {
      violations.add("no election followed the fault, so the catalog's leader was not lost");
    }
  }

  private void check(Blackout blackout, Violations violations) {
    blackout.checkAgainstPromise(violations);
    if (blackout.untilBack(0).compareTo(blackout.untilDetection()) < 0) {
      violations.add("an orphan answered its probe before any lost server was declared dead");
    }
    if (outside.isPresent() && blackout.untilDetection().isNegative()) {
      violations.add("the lost servers still answered the drill when one was declared dead");
    }
    for (Fall.Victim victim : blackout.victims()) {
      if (outside.isPresent() && (victim.unflushedBytes() >> 20) < plan.log().mb()) {
        violations.add(victim.name() + " had flushed some of its log before the fault");
      }
    }
  }
}
