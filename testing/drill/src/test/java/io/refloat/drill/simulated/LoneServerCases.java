package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.knownbug.KnownBug;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A server that no coordinator or other server answers, and that must confirm its time elsewhere.
 */
interface LoneServerCases extends TimeCases {
  @Test
  default void aServerThatNobodyElseAnswersRefusesOnlyTablesWithALimitOnAge() {
    run(
        3,
        ofMinutes(5),
        cluster -> {
          Machine last = cluster.machines.all.getLast();
          var admin = cluster.machines.client.admin();
          admin.run(OperationRequest.createTable("plain", List.of(Family.named("f")), List.of()));
          admin.run(OperationRequest.moveShard("plain", copyFromUtf8("r"), last.toString()));
          Table plain = cluster.machines.client.table("plain");
          cluster.moveTo(last);
          cluster.put("r");
          plain.write(RowChange.of("r").put("f", "q", "v"));
          cluster.machines.all.subList(0, 2).forEach(Machine::cutPower);

          assertThat(plain.get("r")).isPresent();
          assertThatThrownBy(() -> cluster.has("r")).hasMessageContaining("could not be confirmed");
          cluster.machines.all.getFirst().startCoordinator();
          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  default void withNoCoordinatorTheWallClockOfARestartedServerConfirmsTheTime() {
    servesWithNoCoordinator(cluster -> cluster.machines.all.getLast().restartServer());
  }

  @Test
  default void withNoCoordinatorAndNoOtherServerTheWallClockOfStorageConfirmsTheTime() {
    servesWithNoCoordinator(
        cluster -> {
          cluster.machines.storageShowsItsClock = true;
          cluster.machines.all.getLast().cutPower();
        });
  }

  @Test
  @KnownBug(id = "S13", failsWith = "needs the cluster's time")
  default void theLastServerServesWithNoCoordinatorThoughStorageShowsNoClock() {
    servesWithNoCoordinator(cluster -> cluster.machines.all.getLast().cutPower());
  }

  default void servesWithNoCoordinator(TimedCluster.Script mishap) {
    run(
        2,
        ofSeconds(30),
        cluster -> {
          cluster.moveTo(cluster.machines.all.getFirst());
          cluster.put("old");
          cluster.machines.all.forEach(Machine::killCoordinator);
          mishap.run(cluster);
          cluster.sleep(ofSeconds(5));
          assertThat(cluster.has("old")).isTrue();
          SimulatedNode owner = cluster.machines.all.getFirst().server();
          owner.pause();
          cluster.sleep(ofSeconds(30));
          owner.resume();
          assertThat(cluster.has("old")).isFalse();
          cluster.put("r");
          owner.leap(ofHours(1));

          assertThat(cluster.has("r")).isTrue();
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  default void noWallClockConfirmsTheTimeOfAServerThatWasSuspended() {
    run(
        2,
        ofSeconds(1),
        cluster -> {
          cluster.moveTo(cluster.machines.all.getFirst());
          cluster.put("r");
          cluster.machines.all.forEach(Machine::killCoordinator);
          cluster.machines.storageShowsItsClock = true;
          cluster.machines.all.getLast().restartServer();
          cluster.machines.all.getFirst().suspendServer(Duration.ofMillis(1_200));

          assertThatThrownBy(() -> cluster.has("r")).hasMessageContaining("could not be confirmed");
        });
  }
}
