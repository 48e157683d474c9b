package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.drill.simulated.Machines.Storage;
import io.refloat.drill.simulated.TimedCluster.Script;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.Address;
import io.refloat.protocol.clock.CompareRequest;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only its clients can tell the last machine of a cluster that its clock runs fast. */
class LoneMachineTest {
  private static final Duration AGE = ofSeconds(30);

  @ParameterizedTest
  @CsvSource({"2, 0", "2, 200", "10, 0", "60, 0"})
  void cellsAgeAtTheRateOfAnIdleClient(int rate, int delayMillis) {
    run(
        cluster -> {
          cluster.simulation.links().delay(only(cluster).toString(), ofMillis(delayMillis));
          runAt(cluster, rate);
          cluster.sleep(AGE.minusSeconds(2));

          assertThat(cluster.has("r")).isTrue();
        });
  }

  @Test
  void theyStillExpire() {
    run(
        cluster -> {
          runAt(cluster, 2);
          cluster.sleep(AGE.plusSeconds(2));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theGainOutlastsAPowerCut(boolean hasCoordinator) {
    run(
        cluster -> {
          if (!hasCoordinator) {
            only(cluster).killCoordinator();
          }
          runAt(cluster, 3);
          cluster.sleep(ofSeconds(15));
          assertThat(cluster.has("r")).as("before").isTrue();
          cluster.restartAfter(Duration.ZERO);

          assertThat(cluster.has("r")).as("after").isTrue();
        });
  }

  @Test
  void aGainThatSeveralClientsAndServersFindCountsOnce() {
    run(
        cluster -> {
          only(cluster).startSecondServer();
          for (int i = 0; i < 6; i++) {
            cluster.machines.clientOn(cluster.simulation.node("client-" + i)).table("t").get("r");
          }
          runAt(cluster, 3);
          cluster.sleep(ofSeconds(10));
          runAt(cluster, 1);
          cluster.sleep(AGE.minusSeconds(12));
          assertThat(cluster.has("r")).isTrue();
          cluster.sleep(ofSeconds(4));

          assertThat(cluster.has("r")).isFalse();
        });
  }

  /** Other virtual machines of the faulty host have the same rate, and were there first. */
  @Test
  void oneSoundClientIsEnoughBesideFourThatAreAsFast() {
    run(
        cluster -> {
          cluster.machines.client.close();
          cluster.sleep(ofSeconds(5));
          List<SimulatedNode> fast =
              IntStream.range(0, 4).mapToObj(i -> cluster.simulation.node("guest-" + i)).toList();
          fast.forEach(it -> cluster.machines.clientOn(it).table("t").get("r"));
          cluster.sleep(ofSeconds(10));
          var table = cluster.machines.clientOn(cluster.simulation.node("client")).table("t");
          table.write(RowChange.of("s").put("f", "q", "v"));

          runAt(cluster, 2);
          fast.forEach(it -> it.runAt(2));
          cluster.sleep(AGE.minusSeconds(10));

          assertThat(table.get("s")).as("for the sound client").isPresent();
        });
  }

  @Test
  void aClientThatIsSuspendedOrDelayedPutsOffNoExpiry() {
    run(
        cluster -> {
          SimulatedNode client = cluster.simulation.node("client");
          cluster.machines.clientOn(client).table("t").write(RowChange.of("s").put("f", "q", "v"));
          for (int i = 0; i < 4; i++) {
            cluster.sleep(ofSeconds(3));
            client.suspend();
            cluster.sleep(ofSeconds(5));
            client.resume();
            cluster.simulation.links().delay("client", ofMillis(i % 2 * 100L));
          }

          assertThat(cluster.has("r")).isFalse();
        });
  }

  @ParameterizedTest
  @CsvSource({"2, 100, 1", "10, 100, 1", "2, 3000, 1", "2, 3000, 12"})
  void cellsAgeAtTheRateOfAnOlderClientThatWrites(int rate, int pauseMillis, int burst) {
    run(
        cluster -> {
          Table table = onlyAnOlderClient(cluster, cluster.simulation.node("older"));
          runAt(cluster, rate);
          keepWriting(cluster, table, AGE.minusSeconds(7), ofMillis(pauseMillis), burst);
          assertThat(table.get("r")).as("before its limit").isPresent();
          keepWriting(cluster, table, ofSeconds(9), ofMillis(pauseMillis), burst);

          assertThat(table.get("r")).as("after it").isEmpty();
        });
  }

  @Test
  void anOlderClientThatIsSuspendedOrDelayedPutsOffNoExpiry() {
    run(
        cluster -> {
          SimulatedNode client = cluster.simulation.node("older");
          Table table = onlyAnOlderClient(cluster, client);
          keepWriting(cluster, table, ofSeconds(2), ofMillis(100), 1);
          client.suspend();
          cluster.sleep(ofSeconds(10));
          client.resume();
          for (int i = 0; i < 10; i++) {
            cluster.simulation.links().delay("older", ofMillis(i % 2 * 200L));
            keepWriting(cluster, table, ofSeconds(2), ofMillis(100), 1);
          }

          assertThat(table.get("r")).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cellsAgeAtTheRateOfAMachineWhoseClientsMakeOneCallEach(boolean areOlderWriters) {
    run(
        cluster -> {
          cluster.machines.client.close();
          runAt(cluster, 2);
          for (int i = 0; i < AGE.toSeconds() - 5; i++) {
            SimulatedNode node = cluster.simulation.node("scripts");
            try (var client =
                areOlderWriters ? olderClient(cluster, node) : cluster.machines.clientOn(node)) {
              if (areOlderWriters) {
                client.table("t").write(RowChange.of("other").put("f", "q", "v"));
              }
              assertThat(client.table("t").get("r")).as("after %d s", i).isPresent();
            }
            cluster.sleep(ofSeconds(1));
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void cellsAgeAtTheRateOfAGatewaysCallerThoughItsWallClockIsSetBack(int rate) {
    run(
        cluster -> {
          cluster.machines.client.close();
          SimulatedNode gateway = cluster.simulation.node(only(cluster).toString());
          SimulatedNode caller = cluster.simulation.node("caller");
          RefloatClient client = cluster.machines.clientOn(gateway);
          Table table = client.table("t");
          runAt(cluster, rate);
          gateway.runAt(rate);
          for (int i = 0; i < AGE.toSeconds() + 2; i++) {
            caller.jumpClock(i == 5 ? Duration.ofHours(-1) : ofMillis(1));
            client.showCallersClock(1, caller.wallMicros());
            client.showCallersClock(2, gateway.wallMicros());
            if (i < AGE.toSeconds() - 5) {
              assertThat(table.get("r")).as("after %d s", i).isPresent();
            }
            cluster.sleep(ofSeconds(1));
          }

          assertThat(table.get("r")).as("after its limit").isEmpty();
        });
  }

  @Test
  void aGatewaysCallersWhoseClocksDifferPutOffNoExpiry() {
    run(
        cluster -> {
          for (int i = 0; i < AGE.toSeconds() + 2; i++) {
            long now = cluster.simulation.driver().wallMicros();
            cluster.machines.client.showCallersClock(1, now - i % 3 * 500_000L);
            cluster.machines.client.showCallersClock(2 + i % 10, now - i % 10 * 900_000L);
            cluster.sleep(ofSeconds(1));
          }

          assertThat(cluster.has("r")).isFalse();
        });
  }

  /** The sound machine of two is cut off, or without power, as the fast one makes a cold start. */
  @ParameterizedTest
  @ValueSource(longs = {9306, 9309})
  void overlappingFaultsExpireNothingEarly(long seed) {
    var worst = MixedFaultsRun.of(seed, MixedFaultsRun.World.RATES, Storage.ON_THE_SAME_MACHINES);

    assertThat(worst.cellsBack()).isZero();
    assertThat(worst.early()).isLessThanOrEqualTo(2_000);
  }

  /** The machine sees the same as a sound one does in twice the time. */
  @Test
  @KnownBug(id = "C48", failsWith = "[for a new client]")
  void cellsLastThoughNoClientIsConnected() {
    run(
        cluster -> {
          cluster.machines.client.close();
          runAt(cluster, 2);
          cluster.sleep(AGE.minusSeconds(10));
          runAt(cluster, 1);

          var table = cluster.machines.clientOn(cluster.simulation.node("client")).table("t");
          assertThat(table.get("r")).as("for a new client").isPresent();
        });
  }

  @Test
  void andGoEarlyByNoMoreThanItsClockGains() {
    run(
        cluster -> {
          cluster.machines.client.close();
          runAt(cluster, 2);
          cluster.sleep(ofSeconds(10));
          runAt(cluster, 1);
          var table = cluster.machines.clientOn(cluster.simulation.node("client")).table("t");

          cluster.sleep(AGE.minusSeconds(22));
          assertThat(table.get("r")).isPresent();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHOUT_CLOCKS", "ON_THE_SAME_MACHINES"})
  void onTheLastOfSeveralMachinesCellsStopAgeingUntilAnotherClockAnswers(Storage storage) {
    runOnTheLastOfThree(
        storage,
        cluster -> {
          cluster.put("r");
          cluster.machines.client.close();
          runAt(cluster, 4);
          cluster.sleep(AGE);
          runAt(cluster, 1);

          var table = cluster.machines.clientOn(cluster.simulation.node("client")).table("t");
          assertThat(table.get("r")).as("for a new client").isPresent();
          cluster.sleep(AGE.plusSeconds(5));
          assertThat(table.get("r")).as("a limit after that client came").isEmpty();
        });
  }

  @Test
  void norDoTheyAgeWithoutItsCoordinator() {
    runOnTheLastOfThree(
        Storage.WITHOUT_CLOCKS,
        cluster -> {
          cluster.put("r");
          cluster.machines.client.close();
          only(cluster).killCoordinator();
          runAt(cluster, 4);
          cluster.sleep(AGE);
          runAt(cluster, 1);
          only(cluster).restore();

          var table = cluster.machines.clientOn(cluster.simulation.node("client")).table("t");
          assertThat(table.get("r")).isPresent();
        });
  }

  @Test
  void theyAgeAgainOnceTheOtherMachinesAreBack() {
    runOnTheLastOfThree(
        Storage.WITHOUT_CLOCKS,
        cluster -> {
          cluster.put("r");
          cluster.machines.client.close();
          cluster.sleep(AGE.multipliedBy(2));
          cluster.start(Duration.ZERO, 1, 2);
          cluster.sleep(AGE.plusSeconds(5));

          var table = cluster.machines.clientOn(cluster.simulation.node("client")).table("t");
          assertThat(table.get("r")).isEmpty();
        });
  }

  /** The time makes several steps while the row's pieces are on their way. */
  @Test
  void aClientOnThatMachineCanStillReadARowOfManyPieces() {
    runOnTheLastOfThree(
        Storage.WITHOUT_CLOCKS,
        cluster -> {
          cluster.machines.client.close();
          String machine = only(cluster).toString();
          Table table = cluster.machines.clientOn(cluster.simulation.node(machine)).table("t");
          for (int i = 0; i < 12; i++) {
            table.write(RowChange.of("wide").put("f", "q" + i, "x".repeat(900_000)));
          }
          cluster.sleep(ofSeconds(10));
          cluster.simulation.links().delay(machine, ofMillis(100));

          assertThat(table.get("wide").orElseThrow().cells()).hasSize(12);
        });
  }

  /** Tokens go by the same clock. */
  @Test
  void norDoesAnUndoAgeOnThatMachine() {
    runOnTheLastOfThree(
        Storage.WITHOUT_CLOCKS,
        cluster -> {
          Admin admin = cluster.machines.client.admin();
          admin.run(OperationRequest.truncateTable("t"));
          Duration before = undoLeft(cluster, admin);
          cluster.machines.client.close();
          runAt(cluster, 4);
          cluster.sleep(Duration.ofMinutes(1));
          runAt(cluster, 1);

          RefloatClient client = cluster.machines.clientOn(cluster.simulation.node("client"));
          client.table("t").get("r");
          admin = client.admin();
          assertThat(before.minus(undoLeft(cluster, admin))).isLessThan(ofSeconds(15));
          cluster.sleep(Duration.ofMinutes(1));
          assertThat(before.minus(undoLeft(cluster, admin)))
              .as("a minute after a client came")
              .isBetween(ofSeconds(55), ofSeconds(75));
        });
  }

  private static Duration undoLeft(TimedCluster cluster, Admin admin) {
    long expires = admin.snapshots().getFirst().getExpiresMicros();
    return Duration.of(expires - only(cluster).coordinator().wallMicros(), ChronoUnit.MICROS);
  }

  private static void runOnTheLastOfThree(Storage storage, Script script) {
    Simulation.run(
        1,
        it -> {
          var cluster = new TimedCluster(it, new Machines(it, 3, storage), AGE);
          cluster.put("connects the client");
          cluster.machines.all.stream().skip(1).forEach(Machine::cutPower);
          cluster.sleep(ofSeconds(40));
          script.run(cluster);
        });
  }

  private static Table onlyAnOlderClient(TimedCluster cluster, SimulatedNode node) {
    cluster.machines.client.close();
    return olderClient(cluster, node).table("t");
  }

  /** As one of the first release, it compares no clocks and shows none but by its stamps. */
  private static RefloatClient olderClient(TimedCluster cluster, SimulatedNode node) {
    var network =
        new ForwardingNetwork(node.network()) {
          @Override
          @SuppressWarnings("unchecked")
          public <Q, R> CompletableFuture<R> call(
              Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
            if (request instanceof WriteRequest write) {
              var bare = write.toBuilder().clearMachine().clearWallMicros().clearTimeSeenMicros();
              return network.call(to, method, (Q) bare.clearSinceSeenMicros().build(), timeout);
            }
            return request instanceof CompareRequest
                ? new CompletableFuture<>()
                : network.call(to, method, request, timeout);
          }
        };
    return cluster.machines.clientOn(node, network);
  }

  private static void keepWriting(
      TimedCluster cluster, Table table, Duration length, Duration pause, int burst)
      throws InterruptedException {
    long end = cluster.simulation.driver().nanos() + length.toNanos();
    for (int i = 0; cluster.simulation.driver().nanos() < end; i++) {
      cluster.sleep(i > 0 && i % burst == 0 ? pause : ofMillis(100));
      table.write(RowChange.of("other").put("f", "q", "v"));
    }
  }

  private static Machine only(TimedCluster cluster) {
    return cluster.machines.all.getFirst();
  }

  private static void runAt(TimedCluster cluster, int rate) {
    only(cluster).processes().forEach(it -> it.runAt(rate));
  }

  /** Begins just after the row {@code r} was put. */
  private static void run(Script script) {
    Simulation.run(
        1,
        it -> {
          var cluster =
              new TimedCluster(it, new Machines(it, 1, Storage.ON_THE_SAME_MACHINES), AGE);
          cluster.put("r");
          script.run(cluster);
        });
  }
}
