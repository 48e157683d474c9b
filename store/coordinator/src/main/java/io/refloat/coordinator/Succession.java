package io.refloat.coordinator;

import io.refloat.coordinator.assignment.StandbyPlanner;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.detection.ClusterTopology;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.waves.WaveSender;
import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.Timeouts;
import io.refloat.procedure.runner.Runner;
import io.refloat.protocol.Network;
import java.util.Optional;

/**
 * What a standby does and knows before it takes over from a coordinator that is lost with its rack
 * or machine, so that the orphans need not wait. See journal/decisions/takeover-in-a-blackout.md.
 */
final class Succession {
  private final ClusterTopology topology;
  private final SilenceFeed silence;
  private final Timeouts timeouts;
  private final StandbyPlanner planner;

  /**
   * What a term begins with.
   *
   * @param isLogWhole whether the log is known to have lost none of its last records
   */
  record HeadStart(boolean isLogWhole, Optional<StandbyPlanner> plans) {
    static final HeadStart NONE = new HeadStart(false, Optional.empty());
  }

  Succession(
      CoordinatorSettings settings,
      Environment environment,
      Network network,
      ClusterTopology topology,
      SilenceFeed silence) {
    this.topology = topology;
    this.silence = silence;
    timeouts = settings.timeouts();
    var waves =
        new WaveSender(
            network,
            environment,
            timeouts,
            settings.fewestToRelay(),
            rack -> topology.withoutShunned(topology.serversIn(rack, silence.current())));
    planner =
        new StandbyPlanner(
            environment, network, timeouts, topology, waves, settings.shortTailBytes());
  }

  /** For the standby whose turn is first, while the active one is suspected. For any thread. */
  void planHeirs(Runner<ClusterState, ClusterChange, Effect> runner) {
    runner.readAsStandby(
        state -> planner.plan(state, runner.status().generation(), silence.current()));
  }

  /**
   * For the core's thread, once the earlier logs are fenced and read. A log loses records only if
   * the disks of both of its copies go back in time while nobody writes it. That cannot have passed
   * between an append that this process has just seen, and its fence.
   */
  HeadStart headStartOf(long generation, Runner<?, ?, ?> runner) {
    boolean isLogWhole =
        topology.isSettled(generation - 1)
            && silence.current().lost().contains(runner.status().activeName())
            && runner.sinceLogWentOn().compareTo(timeouts.silence()) < 0;
    return new HeadStart(isLogWhole, Optional.of(planner));
  }
}
