package io.refloat.coordinator;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.core.TermMetrics;
import io.refloat.coordinator.detection.ClusterTopology;
import io.refloat.coordinator.detection.FencePreparer;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.time.EnginePace;
import io.refloat.coordinator.time.Timekeeping;
import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.procedure.Engine;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.storage.SharedStorage;
import java.util.List;
import org.assertj.core.api.Assertions;

/** The active coordinator's parts, with the shipped settings and no process around them. */
final class BareLeader {
  static final CoordinatorSettings SETTINGS = CoordinatorSettings.of("c", "r", new Address("c", 1));

  private BareLeader() {}

  static CoordinatorLeader of(
      Engine<ClusterState, ClusterChange, Effect> engine,
      Environment environment,
      Network network,
      SharedStorage storage,
      SilenceFeed silence) {
    var metrics = new TermMetrics(environment.metrics());
    var topology = new ClusterTopology(storage, List::of);
    return new CoordinatorLeader(
        new Term(engine, environment, network, storage, SETTINGS.timeouts(), silence, metrics),
        SETTINGS,
        new Timekeeping.Host(
            new ProcessClocks(environment), "c", new EnginePace(Timeouts.DEFAULT), List::of),
        List::of,
        topology,
        new FencePreparer(storage, topology, environment, SETTINGS.timeouts(), (_, _) -> {}),
        Assertions::fail,
        () -> {});
  }
}
