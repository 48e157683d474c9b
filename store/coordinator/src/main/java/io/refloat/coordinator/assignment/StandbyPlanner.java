package io.refloat.coordinator.assignment;

import io.refloat.coordinator.detection.ClusterTopology;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.waves.WaveSender;
import io.refloat.environment.Environment;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Network;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Has a standby choose heirs while the active coordinator is suspected together with servers. The
 * plans are worked out, and heirs read ahead, while it waits for the verdict and takes over. For
 * the thread that follows the log, and is the core's afterwards.
 */
public final class StandbyPlanner {
  private final Environment environment;
  private final Network network;
  private final Timeouts timeouts;
  private final ClusterTopology topology;
  private final WaveSender waves;
  private final long shortTailBytes;

  /** Null until there is a suspicion, and once a term has had its plans. */
  private @Nullable Plans plans;

  private SilentNodes silent = SilentNodes.NONE;

  /** Revisions mean something only in one copy of the state, which a snapshot may replace. */
  private record Plans(WeakReference<ClusterState> state, long generation, HeirPlanner planner) {
    boolean areFor(ClusterState now) {
      return now.equals(state.get());
    }
  }

  public StandbyPlanner(
      Environment environment,
      Network network,
      Timeouts timeouts,
      ClusterTopology topology,
      WaveSender waves,
      long shortTailBytes) {
    this.environment = environment;
    this.network = network;
    this.timeouts = timeouts;
    this.topology = topology;
    this.waves = waves;
    this.shortTailBytes = shortTailBytes;
  }

  /** {@code generation} is the suspected coordinator's, which servers still listen to. */
  public void plan(ClusterState state, long generation, SilentNodes now) {
    silent = now;
    List<ServerState> survivors =
        state.servers().latest().stream()
            .filter(this::survives)
            .filter(it -> !state.directives().isDrained(it.name()))
            .toList();
    HeirPlanner planner = plannerFor(state, generation);
    planner.forgetOldPlans();
    List<IncarnationId> owners =
        state.servers().latest().stream()
            .filter(this::isSuspected)
            .map(ServerState::incarnation)
            .filter(it -> planner.needsPlan(state, it))
            .toList();
    if (!owners.isEmpty()) {
      planner.plan(state, owners, survivors, this::isQuick, this::survives);
    }
  }

  private boolean isSuspected(ServerState server) {
    return silent.suspected().contains(server.address().toString());
  }

  private boolean survives(ServerState server) {
    return server.stage() == ServerState.Stage.LIVE && !isSuspected(server);
  }

  private boolean isQuick(ServerState server) {
    return !topology.shunned().contains(server.incarnation())
        && !topology.laggards().contains(server.incarnation());
  }

  private HeirPlanner plannerFor(ClusterState state, long generation) {
    if (plans == null || !plans.areFor(state) || plans.generation() != generation) {
      var drafts = DraftSender.ofStandby(environment, network, timeouts, waves, generation);
      var tails = new WalSplitPlanner(it -> survives(it) && isQuick(it), shortTailBytes);
      var planner = new HeirPlanner(environment, timeouts, new ReportedLoads(), tails, drafts);
      plans = new Plans(new WeakReference<>(state), generation, planner);
    }
    return plans.planner();
  }

  /** Gives up what it has planned, for a term that begins with that very state. */
  Optional<HeirPlanner> take(ClusterState state) {
    Optional<Plans> taken = Optional.ofNullable(plans);
    plans = null;
    return taken.filter(it -> it.areFor(state)).map(Plans::planner);
  }
}
