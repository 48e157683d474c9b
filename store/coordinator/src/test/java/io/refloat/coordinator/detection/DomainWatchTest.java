package io.refloat.coordinator.detection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.refloat.environment.SilenceFeed;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.NodeVersions;
import io.refloat.protocol.Routes;
import io.refloat.protocol.probes.Observations;
import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Racks a to d each have one machine, with a server and a file node. All times are virtual. */
class DomainWatchTest {
  private final Map<WatchedNode, SimulatedNode> nodes = new LinkedHashMap<>();
  private final Map<String, String> racksByHost =
      new TreeMap<>(Map.of("a", "a", "b", "b", "c", "c", "d", "d"));
  private final List<WatchedNode> loners = new ArrayList<>();
  private final SilenceFeed feed = new SilenceFeed();
  private final Set<String> everLost = new HashSet<>();
  private final Set<String> droppingDatagrams = new HashSet<>();

  @Test
  void aRackIsSuspectedThenLostAndTheHintIsWithdrawnInTheEnd() {
    run(
        simulation -> {
          each(in("d"), SimulatedNode::pause);
          sleep(simulation, 105);
          assertThat(feed.current())
              .isEqualTo(new SilentNodes(Set.of("d:1", "d:2"), Set.of(), Set.of("d"), Set.of()));
          sleep(simulation, 100);
          assertThat(feed.current().lostRacks()).containsExactly("d");
          sleep(simulation, 4_000);
          assertThat(feed.current()).isEqualTo(SilentNodes.NONE);

          each(in("d"), SimulatedNode::resume);
          sleep(simulation, 1_000);
          each(in("d"), SimulatedNode::pause);
          sleep(simulation, 205);
          assertThat(feed.current().lostRacks()).containsExactly("d");
        });
  }

  @Test
  void aFirewallThatDropsOnlyDatagramsGetsNobodyGivenUp() {
    droppingDatagrams.add("c");
    run(
        simulation -> {
          droppingDatagrams.add("d");
          sleep(simulation, 10_000);
          assertThat(everLost).isEmpty();
          assertThat(feed.current()).isEqualTo(SilentNodes.NONE);
        });
  }

  @Test
  void aCutThatReachesTheOthersLateStillGetsAQuickVerdict() {
    run(
        simulation -> {
          droppingDatagrams.add("d");
          sleep(simulation, 200);
          assertThat(everLost).as("while it still answers calls").isEmpty();

          each(in("d"), SimulatedNode::pause);
          sleep(simulation, 250);
          assertThat(feed.current().lostRacks()).containsExactly("d");
        });
  }

  @Test
  void aServersPauseBesideAFileNodeThatWasDownAlreadyIsNoLoss() {
    run(
        simulation -> {
          each(in("d").and(WatchedNode::isFileNode), SimulatedNode::kill);
          sleep(simulation, 300);
          each(in("d"), SimulatedNode::pause);
          sleep(simulation, 2_000);
          assertThat(everLost).isEmpty();
        });
  }

  @Test
  void aLoneProcessInARackOfItsOwnIsLostOnlyTogetherWithAnotherRack() {
    loners.add(new WatchedNode(new Address("e", 1), "e", false));
    run(
        simulation -> {
          stall(simulation, "e", 1_000);
          assertThat(everLost).isEmpty();
          sleep(simulation, 20_000);

          each(in("d").or(in("e")), SimulatedNode::pause);
          sleep(simulation, 205);
          assertThat(feed.current().lostRacks()).containsExactlyInAnyOrder("d", "e");
        });
  }

  @Test
  void halfOfTheRacksAreNotGivenUp() {
    run(
        simulation -> {
          each(in("c").or(in("d")), SimulatedNode::pause);
          sleep(simulation, 20_000);
          assertThat(everLost).isEmpty();
        });
  }

  @Test
  void tenMinutesInWhichEveryLinkLosesATenthOfItsPacketsGetNobodyGivenUp() {
    run(
        simulation -> {
          simulation.links().set(new Links.Weather(0.1, 0, 0, Duration.ZERO));
          sleep(simulation, 600_000);
          assertThat(everLost).isEmpty();
        });
  }

  @Test
  void briefStallsMakeTheLimitLongerForAWhile() {
    run(
        simulation -> {
          stall(simulation, "b", 130);
          stall(simulation, "c", 250);
          assertThat(everLost).isEmpty();

          sleep(simulation, 20_000);
          stall(simulation, "d", 250);
          assertThat(everLost).containsExactlyInAnyOrder("d:1", "d:2");
        });
  }

  /** As when the collections of a server and a file node begin at slightly different times. */
  @Test
  void soDoPausesThatOnlyOverlap() {
    run(
        simulation -> {
          each(in("d").and(WatchedNode::isFileNode), SimulatedNode::pause);
          sleep(simulation, 200);
          stall(simulation, "d", 250);
          sleep(simulation, 2_000);

          stall(simulation, "d", 250);

          assertThat(everLost).isEmpty();
        });
  }

  @Test
  void aLongerStallThatBroughtNoVerdictIsForgottenAsSoon() {
    run(
        simulation -> {
          stall(simulation, "b", 130);
          stall(simulation, "d", 250);
          sleep(simulation, 20_000);
          assertThat(everLost).isEmpty();

          each(in("d"), SimulatedNode::pause);
          sleep(simulation, 205);
          assertThat(feed.current().lostRacks()).containsExactly("d");
        });
  }

  @Test
  void aRackThatKeepsBeingSuspectedGetsLongerAndTheOthersDoNot() {
    run(
        simulation -> {
          for (int i = 0; i < 3; i++) {
            stall(simulation, "d", 120);
            sleep(simulation, 13_000);
          }
          stall(simulation, "c", 250);
          stall(simulation, "d", 250);
          assertThat(everLost).containsExactlyInAnyOrder("c:1", "c:2");

          sleep(simulation, 60_000);
          each(in("d"), SimulatedNode::pause);
          sleep(simulation, 205);
          assertThat(feed.current().lostRacks()).containsExactly("d");
        });
  }

  @Test
  void oneMachinesStallDoesNotDelayTheVerdictOnARack() {
    racksByHost.put("e", "b");
    run(
        simulation -> {
          Predicate<WatchedNode> machine = it -> it.address().host().equals("e");
          for (int millis = 100; millis <= 190; millis += 10) {
            each(machine, SimulatedNode::pause);
            sleep(simulation, millis);
            each(machine, SimulatedNode::resume);
            sleep(simulation, 200);
          }
          assertThat(everLost).isEmpty();

          each(in("d"), SimulatedNode::pause);
          sleep(simulation, 205);
          assertThat(feed.current().lostRacks()).containsExactly("d");
        });
  }

  /** As when the observer's own link holds up some of the echoes. */
  @Test
  void machinesThatAreBrieflySilentInManyRacksAtOnceAreNotSuspected() {
    List.of("b", "c", "d").forEach(rack -> racksByHost.put(rack + "2", rack));
    var everSuspected = new HashSet<String>();
    feed.subscribe(it -> everSuspected.addAll(it.suspected()));
    run(
        simulation -> {
          Predicate<WatchedNode> scattered = it -> it.address().host().endsWith("2");
          each(scattered, SimulatedNode::pause);
          sleep(simulation, 190);
          each(scattered, SimulatedNode::resume);
          sleep(simulation, 60_000);
          assertThat(everSuspected).isEmpty();

          each(scattered, SimulatedNode::pause);
          sleep(simulation, 650);
          assertThat(feed.current().lost()).as("if they are really lost").hasSize(6);
        });
  }

  private void stall(Simulation simulation, String rack, int millis) throws InterruptedException {
    each(in(rack), SimulatedNode::pause);
    sleep(simulation, millis);
    each(in(rack), SimulatedNode::resume);
    sleep(simulation, 200);
  }

  private void run(Simulation.Script script) {
    feed.subscribe(it -> everLost.addAll(it.lost()));
    Simulation.run(
        1,
        simulation -> {
          racksByHost.forEach(
              (host, rack) -> {
                start(simulation, new WatchedNode(new Address(host, 1), rack, false));
                start(simulation, new WatchedNode(new Address(host, 2), rack, true));
              });
          loners.forEach(it -> start(simulation, it));
          var own = new Address("a", 3);
          SimulatedNode node = start(simulation, new WatchedNode(own, "a", false));

          List<WatchedNode> all = List.copyOf(nodes.keySet());
          try (var _ =
              new DomainWatch(own, () -> all, feed, node, firewalled(node), Timeouts.DEFAULT)) {
            sleep(simulation, 2_000);
            script.run(simulation);
          }
        });
  }

  private SimulatedNode start(Simulation simulation, WatchedNode watched) {
    SimulatedNode node = simulation.node(watched.address().host());
    Routes routes = NodeVersions.addTo(new Routes(), node.network().version());
    node.network().listen(watched.address(), Observations.addTo(routes, firewalled(node), node));
    nodes.put(watched, node);
    return node;
  }

  private Network firewalled(SimulatedNode node) {
    return Reflection.newProxy(
        Network.class,
        (_, method, arguments) ->
            method.getName().equals("probe")
                    && droppingDatagrams.contains(((Address) arguments[0]).host())
                ? null
                : method.invoke(node.network(), arguments));
  }

  private static Predicate<WatchedNode> in(String rack) {
    return it -> it.rack().equals(rack);
  }

  private void each(Predicate<WatchedNode> which, Consumer<SimulatedNode> fault) {
    nodes.keySet().stream().filter(which).map(nodes::get).forEach(fault);
  }

  private static void sleep(Simulation simulation, int millis) throws InterruptedException {
    simulation.driver().sleep(Duration.ofMillis(millis));
  }
}
