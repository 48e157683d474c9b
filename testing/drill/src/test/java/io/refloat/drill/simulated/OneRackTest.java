package io.refloat.drill.simulated;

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
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One host holds seven of a rack's nine machines, and is stopped with the client for 45 s. On it
 * are the shard's server, that server's six nearest witnesses and the file nodes of its log.
 */
class OneRackTest {
  private static final Duration AGE = ofSeconds(30);
  private static final int MACHINES = 9;
  private static final int ON_THE_HOST = 7;

  @ParameterizedTest
  @EnumSource(names = {"WITHOUT_CLOCKS", "ON_THE_SAME_MACHINES"})
  void timestampsAreTrueAtOnce(Storage storage) {
    wake(storage, AGE, _ -> {}, OneRackTest::stampsTruly);
    wake(storage, Duration.ZERO, _ -> {}, OneRackTest::stampsTruly);
  }

  @Test
  void soTheyAreIfTheMachinesThatRanOnAreSlowToAnswer() {
    wake(
        Storage.ON_THE_SAME_MACHINES,
        Duration.ZERO,
        cluster ->
            ranOn(cluster).forEach(it -> cluster.simulation.links().delay("" + it, ofMillis(700))),
        OneRackTest::stampsTruly);
  }

  @Test
  void soTheyAreIfTheHostsNetworkIsBackOnlyLater() {
    wake(
        Storage.WITHOUT_CLOCKS,
        Duration.ZERO,
        cluster -> {
          var isBack = new CompletableFuture<Fate>();
          ranOn(cluster).forEach(cluster.machines::cutFromTheOthers);
          cluster.machines.faultsOfStorage = (_, _) -> isBack.join();
          cluster.simulation.driver().after(ofSeconds(7), cluster.simulation.links()::heal);
          cluster.simulation.driver().after(ofSeconds(7), () -> isBack.complete(Fate.PROMPT));
        },
        OneRackTest::stampsTruly);
  }

  @Test
  void soTheyAreIfOnlyFileNodesRanOn() {
    wake(
        Storage.ON_THE_SAME_MACHINES,
        Duration.ZERO,
        cluster -> ranOn(cluster).forEach(it -> it.server().kill()),
        OneRackTest::stampsTruly);
  }

  @Test
  void soTheyAreIfThoseMachinesHadBeenGivenUpInACutThatHasHealed() {
    wake(
        Storage.WITHOUT_CLOCKS,
        Duration.ZERO,
        cluster -> {
          ranOn(cluster).forEach(cluster.machines::cutFromTheOthers);
          stampsTruly(cluster, cluster.table);
        },
        cluster -> cluster.simulation.links().heal(),
        OneRackTest::stampsTruly);
  }

  @Test
  void aCellThatExpiredMeanwhileIsNotShown() {
    wake(
        Storage.ON_THE_SAME_MACHINES,
        AGE,
        _ -> {},
        (_, table) -> assertThat(table.get("r")).isEmpty());
  }

  @Test
  void machinesThatStaySilentGetTheLongWaitOnlyOnce() {
    Simulation.run(
        1,
        simulation -> {
          TimedCluster cluster = start(simulation, Storage.ON_THE_SAME_MACHINES, Duration.ZERO);
          stampsTruly(cluster, cluster.table);
          cluster.machines.all.forEach(Machine::killCoordinator);
          ranOn(cluster).forEach(it -> it.processes().forEach(SimulatedNode::pause));
          stampsTruly(cluster, cluster.table);

          for (int turn = 0; turn < 20; turn++) {
            cluster.sleep(ofMillis(300));
            Duration began = simulation.elapsed();
            stampsTruly(cluster, cluster.table);
            assertThat(simulation.elapsed().minus(began))
                .as("a put and a get")
                .isLessThan(ofMillis(150));
          }
        });
  }

  private static void wake(
      Storage storage, Duration age, Script asItWakes, BiConsumer<TimedCluster, Table> check) {
    wake(storage, age, _ -> {}, asItWakes, check);
  }

  private static void wake(
      Storage storage,
      Duration age,
      Script beforeItStops,
      Script asItWakes,
      BiConsumer<TimedCluster, Table> check) {
    Simulation.run(
        1,
        simulation -> {
          TimedCluster cluster = start(simulation, storage, age);
          List<Machine> host = cluster.machines.all.subList(0, ON_THE_HOST);
          SimulatedNode client = simulation.node("client");
          Table table = cluster.machines.clientOn(client).table("t");
          stampsTruly(cluster, table);
          stampsTruly(cluster, cluster.table);
          cluster.machines.all.forEach(Machine::killCoordinator);
          beforeItStops.run(cluster);

          client.suspend();
          host.forEach(it -> it.processes().forEach(SimulatedNode::suspend));
          cluster.sleep(ofSeconds(45));
          asItWakes.run(cluster);
          host.forEach(it -> it.processes().forEach(SimulatedNode::resume));
          client.resume();

          check.accept(cluster, table);
        });
  }

  private static TimedCluster start(Simulation simulation, Storage storage, Duration age)
      throws InterruptedException {
    var cluster = new TimedCluster(simulation, new Machines(simulation, MACHINES, storage), age);
    cluster.moveTo(cluster.machines.all.getFirst());
    return cluster;
  }

  private static List<Machine> ranOn(TimedCluster cluster) {
    return cluster.machines.all.subList(ON_THE_HOST, MACHINES);
  }

  private static void stampsTruly(TimedCluster cluster, Table table) {
    long sent = cluster.simulation.driver().wallMicros();
    table.write(RowChange.of("r").put("f", "q", "v"));
    long stamp = table.get("r").orElseThrow().cells().getFirst().timestampMicros();
    assertThat((sent - stamp) / 1_000).as("milliseconds behind").isLessThan(20);
  }
}
