package io.refloat.coordinator.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.MemoryStorage;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FencePreparerTest {
  @Test
  void aLogIsFencedAtTheVerdictButNotAtASuspicionOrIfMostAreSilent() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode node = simulation.driver();
          var storage = new MemoryStorage(node);
          var places = LocateReply.newBuilder();
          for (int i = 1; i <= 3; i++) {
            places.addServersBuilder().setAddress("s" + i + ":1").setRack("r").setIncarnation(i);
          }
          var topology = new ClusterTopology(storage, List::of);
          topology.follow(places.build());
          var fences = new FencePreparer(storage, topology, node, Timeouts.DEFAULT, (_, _) -> {});
          var log = new StoragePath(StorageLayout.serverLog(1));
          var _ = storage.createLog(log);
          Set<String> one = Set.of("s1:1");

          fences.actOn(new SilentNodes(one, Set.of(), Set.of(), Set.of()));
          fences.actOn(new SilentNodes(Set.of("s1:1", "s2:1"), one, Set.of(), Set.of()));
          assertThat(fences.awaitFence(log)).isEmpty();

          fences.actOn(new SilentNodes(one, one, Set.of(), Set.of()));
          assertThat(fences.awaitFence(log)).hasValue(storage.fenceLog(log));
        });
  }
}
