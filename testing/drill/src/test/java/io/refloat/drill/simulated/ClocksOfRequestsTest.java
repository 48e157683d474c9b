package io.refloat.drill.simulated;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.Machines.Machine;
import io.refloat.drill.simulated.Machines.Storage;
import io.refloat.drill.simulated.TimedCluster.Script;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.Faults.Fate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A request's second clock is that of a file node which holds the log. */
class ClocksOfRequestsTest {
  private static final Duration AGE = ofSeconds(30);

  @Test
  void noOrdinaryRequestWaitsForWitnessesEvenIfItsClientsClockIsWrong() {
    for (int owner = 0; owner < 3; owner++) {
      int index = owner;
      run(
          AGE,
          cluster -> {
            cluster.moveTo(cluster.machines.all.get(index));
            SimulatedNode client = cluster.simulation.node("client");
            client.jumpClock(ofHours(2));
            Table table = cluster.machines.clientOn(client).table("t");
            millisBehind(cluster, table);

            for (int turn = 0; turn < 100; turn++) {
              cluster.sleep(ofMillis(7L * turn));
              assertThat(millisBehind(cluster, table)).isBetween(-20L, 20L);
            }

            assertThat(waits(cluster)).isZero();

            cluster.ownerOfTheTable().jumpClock(ofSeconds(1));
            millisBehind(cluster, table);
            assertThat(waits(cluster)).as("once its clock is in doubt").isPositive();
          });
    }
  }

  @Test
  void aClientThatWasSuspendedWithItsServerVouchesForNothing() {
    stampsRightAfterASuspension(AGE, "machine-3", ofSeconds(45), true);
  }

  /** Two virtual machines of one host. Nothing that reaches the server shows the suspension. */
  @Test
  void norDoesOneOnAnotherMachineThatWasSuspendedForJustAsLong() {
    stampsRightAfterASuspension(AGE, "client", ofSeconds(45), true);
  }

  @Test
  void norDoesItForATableWithNoLimitOnAge() {
    stampsRightAfterASuspension(Duration.ZERO, "client", ofSeconds(45), true);
  }

  /** With the client, the host has another server, and any file node of those two machines. */
  @ParameterizedTest
  @EnumSource
  void aWholeHostWakesToTrueTimestampsOnAnyStorage(Storage storage) {
    for (Duration age : List.of(AGE, Duration.ZERO)) {
      Simulation.run(
          1,
          simulation -> {
            var cluster = new TimedCluster(simulation, new Machines(simulation, 5, storage), age);
            List<Machine> host = cluster.machines.all.subList(2, 4);
            cluster.moveTo(host.getFirst());
            SimulatedNode client = simulation.node("client");
            Table table = cluster.machines.clientOn(client).table("t");
            millisBehind(cluster, table);
            cluster.machines.all.forEach(Machine::killCoordinator);

            client.suspend();
            host.forEach(it -> it.processes().forEach(SimulatedNode::suspend));
            cluster.sleep(ofSeconds(45));
            host.forEach(it -> it.processes().forEach(SimulatedNode::resume));
            client.resume();

            assertThat(millisBehind(cluster, table)).isBetween(-200L, 20L);
          });
    }
  }

  @Test
  void onStorageWithoutClocksAWriteWaitsForTheNetworkBeforeItGivesTheWitnessesUp() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new TimedCluster(simulation, new Machines(simulation, 3), Duration.ZERO);
          Machine owner = cluster.machines.all.getLast();
          cluster.moveTo(owner);
          SimulatedNode client = simulation.node(owner.toString());
          Table table = cluster.machines.clientOn(client).table("t");
          millisBehind(cluster, table);
          cluster.machines.all.forEach(Machine::killCoordinator);
          client.suspend();
          owner.suspendServer(ofSeconds(45));
          client.resume();

          var isBack = new CompletableFuture<Fate>();
          cluster.machines.cutFromTheOthers(owner);
          cluster.machines.faultsOfStorage = (_, _) -> isBack.join();
          simulation.driver().after(ofSeconds(7), simulation.links()::heal);
          simulation.driver().after(ofSeconds(7), () -> isBack.complete(Fate.PROMPT));

          assertThat(millisBehind(cluster, table)).isNotPositive();
        });
  }

  @Test
  void aClientElsewhereShowsEvenABriefSuspension() {
    stampsRightAfterASuspension(AGE, "client", ofMillis(300), false);
  }

  @Test
  void itShowsALongOneToATableWithNoLimitOnAgeToo() {
    stampsRightAfterASuspension(Duration.ZERO, "client", ofSeconds(45), false);
  }

  @Test
  void aClientWhoseClockHasLeaptBearsOutNoWallClockThatIsWrongByAnotherAmount() {
    run(
        AGE,
        cluster -> {
          SimulatedNode client = cluster.simulation.node("client");
          Table table = cluster.machines.clientOn(client).table("t");
          millisBehind(cluster, table);
          client.leap(ofHours(2));
          assertThat(millisBehind(cluster, table)).isBetween(-20L, 20L);

          cluster.setClocks(ofHours(1));
          assertThat(millisBehind(cluster, table)).isBetween(-20L, 20L);
        });
  }

  @Test
  void norDoesOneWhoseWallClockJumpsWithAllOthers() {
    run(
        AGE,
        cluster -> {
          SimulatedNode client = cluster.simulation.node("client");
          Table table = cluster.machines.clientOn(client).table("t");
          millisBehind(cluster, table);
          client.jumpClock(ofHours(2));
          cluster.setClocks(ofHours(2));
          cluster.sleep(ofSeconds(10));

          assertThat(millisBehind(cluster, table)).isBetween(-20L, 20L);
        });
  }

  private static void stampsRightAfterASuspension(
      Duration age, String host, Duration length, boolean withClient) {
    run(
        age,
        cluster -> {
          Machine owner = cluster.machines.all.getLast();
          cluster.moveTo(owner);
          SimulatedNode client = cluster.simulation.node(host);
          Table table = cluster.machines.clientOn(client).table("t");
          millisBehind(cluster, table);
          cluster.machines.all.forEach(Machine::killCoordinator);
          List<SimulatedNode> stopped =
              withClient ? List.of(owner.server(), client) : List.of(owner.server());
          stopped.forEach(SimulatedNode::suspend);
          cluster.sleep(length);
          stopped.forEach(SimulatedNode::resume);

          assertThat(millisBehind(cluster, table)).isBetween(-20L, 20L);
        });
  }

  private static long millisBehind(TimedCluster cluster, Table table) {
    long sent = cluster.simulation.driver().wallMicros();
    table.write(RowChange.of("r").put("f", "q", "v"));
    return table
        .get("r")
        .map(row -> (sent - row.cells().getFirst().timestampMicros()) / 1_000)
        .orElse(Long.MAX_VALUE);
  }

  private static double waits(TimedCluster cluster) {
    return cluster.ownerOfTheTable().metrics().value("refloat_time_confirmation_waits_total");
  }

  private static void run(Duration age, Script script) {
    Simulation.run(
        1,
        it ->
            script.run(new TimedCluster(it, new Machines(it, 3, Storage.ON_OTHER_MACHINES), age)));
  }
}
