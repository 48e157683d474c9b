package io.refloat.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.GetStatusRequest;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.admin.LocateRequest;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Here rather than in {@code protocol}, because it needs virtual time. */
class ActiveCoordinatorTest {
  @Test
  void aCallToASilentCoordinatorMovesToItsSuccessor() {
    followsATakeover(SimulatedNode::pause);
  }

  @Test
  void aCallToAKilledCoordinatorMovesToItsSuccessor() {
    followsATakeover(SimulatedNode::kill);
  }

  @Test
  void withNobodyActiveACallEndsAtItsDeadlineAndSaysWhoWasAsked() {
    Simulation.run(
        1,
        simulation -> {
          ActiveCoordinator coordinator = clientOf(simulation, new Member(simulation, "a"));
          assertThatThrownBy(() -> status(coordinator).get())
              .hasMessageContaining("no active coordinator among [a:1]");
        });
  }

  /** Setting its alarm is what a call does between noting who is active and sending there. */
  @Test
  void aCallThatSetsOutJustAsASuccessorIsFoundEndsUpThere() {
    Simulation.run(
        1,
        simulation -> {
          var first = new Member(simulation, "a");
          var second = new Member(simulation, "b");
          first.generation = 1;
          SimulatedNode driver = simulation.driver();
          var beforeAlarm = new ArrayDeque<Callable<?>>();
          var environment =
              (Environment)
                  Proxy.newProxyInstance(
                      Environment.class.getClassLoader(),
                      new Class<?>[] {Environment.class},
                      (_, method, arguments) -> {
                        if (method.getName().equals("after") && !beforeAlarm.isEmpty()) {
                          beforeAlarm.remove().call();
                        }
                        return method.invoke(driver, arguments);
                      });
          var addresses = List.of(first.address, second.address);
          var coordinator = new ActiveCoordinator(addresses, driver.network(), environment);
          status(coordinator).get();
          first.node.pause();
          second.generation = 2;
          second.answers = new CompletableFuture<>();
          beforeAlarm.add(
              () -> {
                var _ = status(coordinator);
                driver.sleep(ofSeconds(1));
                return true;
              });

          CompletableFuture<ClusterStatus> pending = status(coordinator);
          second.answers.complete(true);

          assertThat(driver.await(pending, ofMillis(250)).getGeneration()).isEqualTo(2);
        });
  }

  @Test
  void aTakeoverJustAfterAStandbyHasStoppedHoldingAQuestionIsHeardAtOnce() {
    for (int millis = 2_000; millis <= 2_400; millis += 20) {
      Duration delay = ofMillis(millis);
      Simulation.run(
          1,
          simulation -> {
            var first = new Member(simulation, "a");
            var second = new Member(simulation, "b");
            first.generation = 1;
            ActiveCoordinator coordinator = clientOf(simulation, first, second);
            status(coordinator).get();
            second.tookOver = new CompletableFuture<>();

            first.node.pause();
            CompletableFuture<ClusterStatus> pending = status(coordinator);
            simulation.driver().sleep(delay);
            second.generation = 2;
            second.tookOver.complete(true);
            assertThat(simulation.driver().await(pending, ofMillis(10)).getGeneration())
                .isEqualTo(2);
          });
    }
  }

  private static void followsATakeover(Consumer<SimulatedNode> fault) {
    for (long seed = 0; seed < 50; seed++) {
      Simulation.run(
          seed,
          simulation -> {
            var first = new Member(simulation, "a");
            var second = new Member(simulation, "b");
            first.generation = 1;
            ActiveCoordinator coordinator = clientOf(simulation, first, second);
            assertThat(status(coordinator).get().getGeneration()).isEqualTo(1);

            fault.accept(first.node);
            CompletableFuture<ClusterStatus> pending = status(coordinator);
            simulation.driver().sleep(ofMillis(simulation.random().nextInt(2_000)));
            second.generation = 2;
            assertThat(simulation.driver().await(pending, ofMillis(250)).getGeneration())
                .isEqualTo(2);
          });
    }
  }

  private static ActiveCoordinator clientOf(Simulation simulation, Member... members) {
    var addresses = List.of(members).stream().map(member -> member.address).toList();
    return new ActiveCoordinator(addresses, simulation.driver().network(), simulation.driver());
  }

  private static CompletableFuture<ClusterStatus> status(ActiveCoordinator coordinator) {
    return coordinator.call(
        AdminGrpc.getGetStatusMethod(), GetStatusRequest.getDefaultInstance(), ofSeconds(30));
  }

  /** A coordinator that is active once it has a generation. */
  private static final class Member {
    final SimulatedNode node;
    final Address address;
    long generation;
    CompletableFuture<Boolean> answers = completedFuture(true);

    /** Until then it holds questions. */
    CompletableFuture<Boolean> tookOver = completedFuture(true);

    Member(Simulation simulation, String host) {
      node = simulation.node(host);
      address = new Address(host, 1);
      Routes routes =
          new Routes()
              .add(AdminGrpc.getLocateMethod(), ask -> hold(ask).thenApply(_ -> locate()))
              .add(AdminGrpc.getGetStatusMethod(), _ -> answers.thenApply(_ -> status()));
      node.network().listen(address, routes);
    }

    private CompletableFuture<Boolean> hold(LocateRequest question) {
      CompletableFuture<Boolean> over = tookOver.copy();
      if (!over.isDone()) {
        node.after(ofMillis(question.getWaitMillis()), () -> over.complete(false));
      }
      return over;
    }

    private LocateReply locate() {
      return LocateReply.newBuilder().setActive(generation > 0).setGeneration(generation).build();
    }

    private ClusterStatus status() {
      if (generation == 0) {
        throw Status.UNAVAILABLE.asRuntimeException();
      }
      return ClusterStatus.newBuilder().setGeneration(generation).build();
    }
  }
}
