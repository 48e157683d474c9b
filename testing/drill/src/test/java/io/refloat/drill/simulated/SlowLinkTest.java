package io.refloat.drill.simulated;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All that enters or leaves the active coordinator's machine is late, and none of it is lost. */
class SlowLinkTest {
  @ParameterizedTest
  @CsvSource({"3, 1, 550", "3, 1, 700", "2, 0, 700"})
  void aStandbyTakesOverThoughHalfOfTheLiveServersAreOnThatMachine(
      int count, int restarted, int millis) {
    servesWhileOthersRestart(count, restarted, ofMillis(millis));
  }

  @Test
  void shardsServeThoughEveryOtherServerHasRestarted() {
    servesWhileOthersRestart(3, 2, ofMillis(700));
  }

  @Test
  void aServerThatIsJustTooFarToConfirmItsTimeLosesItsShards() {
    servesWhileOthersRestart(3, 0, ofMillis(500));
  }

  /** Here the slow machine has neither the active coordinator nor a shard. */
  @Test
  void aHealthyServerServesThoughItsOnlyWitnessHasJoinedOverASlowLink() {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, 2);
          var aged = List.of(Family.named("f").withMaxAge(ofDays(1)));
          machines.client.admin().run(OperationRequest.createTable("t", aged, List.of()));
          Machine slow = machines.all.get(isActive(machines.all.getFirst()) ? 1 : 0);
          machines.client.admin().run(OperationRequest.drainServer(slow.toString()));
          simulation.driver().sleep(ofSeconds(70));

          simulation.links().delay(slow.toString(), ofMillis(450));
          slow.restartServer();
          simulation.driver().sleep(ofSeconds(40));

          machines.client.table("t").write(RowChange.of("r").put("f", "q", "v"));
        });
  }

  @Test
  void theOnlySurvivorServesThoughStorageIsHalfASecondAway() {
    servesOnceTheOtherHasDied(Duration.ZERO);
  }

  @Test
  void alsoATableWithALimitOnAge() {
    servesOnceTheOtherHasDied(ofDays(1));
  }

  private static void servesOnceTheOtherHasDied(Duration maxAge) {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, 2, Machines.Storage.ON_THE_SAME_MACHINES);
          var cluster = new TimedCluster(simulation, machines, maxAge);
          int active = isActive(machines.all.getFirst()) ? 0 : 1;
          cluster.moveTo(machines.all.get(active));
          cluster.put("r");
          cluster.sleep(ofSeconds(70));

          simulation.links().delay(machines.all.get(1 - active).toString(), ofMillis(500));
          machines.all.get(active).cutPower();

          assertThat(cluster.has("r")).isTrue();
        });
  }

  /** A request fails if it has no answer within 60 s. */
  private static void servesWhileOthersRestart(int count, int restarted, Duration delay) {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, count);
          var aged = List.of(Family.named("f").withMaxAge(ofDays(1)));
          var splits = OperationRequest.evenHexSplits(8);
          machines.client.admin().run(OperationRequest.createTable("t", aged, splits));
          Table table = machines.client.table("t");
          simulation.driver().sleep(ofSeconds(70));
          Machine slow = machines.all.get(isActive(machines.all.getFirst()) ? 0 : 1);

          simulation.links().delay(slow.toString(), delay);
          simulation.driver().sleep(ofSeconds(4));
          machines.all.stream()
              .filter(it -> it != slow)
              .limit(restarted)
              .forEach(Machine::restartServer);

          Duration end = simulation.elapsed().plusMinutes(2);
          while (simulation.elapsed().compareTo(end) < 0) {
            for (int shard = 0; shard < 8; shard++) {
              String row = "%x8".formatted(2 * shard);
              table.write(RowChange.of(row).put("f", "q", "v"));
              assertThat(table.get(row)).isPresent();
            }
            simulation.driver().sleep(ofSeconds(1));
          }
        });
  }

  private static boolean isActive(Machine machine) {
    return machine.coordinator().metrics().value("refloat_coordinator_active") > 0;
  }
}
