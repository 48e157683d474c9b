package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Steps of wall clocks, and clients whose clocks differ from the cluster's. */
interface WallClockCases extends TimeCases {
  @Test
  default void whatIsWrittenWhileAMachinesClockIsBehindOutlastsItsMending() {
    run(
        1,
        ofHours(1),
        cluster -> {
          cluster.cutPower(Duration.ZERO);
          cluster.start(ofHours(-2), 0);
          cluster.sleep(ofMinutes(2));
          cluster.count();
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofMinutes(5));

          assertThat(cluster.count()).isEqualTo(2);
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  default void aJumpOfAllClocksWhileAMachineJoinsChangesNothing() {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, 3, storage());
          machines.all.getLast().cutPower();
          var cluster = new TimedCluster(simulation, machines, ofHours(1));
          cluster.count();
          cluster.setClocks(ofHours(2));
          cluster.start(ofHours(2), 2);
          cluster.sleep(ofSeconds(5));

          assertThat(cluster.count()).isEqualTo(2);
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  default void aJumpOfAllClocksThatIsFollowedExpiresNothing() {
    run(
        3,
        ofHours(1),
        cluster -> {
          cluster.count();
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofSeconds(70));

          assertThat(cluster.count()).isEqualTo(2);
        });
  }

  @Test
  default void aStepOfAllClocksIsFollowedThoughCoordinatorsKeepChanging() {
    run(
        3,
        Duration.ZERO,
        cluster -> {
          cluster.setClocks(ofHours(2));
          for (int turn = 0; turn < 4; turn++) {
            cluster.machines.all.forEach(Machine::killCoordinator);
            cluster.machines.all.forEach(Machine::restore);
            cluster.sleep(ofSeconds(40));
          }

          assertThat(cluster.errorOfANewTimestamp()).isEqualTo(ofHours(2).toSeconds());
        });
  }

  @Test
  default void aServerThatIsNotToldOfAStepStampsNoCellThatExpiresEarly() {
    run(
        3,
        ofMinutes(5),
        cluster -> {
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofSeconds(50));
          cluster.machines.loseRepliesToHeartbeats = true;
          cluster.sleep(ofMinutes(5));
          cluster.count();
          cluster.machines.loseRepliesToHeartbeats = false;
          cluster.sleep(ofMinutes(4));

          assertThat(cluster.count()).isEqualTo(2);
        });
  }

  @Test
  default void aStepBackWhileTheEndOfARaisedLimitIsOnItsWayHidesNoNewPut() {
    run(
        3,
        ofHours(1),
        cluster -> {
          cluster.setClocks(ofHours(-2));
          cluster.sleep(ofSeconds(50));
          cluster.machines.lostCommands = WallClockCases::tellsTheEndOfALimit;
          var raise = OperationRequest.alterTable("t", TimedCluster.family(ofDays(1)), List.of());
          cluster.machines.client.admin().submit(raise);
          cluster.sleep(ofSeconds(15));
          cluster.put("r");
          cluster.machines.lostCommands = _ -> false;
          cluster.sleep(ofSeconds(5));

          assertThat(cluster.has("r")).isTrue();
          assertThat(cluster.machines.all)
              .allSatisfy(it -> assertThat(skewSeconds(it)).isBetween(-1.0, 1.0));
        });
  }

  @Test
  default void whatExpiredAfterAStepThatNoServerHeardOfStaysHiddenAtATakeover() {
    run(
        3,
        ofMinutes(2),
        cluster -> {
          cluster.expireAfterAnUnheardStep("r");
          cluster.machines.all.getFirst().startCoordinator();

          for (int look = 0; look < 100; look++) {
            cluster.sleep(Duration.ofMillis(100));
            assertThat(cluster.has("r")).isFalse();
          }
        });
  }

  @Test
  default void whatExpiredAfterAStepThatNoServerHeardOfStaysHiddenAtAColdStart() {
    run(
        3,
        ofMinutes(2),
        cluster -> {
          cluster.expireAfterAnUnheardStep("r");
          cluster.restartAfter(ofSeconds(1));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  default void aRowThatWasStampedAheadGoesNoFurtherAheadAndOthersGetTrueTimestamps() {
    run(
        1,
        Duration.ZERO,
        cluster -> {
          cluster.cutPower(Duration.ZERO);
          cluster.start(ofHours(2), 0);
          long ahead = TimedCluster.stampOfAPut(cluster.table, "ahead");
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofMinutes(2));

          assertThat(TimedCluster.stampOfAPut(cluster.table, "ahead") - ahead).isBetween(1L, 2L);
          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  @KnownBug(id = "C1", failsWith = "expected: 0L but was: 7")
  default void aRowThatWasStampedAheadGetsTrueTimestampsOnceTheClockIsMended() {
    run(
        1,
        Duration.ZERO,
        cluster -> {
          cluster.cutPower(Duration.ZERO);
          cluster.start(ofHours(2), 0);
          cluster.put("probe");
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofMinutes(2));

          assertThat(cluster.errorOfANewTimestamp()).isZero();
        });
  }

  @Test
  default void aCellThatOnlyItsClientTakesForYoungIsRefusedButOldDataIsNot() {
    run(
        1,
        ofMinutes(3),
        cluster -> {
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofMinutes(5));

          assertThatThrownBy(() -> cluster.putAged("r", Duration.ZERO))
              .hasMessageContaining("s behind the cluster's time");
          cluster.putAged("r", ofMinutes(4));
          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  default void aPutFromASlowClockLearnsOfItsRefusalWithinSeconds() {
    run(
        1,
        ofMinutes(3),
        cluster -> {
          SimulatedNode caller = cluster.simulation.driver();
          caller.jumpClock(ofSeconds(-30));
          long start = caller.nanos();

          assertThatThrownBy(() -> cluster.putAged("r", Duration.ZERO))
              .hasMessageContaining("s behind the cluster's time");
          assertThat(caller.since(start)).isLessThan(ofSeconds(3));
        });
  }

  /** The steps are longer and shorter than the limit. The puts come before, in and after each. */
  @Test
  default void aCellThatAClientStampedIsRefusedOrLastsItsLimitThoughAllClocksAreAhead() {
    for (Duration step : List.of(ofHours(2), ofMinutes(1))) {
      run(
          1,
          ofMinutes(3),
          cluster -> {
            cluster.setClocks(step);
            var taken = new ArrayDeque<Long>();
            for (int turn = 0; turn < 30; turn++) {
              long now = cluster.simulation.driver().wallMicros();
              try {
                cluster.putAged("r" + now, Duration.ZERO);
                taken.add(now);
              } catch (RefloatException e) {
                assertThat(e).hasMessageContaining("s behind the cluster's time");
                assertThat(turn).as("turns before the first refusal").isGreaterThan(2);
              }
              taken.removeIf(it -> cluster.simulation.driver().wallMicros() - it > 175_000_000);
              assertThat(taken).allMatch(it -> cluster.has("r" + it));
              cluster.sleep(ofSeconds(20));
            }
          });
    }
  }

  @Test
  default void noLimitOnAgeIsGivenWhileAllClocksAreAheadOfTheOperators() {
    run(
        1,
        Duration.ZERO,
        cluster -> {
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofMinutes(5));
          cluster.putAged("r", Duration.ZERO);

          assertThatThrownBy(() -> cluster.limitAge(ofMinutes(3)))
              .hasMessageContaining("s behind the cluster's time");
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofSeconds(90));
          cluster.limitAge(ofMinutes(3));
          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  default void aCellThatIsPutWhileALimitWaitsForItsTurnIsRefusedOrLasts() {
    run(
        1,
        Duration.ZERO,
        cluster -> {
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofMinutes(5));
          var admin = cluster.machines.client.admin();
          admin.submit(OperationRequest.holdTable("t").withDeadline(ofSeconds(10)));
          cluster.sleep(ofSeconds(1));
          try {
            admin.submit(
                OperationRequest.alterTable("t", TimedCluster.family(ofMinutes(3)), List.of()));
            cluster.putAged("r", Duration.ZERO);
          } catch (RefloatException e) {
            assertThat(e).hasMessageContaining("s behind the cluster's time");
            return;
          }
          cluster.sleep(ofSeconds(20));

          assertThat(cluster.has("r")).as("after 20 s of 180").isTrue();
        });
  }

  /** Its timestamp comes from a clock that no node or client has, such as a sensor's. */
  @Test
  @KnownBug(id = "C4", failsWith = "[the cell with a true timestamp]")
  default void aCellWithATrueTimestampOutlastsClocksThatAreAllAheadWithItsClients() {
    run(
        1,
        ofMinutes(3),
        cluster -> {
          SimulatedNode client = cluster.simulation.node("client");
          client.jumpClock(ofHours(2));
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofMinutes(5));
          long now = cluster.simulation.driver().wallMicros();
          cluster
              .machines
              .clientOn(client)
              .table("t")
              .write(RowChange.of("r").put("f", copyFromUtf8("q"), now, copyFromUtf8("v")));
          cluster.put("stamped by the server");
          cluster.sleep(ofSeconds(170));

          assertThat(cluster.has("stamped by the server")).isTrue();
          assertThat(cluster.has("r")).as("the cell with a true timestamp").isTrue();
        });
  }

  @Test
  default void anExpiredCellStaysHiddenWhenAllClocksGoBack() {
    run(
        1,
        ofSeconds(10),
        cluster -> {
          cluster.put("r");
          cluster.setClocks(ofHours(-2));
          cluster.sleep(ofSeconds(70));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  private static boolean tellsTheEndOfALimit(CommandRequest command) {
    return command.getSchemasList().stream()
        .flatMap(schema -> schema.getFamiliesList().stream())
        .flatMap(family -> family.getFormerList().stream())
        .anyMatch(limits -> limits.getEndedMicros() != 0);
  }

  private static double skewSeconds(Machine machine) {
    return machine.server().metrics().value("refloat_clock_skew_seconds");
  }
}
