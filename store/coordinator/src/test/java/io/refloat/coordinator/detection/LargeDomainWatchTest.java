package io.refloat.coordinator.detection;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.Routes;
import io.refloat.protocol.probes.Observations;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fifteen racks of ten machines, each with four servers and a file node. A server that is suspected
 * has its log sealed, and its heirs begin to read. All times are virtual.
 */
class LargeDomainWatchTest {
  private static final Address OWN = new Address("coordinator", 1);
  private static final Address STANDBY = new Address("standby", 1);
  private static final int WITH_A_STANDBY = 14;
  private static final int NODES_ON_A_MACHINE = 5;

  /** About what Linux's usual limit on a socket's buffer holds. */
  private static final int BUFFERED_ECHOES = 256;

  private final Map<String, SimulatedNode> machines = new TreeMap<>();
  private final SilenceFeed feed = new SilenceFeed();
  private final Set<String> everSuspected = new HashSet<>();
  private final Set<String> everLost = new HashSet<>();
  private final Queue<Runnable> unread = new ArrayDeque<>();
  private boolean isReadingSlowly;
  private int probes;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 9})
  void aCoordinatorThatReadsItsEchoesSlowlySuspectsNobody(int echoesPerMilli) {
    run(
        simulation -> {
          isReadingSlowly = true;
          sleep(simulation, 100);
          for (int millis = 0; millis < 1_500; millis++) {
            read(echoesPerMilli);
            sleep(simulation, 1);
          }
          isReadingSlowly = false;
          read(BUFFERED_ECHOES);
          sleep(simulation, 300);

          assertThat(everSuspected).isEmpty();
        });
  }

  /** Its link is then probably full. A round at rest has three probes for each rack. */
  @ParameterizedTest
  @CsvSource({"0, 45", "25, 110", "60, 110"})
  void echoesThatComeLateDoNotMultiplyTheProbes(int oneWayMillis, int mostInARound) {
    run(
        simulation -> {
          simulation.links().delay(OWN.host(), ofMillis(oneWayMillis));
          probes = 0;
          sleep(simulation, 2_000);
          assertThat(probes / Timeouts.PROBES_PER_SILENCE).isLessThanOrEqualTo(mostInARound);
          assertThat(everSuspected).isEmpty();
        });
  }

  @Test
  void aRackWhoseLastEchoesComeLateGetsAQuickVerdict() {
    run(
        simulation -> {
          pause(machinesIn(WITH_A_STANDBY));
          sleep(simulation, 800);
          requireNonNull(machines.get(STANDBY.host())).pause();
          assertLostWithin(simulation, WITH_A_STANDBY, 205);
        });
  }

  @Test
  void aMachineThatIsLostWhileEchoesComeLateIsFound() {
    run(
        simulation -> {
          simulation.links().delay(OWN.host(), ofMillis(30));
          sleep(simulation, 500);
          machinesIn(7).getFirst().pause();
          sleep(simulation, 1_000);
          assertThat(everLost).hasSize(NODES_ON_A_MACHINE);
        });
  }

  /** The observers then do not hear the coordinator in time either. */
  @ParameterizedTest
  @CsvSource({"30, 400", "100, 750"})
  void soIsARack(int oneWayMillis, int withinMillis) {
    run(
        simulation -> {
          simulation.links().delay(OWN.host(), ofMillis(oneWayMillis));
          sleep(simulation, 1_500);
          pause(machinesIn(7));
          assertLostWithin(simulation, 7, withinMillis);
          assertThat(everSuspected).hasSize(10 * NODES_ON_A_MACHINE);
        });
  }

  /** As in a flush of the whole cluster. The first or the last to stall is taken to be alone. */
  @ParameterizedTest
  @CsvSource({"10, 350", "60, 350", "60, 800"})
  void machinesThatStallAllOverTheClusterAreHardlySuspected(int percent, int longestMillis) {
    run(
        simulation -> {
          for (SimulatedNode machine : machines.values()) {
            if (simulation.random().nextInt(100) < percent) {
              long from = simulation.random().nextInt(100);
              long length = simulation.random().nextInt(100, longestMillis);
              simulation.driver().after(ofMillis(from), machine::pause);
              simulation.driver().after(ofMillis(from + length), machine::resume);
            }
          }
          sleep(simulation, 1_200);

          assertThat(everSuspected).hasSizeLessThanOrEqualTo(2 * NODES_ON_A_MACHINE);
          assertThat(everLost).isEmpty();
        });
  }

  @Test
  void aRackThatIsLostAmidSuchStallsGetsItsVerdictAsSoonAsEver() {
    run(
        simulation -> {
          IntStream.range(8, 14).forEach(it -> pause(machinesIn(it).subList(0, 6)));
          sleep(simulation, 300);
          pause(machinesIn(7));

          assertLostWithin(simulation, 7, 205);
        });
  }

  @Test
  void aMachineThatStallsAmidARacksRecoveryIsNotSuspectedAndOneThatIsLostIsFound() {
    run(
        simulation -> {
          pause(machinesIn(7));
          sleep(simulation, 400);
          SimulatedNode heir = machinesIn(3).getFirst();
          heir.pause();
          sleep(simulation, 380);
          heir.resume();
          sleep(simulation, 100);
          assertThat(everSuspected).hasSize(10 * NODES_ON_A_MACHINE);

          pause(machinesIn(4));
          sleep(simulation, 540);
          assertThat(feed.current().lostRacks()).containsExactlyInAnyOrder(rackOf(4), rackOf(7));
        });
  }

  @Test
  void theRacksOfAZoneAreSuspectedAsSoonAsOneWouldBe() {
    run(
        simulation -> {
          IntStream.range(7, 12).forEach(it -> pause(machinesIn(it)));
          sleep(simulation, 105);
          assertThat(feed.current().suspectedRacks()).hasSize(5);
          sleep(simulation, 100);
          assertThat(feed.current().lostRacks()).hasSize(5);
        });
  }

  @Test
  void observersThatHaveNothingToSayAreReplacedByOthers() {
    run(
        simulation -> {
          IntStream.range(0, 3).forEach(it -> simulation.links().ignore(hostOf(it, 0), OWN.host()));
          pause(machinesIn(7));

          assertLostWithin(simulation, 7, 375);
        });
  }

  @Test
  void anObserversLateWordFromBeforeACutDoesNotAnswerTheSecondQuestion() {
    run(
        simulation -> {
          machinesIn(7).forEach(it -> simulation.links().ignore(OWN.host(), it.host()));
          sleep(simulation, 90);
          SimulatedNode observer = machinesIn(0).getFirst();
          observer.pause();
          simulation.driver().after(ofMillis(180), observer::resume);
          pause(machinesIn(7));

          assertLostWithin(simulation, 7, 285);
        });
  }

  @Test
  void aRackWhoseLastMachineToBeCutOffHasNoFileNodeGetsAQuickVerdict() {
    run(
        simulation -> {
          pause(machinesIn(WITH_A_STANDBY));
          sleep(simulation, 150);
          requireNonNull(machines.get(STANDBY.host())).pause();

          assertLostWithin(simulation, WITH_A_STANDBY, 205);
        });
  }

  private void assertLostWithin(Simulation simulation, int rack, int millis)
      throws InterruptedException {
    sleep(simulation, millis);
    assertThat(feed.current().lostRacks()).containsExactly(rackOf(rack));
  }

  private static void pause(List<SimulatedNode> some) {
    some.forEach(SimulatedNode::pause);
  }

  private void run(Simulation.Script script) {
    feed.subscribe(it -> everSuspected.addAll(it.suspected()));
    feed.subscribe(it -> everLost.addAll(it.lost()));
    Simulation.run(
        1,
        simulation -> {
          var nodes = new ArrayList<WatchedNode>();
          for (int machine = 0; machine < 150; machine++) {
            nodes.addAll(startMachine(simulation, machine / 10, machine % 10));
          }
          SimulatedNode standby = simulation.node(STANDBY.host());
          standby.network().listen(STANDBY, new Routes());
          machines.put(STANDBY.host(), standby);
          nodes.add(new WatchedNode(STANDBY, rackOf(WITH_A_STANDBY), false));
          SimulatedNode own = simulation.node(OWN.host());
          own.network().listen(OWN, new Routes());
          try (var _ =
              new DomainWatch(OWN, () -> nodes, feed, own, buffered(own), Timeouts.DEFAULT)) {
            sleep(simulation, 1_500);
            script.run(simulation);
          }
        });
  }

  private List<WatchedNode> startMachine(Simulation simulation, int rack, int number) {
    SimulatedNode machine = simulation.node(hostOf(rack, number));
    machines.put(machine.host(), machine);
    Network network = machine.network();
    var nodes = new ArrayList<WatchedNode>();
    for (int port = 1; port <= NODES_ON_A_MACHINE; port++) {
      var address = new Address(machine.host(), port);
      Routes routes = NodeVersions.addTo(new Routes(), network.version());
      network.listen(address, Observations.addTo(routes, network, machine));
      nodes.add(new WatchedNode(address, rackOf(rack), port == NODES_ON_A_MACHINE));
    }
    return nodes;
  }

  private Network buffered(SimulatedNode node) {
    return Reflection.newProxy(
        Network.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("probe")) {
            return method.invoke(node.network(), arguments);
          }
          probes++;
          node.network().probe((Address) arguments[0], () -> arrived((Runnable) arguments[1]));
          return null;
        });
  }

  private void arrived(Runnable echo) {
    if (!isReadingSlowly) {
      echo.run();
    } else if (unread.size() < BUFFERED_ECHOES) {
      unread.add(echo);
    }
  }

  private void read(int most) {
    for (int i = 0; i < most && !unread.isEmpty(); i++) {
      unread.remove().run();
    }
  }

  private List<SimulatedNode> machinesIn(int rack) {
    return IntStream.range(0, 10)
        .mapToObj(it -> requireNonNull(machines.get(hostOf(rack, it))))
        .toList();
  }

  private static String rackOf(int rack) {
    return "r%02d".formatted(rack);
  }

  private static String hostOf(int rack, int number) {
    return rackOf(rack) + "m" + number;
  }

  private static void sleep(Simulation simulation, int millis) throws InterruptedException {
    simulation.driver().sleep(ofMillis(millis));
  }
}
