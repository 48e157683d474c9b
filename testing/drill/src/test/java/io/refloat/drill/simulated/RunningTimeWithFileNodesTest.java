package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The same cases with a file node on each machine, whose clocks can be read. */
class RunningTimeWithFileNodesTest extends RunningTimeTest {
  private Machines.Storage storage = Machines.Storage.ON_THE_SAME_MACHINES;

  @Override
  public Machines.Storage storage() {
    return storage;
  }

  /**
   * This is a known bug only where storage shows no clocks. The file service answers only while it
   * has nodes on other machines.
   */
  @Test
  void theLastServerServesWithNoCoordinatorByTheClocksOfFileNodes() {
    storage = Machines.Storage.ON_OTHER_MACHINES;
    servesWithNoCoordinator(cluster -> cluster.machines.all.getLast().cutPower());
  }

  @Test
  void expiryIsOnTimeAfterAnOutageOfAllButTheFileNodes() {
    run(
        3,
        ofSeconds(40),
        cluster -> {
          cluster.sleep(ofSeconds(30));
          cluster.put("r");
          cluster.machines.all.forEach(it -> it.processesOfTheStore().forEach(SimulatedNode::kill));
          cluster.sleep(ofSeconds(25));
          cluster.machines.all.getFirst().startCoordinator();
          cluster.machines.all.forEach(Machine::restartServer);
          cluster.sleep(ofSeconds(13));
          assertThat(cluster.has("r")).isTrue();
          cluster.sleep(ofSeconds(3));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  /** A file node's monotonic clock gives the right answer, in place of a refusal. */
  @Test
  @Override
  public void noWallClockConfirmsTheTimeOfAServerThatWasSuspended() {
    run(
        2,
        ofSeconds(1),
        cluster -> {
          cluster.moveTo(cluster.machines.all.getFirst());
          cluster.put("r");
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.all.getLast().restartServer();
          cluster.machines.all.getFirst().suspendServer(ofMillis(1_200));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  /** The file nodes have run on, so no cold start is needed, and the cell expires on time. */
  @Test
  @Override
  public void serversThatWakeJustAfterAColdStartHideNothingThatComesBack() {
    run(
        3,
        ofSeconds(25),
        cluster -> {
          List<Machine> all = cluster.machines.all;
          SimulatedNode coordinator = cluster.leaveOneCoordinator();
          cluster.moveTo(all.get(1));
          cluster.put("r");
          coordinator.pause();
          all.forEach(it -> it.server().pause());
          cluster.sleep(ofSeconds(26));
          all.getFirst().restartServer();
          coordinator.resume();
          cluster.sleep(ofSeconds(20));
          all.subList(1, 3).forEach(it -> it.server().resume());

          assertThat(cluster.has("r")).isFalse();
          assertThat(cluster.machines.mostColdStartsTold).isOne();
        });
  }
}
