package io.refloat.drill.rackloss;

import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.capacity.CapacityDrill;
import io.refloat.drill.chaos.Hardware;
import io.refloat.drill.load.LoadPlan;
import io.refloat.drill.rackloss.RackLossPlan.Rate;
import io.refloat.drill.rackloss.RackLossPlan.Timing;
import io.refloat.drill.stage.DataAtRest;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.Address;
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

    /** All that is known of a loss as soon as its shards are back. */
    record Recovered(
        int loss, double blackoutFromFaultS, Lost lost, List<Milestone> timeline, HeirTimes heirs)
        implements Event {}

    /** One loss's figures as the rack is told to return, without the calls that still wait. */
    record Observed(int loss, RackLossFigures figures) implements Event {}

    /** All the figures are known. The long check of the record is still to come. */
    record Measured(RackLossResult figures) implements Event {}
  }

  record Rated(LoadPlan load, CapacityDrill.@Nullable Figures capacity) {}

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
              given.cluster().servers() - given.cluster().servers() / 20,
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
    return new Losses(run, plan, site, rated, outside, audience).play();
  }
}
