package io.refloat.drill.rackloss;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.Violations;
import io.refloat.drill.capacity.CapacityDrill;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.load.LoadReport;
import io.refloat.drill.members.Team;
import io.refloat.drill.rackloss.RackLossFigures.Seen;
import io.refloat.drill.rackloss.RackLossFigures.Setup;
import io.refloat.drill.rackloss.RackLossPlan.Rate;
import io.refloat.drill.rackloss.RackLossPlan.Timing;
import io.refloat.drill.stage.Automatic;
import io.refloat.drill.stage.DataAtRest;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ServerStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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
    record Measured(RackLossFigures figures) implements Event {}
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
    cluster.tune(plan.options().after(Backlog.tuning(plan, lost)));
    cluster.up(run::progress);
    audience.accept(new Event.ClusterUp(cluster.layout().coordinators()));
    try (var stage = new Stage(run, cluster, rated.load())) {
      return play(run, new LocalSite(run, stage, plan.loss(), audience), rated);
    }
  }

  /** Settles the live load, for which another cluster may have to be measured first. */
  private Rated settle(DrillRun run) throws IOException, InterruptedException {
    int servers = outside.map(it -> it.cluster().servers()).orElse(plan.shape().servers());
    LoadPlan usual = plan.shape().load(run.seed(), servers).withClients(plan.clients());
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

    var warmUp = new WarmUp(session.load(), plan.timing().warmUp());
    // The fill is a load that no user has, aimed at the shards of chosen servers. A move would
    // flush it.
    if (team.isFirst()) {
      Automatic.switchOff(session.admin());
    }
    Backlog.Built built;
    try {
      DataAtRest.build(run, session, plan.dataMb(), rated.load().rowBytes());
      built = new Backlog(run, plan, site, servers).build(warmUp);
    } finally {
      if (team.isFirst()) {
        Automatic.switchOn(session.admin());
      }
    }
    Strike.Result strike;
    List<Aftermath.Repair> repair;
    try (var watch = new RepairWatch(session, team.isFirst() ? site.catalog() : List.of())) {
      strike = new Strike(run, site, servers, audience).carryOut(warmUp.afterTheFill());
      check(strike.blackout(), run.violations());
      run.pass(plan.timing().observe(), "live traffic without the lost nodes");
      long faultNanos = strike.blackout().faultNanos();
      repair = team.gather("the repair", Aftermath.Repair.class, watch.since(faultNanos));
    }
    long returnNanos = team.fromFirst("the end of observing", Long.class, session.load()::now);
    site.bringBack();
    List<ServerStatus> healthy = servers.stream().filter(it -> !site.isDoomed(it)).toList();
    long evicted = team.fromFirst("the evicted", Long.class, () -> session.countGone(healthy));

    run.step("stopping the traffic, and working out the figures");
    LoadReport own = session.load().stopAndLook();
    var clockError = Duration.ofNanos(team.max("the clocks", team.clockError().toNanos()));
    var figures =
        RackLossFigures.of(
            Setup.of(plan, rated.load(), servers.size(), team.size(), rated.capacity()),
            new Seen(site.lostNodes(), built, strike, repair, evicted, clockError),
            Experience.of(team, own, strike.blackout(), returnNanos));
    audience.accept(new Event.Measured(figures));
    return new Findings(session.verify().acknowledgedWrites(), figures);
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
