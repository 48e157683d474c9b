package io.refloat.simulation;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Address PEER = new Address("peer", 1);

  @Test
  void oneSeedRepeatsARunAndAnotherDoesNot() {
    assertThat(orderOfThreads(7)).isEqualTo(orderOfThreads(7)).isNotEqualTo(orderOfThreads(8));
  }

  @Test
  void timePassesOnlyByWaiting() {
    Simulation.run(
        1,
        simulation -> {
          simulation.driver().sleep(ofDays(30));
          assertThat(simulation.elapsed()).isEqualTo(ofDays(30));
        });
  }

  @Test
  void aFailureOnAnyThreadEndsTheRunAndNamesTheSeed() {
    Simulation.Script script =
        simulation -> {
          simulation.node("a").start("worker", () -> List.of().getFirst().notifyAll());
          simulation.driver().sleep(ofSeconds(1));
        };
    assertThatThrownBy(() -> Simulation.run(42, script))
        .hasMessageContainingAll("seed 42", "a worker", "NoSuchElement");
  }

  @Test
  void aDeadlockIsReported() {
    assertThatThrownBy(() -> Simulation.run(1, _ -> new CompletableFuture<>().get()))
        .hasMessageContaining("deadlock");
  }

  @Test
  void aPausedNodeIsSilentAndHandlesItsBacklogOnWaking() {
    Simulation.run(
        1,
        simulation -> {
          var handled = new AtomicInteger();
          SimulatedNode peer = simulation.node("peer");
          Routes routes = new Routes();
          routes.add(
              AdminGrpc.getLocateMethod(),
              _ -> {
                handled.incrementAndGet();
                return completedFuture(LocateReply.getDefaultInstance());
              });
          peer.network().listen(PEER, routes);
          peer.pause();
          assertThatThrownBy(() -> ask(simulation).get()).hasMessageContaining("DEADLINE");
          assertThat(handled).hasValue(0);
          peer.resume();
          simulation.await("the request is handled", ofSeconds(1), () -> handled.get() == 1);
        });
  }

  @Test
  void aKilledNodeResetsItsCallsAndRefusesNewOnes() {
    Simulation.run(
        1,
        simulation -> {
          SimulatedNode peer = simulation.node("peer");
          Routes held =
              new Routes().add(AdminGrpc.getLocateMethod(), _ -> new CompletableFuture<>());
          peer.network().listen(PEER, held);
          CompletableFuture<LocateReply> inFlight = ask(simulation);
          simulation.driver().sleep(ofMillis(10));
          peer.kill();
          assertThatThrownBy(inFlight::get)
              .hasMessageContaining("UNAVAILABLE")
              .matches(failure -> !Network.neverSent(failure));
          assertThatThrownBy(() -> ask(simulation).get()).matches(Network::neverSent);
        });
  }

  private static CompletableFuture<LocateReply> ask(Simulation simulation) {
    return simulation
        .driver()
        .network()
        .call(PEER, AdminGrpc.getLocateMethod(), LocateRequest.getDefaultInstance(), ofSeconds(1));
  }

  private static List<Integer> orderOfThreads(long seed) {
    var order = new ArrayList<Integer>();
    Simulation.run(
        seed,
        simulation -> {
          for (int i = 0; i < 20; i++) {
            int number = i;
            simulation.node("node-" + i).start("worker", () -> order.add(number));
          }
          simulation.driver().sleep(ofSeconds(1));
        });
    return order;
  }
}
