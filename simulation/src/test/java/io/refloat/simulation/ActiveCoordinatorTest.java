package io.refloat.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.GetStatusRequest;
import io.refloat.protocol.admin.LocateReply;
import java.util.List;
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

    Member(Simulation simulation, String host) {
      node = simulation.node(host);
      address = new Address(host, 1);
      Routes routes =
          new Routes()
              .add(AdminGrpc.getLocateMethod(), _ -> completedFuture(locate()))
              .add(AdminGrpc.getGetStatusMethod(), _ -> completedFuture(status()));
      node.network().listen(address, routes);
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
