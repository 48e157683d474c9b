package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.refloat.drill.members.Roster;
import io.refloat.drill.members.Team;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeLettersTest {
  private static final List<Address> MEMBERS = List.of(new Address("a", 1), new Address("b", 1));

  private final List<Integer> callBytes = new ArrayList<>();

  @Test
  void membersGatherLongListsInSmallCalls() {
    List<Integer> all = IntStream.range(0, 500_000).boxed().toList();
    Simulation.run(
        1,
        simulation -> {
          var first = gather(simulation, 0, all.subList(0, 400_000));
          var second = gather(simulation, 1, all.subList(400_000, all.size()));

          assertThat(first.join()).isEqualTo(all);
          assertThat(second.join()).isEqualTo(all);
          assertThat(callBytes).isNotEmpty().allMatch(bytes -> bytes < 1 << 20);
        });
  }

  private CompletableFuture<List<Integer>> gather(
      Simulation simulation, int member, List<Integer> own) {
    SimulatedNode node = simulation.node(MEMBERS.get(member).host());
    var roster = new Roster(MEMBERS, member, false);
    var gathered = new CompletableFuture<List<Integer>>();
    node.start(
        "member",
        () -> {
          try {
            gathered.complete(
                Team.convene(
                    node,
                    measuring(node.network()),
                    roster,
                    team -> team.gather("numbers", Integer.class, own)));
          } catch (Exception e) {
            gathered.completeExceptionally(e);
          }
        });
    return gathered;
  }

  private Network measuring(Network real) {
    return new ForwardingNetwork(real) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        try {
          callBytes.add(method.streamRequest(request).available());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        return network.call(to, method, request, timeout);
      }
    };
  }
}
