package io.refloat.drill.simulated;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.drill.simulated.Machines.Storage;
import io.refloat.drill.simulated.TimedCluster.Script;
import io.refloat.simulation.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One machine's clocks run fast while something else happens. Cells live for a minute. */
class FastClockTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneThatIsCutOffMeanwhileDoesNotOutvoteTwoSoundOnes(int fast) {
    expiresNothingEarlyWhileCutOff(3, fast);
  }

  @Test
  void norOneSoundOne() {
    expiresNothingEarlyWhileCutOff(2, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aLimitThatIsRaisedMeanwhileHidesNoYoungCell(int machines) {
    run(
        machines,
        cluster -> {
          Machine fast = cluster.machines.all.getLast();
          cluster.leaveOneCoordinator();
          cluster.moveTo(fast);
          cluster.put("r");
          fast.processes().forEach(it -> it.runAt(60));
          cluster.sleep(ofSeconds(2));
          cluster.limitAge(ofHours(1));
          fast.processes().forEach(it -> it.runAt(1));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewCoordinatorDoesNotBelieveTheOnlyServerThatRanOn(boolean fileNodesRestartToo) {
    run(
        3,
        cluster -> {
          Machine fast = cluster.machines.all.getLast();
          List<Machine> sound = cluster.machines.all.subList(0, 2);
          cluster.put("r");
          if (!fileNodesRestartToo) {
            cluster.setClocks(ofHours(2)); // so that only their monotonic clocks can tell
          }
          cluster.simulation.links().isolate(fast.toString());
          fast.processes().forEach(it -> it.runAt(10));
          sound.forEach(fileNodesRestartToo ? Machine::cutPower : Machine::killCoordinator);
          cluster.sleep(ofSeconds(2));
          fast.processes().forEach(it -> it.runAt(1));
          cluster.machines.hearsNoFileNode = fast.server();
          sound.forEach(fileNodesRestartToo ? Machine::start : Machine::restartServer);
          sound.forEach(Machine::restore);
          cluster.simulation.links().reconnect(fast.toString());
          cluster.sleep(ofSeconds(50));

          assertThat(cluster.has("r")).as("after 52 s").isTrue();
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  private static void expiresNothingEarlyWhileCutOff(int machines, int index) {
    run(
        machines,
        cluster -> {
          Machine fast = cluster.machines.all.get(index);
          cluster.put("r");
          for (int spell = 0; spell < 5; spell++) {
            cluster.simulation.links().isolate(fast.toString());
            fast.processes().forEach(it -> it.runAt(10));
            cluster.sleep(ofMillis(300));
            cluster.simulation.links().reconnect(fast.toString());
            fast.processes().forEach(it -> it.runAt(1));
            cluster.sleep(ofMillis(10_700));
          }

          assertThat(cluster.has("r")).as("after 55 s").isTrue();
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  private static void run(int count, Script script) {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, count, Storage.ON_THE_SAME_MACHINES);
          script.run(new TimedCluster(simulation, machines, ofMinutes(1)));
        });
  }
}
