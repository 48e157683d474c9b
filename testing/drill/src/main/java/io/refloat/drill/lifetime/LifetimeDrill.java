package io.refloat.drill.lifetime;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.history.History;
import io.refloat.drill.lifetime.ClusterSampler.Sample;
import io.refloat.drill.lifetime.LifetimeFigures.LatencyPoint;
import io.refloat.drill.lifetime.LifetimeFigures.LossFigures;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.members.Team;
import io.refloat.drill.rackloss.Outside;
import io.refloat.drill.rackloss.RackOutage;
import io.refloat.drill.stage.DataAtRest;
import io.refloat.drill.stage.Remote;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Units;
import io.refloat.localcluster.Layout;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.protocol.Address;
import io.refloat.protocol.control.InspectReply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Loses a rack from an empty cluster, puts data at rest, and then loses one rack after another.
 * Each stays away until its copies have been made again, and the next goes when it has its share of
 * shards back. The live load never stops, and all of it is checked at the end.
 */
public final class LifetimeDrill implements Drill {
  private static final Duration REPAIRED_WITHIN = Duration.ofMinutes(30);

  /** So that a cluster which misses its target shows by how much. */
  private static final Duration BALANCE_PATIENCE = LifetimeTargets.BALANCED_WITHIN.multipliedBy(2);

  private static final long LINK_BYTES_PER_SECOND = 1_250_000_000;

  private final LifetimePlan plan;
  private final List<Outside> outside;

  /** Takes a rack away. */
  private interface Saboteur {
    RackOutage lose(String rack) throws IOException, InterruptedException, ExecutionException;
  }

  /** The racks in the order in which they go, and how to reach them. */
  private record Venue(
      Session session,
      LoadPlan load,
      List<Address> catalog,
      List<String> racks,
      Saboteur saboteur) {}

  /** Times on the load's clock; absent if it did not come to that. */
  private record Round(
      String rack, RackOutage outage, Optional<Long> repaired, Optional<Long> balanced) {}

  /**
   * @param outside every rack of a cluster that somebody else runs; with none it starts its own
   */
  public LifetimeDrill(LifetimePlan plan, List<Outside> outside) {
    this.plan = plan;
    this.outside = outside;
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    if (!outside.isEmpty()) {
      Remote remote = outside.getFirst().cluster();
      List<String> racks = outside.stream().map(Outside::rack).toList();
      LoadPlan load = plan.load(run.seed(), remote.servers(), racks.size());
      return remote.perform(
          run,
          load,
          plan,
          session -> {
            Saboteur saboteur =
                rack ->
                    RackOutage.await(run, session, outside.get(racks.indexOf(rack)), plan.warmUp());
            return play(
                run, new Venue(session, load, outside.getFirst().catalog(), racks, saboteur));
          });
    }
    LocalCluster cluster = run.startCluster(run.shapeOr(plan::cluster), plan.tuning());
    Layout layout = cluster.layout();
    List<String> racks = layout.withRole(Role.SERVER).stream().map(Node::rack).distinct().toList();
    LoadPlan load = plan.load(run.seed(), layout.shape().servers(), racks.size());
    try (var stage = new Stage(run, cluster, load)) {
      Saboteur saboteur = rack -> RackOutage.cause(run, stage, rack, plan.warmUp());
      return play(run, new Venue(stage, load, layout.catalog(), racks, saboteur));
    }
  }

  private Findings play(DrillRun run, Venue venue) throws Exception {
    Session session = venue.session();
    Team team = session.team();
    int servers = session.liveServers().size();
    long cacheBytes = team.fromFirst("the caches", Long.class, () -> cacheBytesOf(session));
    int dataMb =
        plan.dataMb()
            .orElse((int) ((LifetimeTargets.CACHES_AT_REST * cacheBytes / servers) >> 20) + 1);
    var rounds = new ArrayList<Round>();
    long bytesAtRest;
    List<Sample> samples;
    session.load().startTraffic();
    try (var sampler = new ClusterSampler(session, venue.catalog())) {
      run.pass(plan.warmUp().multipliedBy(2), "live traffic on the empty cluster");
      rounds.add(loseAndReturn(run, venue, sampler, venue.racks().getLast(), servers));
      DataAtRest.build(run, session, session.liveServers(), dataMb, venue.load());
      bytesAtRest =
          team.fromFirst("the data", Long.class, () -> session.admin().status().getStoredBytes());
      long fromNanos = team.fromFirst("the end of the fill", Long.class, session.load()::now);
      for (int loss = 0; loss < plan.losses(); loss++) {
        long dueNanos = fromNanos + (plan.length().toNanos() - fromNanos) / plan.losses() * loss;
        run.pass(
            Duration.ofNanos(Math.max(dueNanos - session.load().now(), plan.warmUp().toNanos())),
            "live traffic");
        String rack = venue.racks().get(loss % venue.racks().size());
        rounds.add(loseAndReturn(run, venue, sampler, rack, servers));
      }
      samples = team.gather("the samples", Sample.class, sampler.samples());
    }
    long endNanos = team.fromFirst("the end", Long.class, session.load()::now);
    run.step("stopping the traffic, and working out the figures");
    History own = session.load().stopAndLook().history();
    var losses = new ArrayList<LossFigures>();
    for (Round round : rounds) {
      losses.add(figuresOf(round, samples, own, venue.load(), losses.isEmpty() ? 0 : dataMb));
    }
    var figures =
        LifetimeFigures.of(
            bytesAtRest, cacheBytes, losses, LatencyPoint.over(team, own, endNanos), samples);
    figures.targetsMissed().forEach(it -> run.violations().add("a target was missed: " + it));
    return new Findings(session.verify().acknowledgedWrites(), figures);
  }

  private static long cacheBytesOf(Session session) {
    return session.inspector().requireAll(session.liveServers()).stream()
        .mapToLong(InspectReply::getBlockCacheBytes)
        .sum();
  }

  private Round loseAndReturn(
      DrillRun run, Venue venue, ClusterSampler sampler, String rack, int servers)
      throws IOException, InterruptedException, ExecutionException {
    Team team = venue.session().team();
    team.fromFirst(
        "a map at rest", Boolean.class, () -> sampler.awaitNoMoves(plan.warmUp().multipliedBy(3)));
    RackOutage outage = venue.saboteur().lose(rack);
    run.step("waiting for three copies of everything without " + rack);
    Optional<Long> repaired =
        shared(team, "the repair", () -> sampler.awaitRepaired(rack, REPAIRED_WITHIN));
    if (repaired.isEmpty()) {
      run.violations().add("copies were still missing half an hour after the loss of " + rack);
    }
    outage.bringBack();
    run.step("waiting until the servers of " + rack + " have their share");
    Optional<Long> balanced =
        shared(team, "the balance", () -> sampler.awaitBalanced(servers, BALANCE_PATIENCE));
    run.step(
        "WHOLE again: three copies %s s after the loss of %s, and balanced %s s after its return"
            .formatted(
                secondsFrom(outage.faultNanos(), repaired),
                rack,
                secondsFrom(outage.returnNanos(), balanced)));
    return new Round(rack, outage, repaired, balanced);
  }

  private static Optional<Long> shared(Team team, String topic, Team.Source<Optional<Long>> source)
      throws InterruptedException {
    List<Long> own = team.isFirst() ? source.get().stream().toList() : List.of();
    return team.gather(topic, Long.class, own).stream().findFirst();
  }

  private LossFigures figuresOf(
      Round round, List<Sample> samples, History own, LoadPlan load, int dataMb)
      throws InterruptedException {
    RackOutage outage = round.outage();
    Optional<Sample> worst =
        samples.stream()
            .filter(it -> it.atS() >= ClusterSampler.seconds(outage.faultNanos()))
            .filter(it -> it.atS() <= ClusterSampler.seconds(outage.returnNanos()))
            .max(Comparator.comparingLong(Sample::bytesMissing));
    return new LossFigures(
        round.rack(),
        ClusterSampler.seconds(outage.faultNanos()),
        ClusterSampler.seconds(outage.returnNanos()),
        secondsFrom(outage.faultNanos(), round.repaired()),
        worst.map(Sample::bytesMissing).orElse(0L),
        worst
            .map(
                it ->
                    Units.ratio(
                        it.bytesMissing(), Math.max(it.liveFileNodes(), 1) * LINK_BYTES_PER_SECOND))
            .orElse(0.0),
        secondsFrom(outage.returnNanos(), round.balanced()),
        outage.figures(own, plan.shape(), load, dataMb, plan.options()));
  }

  private static @Nullable Double secondsFrom(long fromNanos, Optional<Long> untilNanos) {
    return untilNanos.map(until -> ClusterSampler.seconds(until - fromNanos)).orElse(null);
  }
}
