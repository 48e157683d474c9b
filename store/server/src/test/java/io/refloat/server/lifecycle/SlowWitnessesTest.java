package io.refloat.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.SilenceFeed;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.protocol.control.ClockReport;
import io.refloat.protocol.control.ClusterTime;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import io.refloat.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A round whose first two witnesses are late asks a dozen more, which a busy cluster cannot afford.
 */
class SlowWitnessesTest {
  @Test
  void whereAllWitnessesAreSlowTwoAreStillEnough() {
    Simulation.run(
        1,
        simulation -> {
          var told = ClusterTime.newBuilder();
          for (String name : List.of("a", "b", "c")) {
            var address = new Address(name, 1);
            var routes =
                new Routes()
                    .add(
                        HostingGrpc.getWitnessMethod(),
                        _ -> CompletableFuture.completedFuture(ClockReport.getDefaultInstance()));
            simulation.node(name).network().listen(address, routes);
            simulation.links().delay(name, Duration.ofMillis(150));
            told.addWitnesses(address.toString());
          }
          SimulatedNode asker = simulation.driver();
          var calls =
              new WitnessCalls(
                  asker.network(),
                  "own",
                  List.of(),
                  new MemoryStorage(asker),
                  new SilenceFeed(),
                  asker,
                  Timeouts.DEFAULT);
          calls.take(told.build());
          calls.askAll(calls.peers()).forEach(CompletableFuture::join);

          assertThat(calls.askAFew()).map(CompletableFuture::join).hasSize(2);
        });
  }
}
