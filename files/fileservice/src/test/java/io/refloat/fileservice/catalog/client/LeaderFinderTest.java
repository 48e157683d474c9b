package io.refloat.fileservice.catalog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.LocateReply;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LeaderFinderTest {
  @Test
  void theVersionIsNotTakenFromAFollowerOfAnotherCatalog() {
    Simulation.run(
        1,
        simulation -> {
          var stranger = LocateReply.newBuilder().setCatalog(1).setFormat(11);
          var own = LocateReply.newBuilder().setCatalog(2).setFormat(10).setLeading(true);
          List<Address> seeds =
              List.of(member(simulation, "stranger", stranger), member(simulation, "own", own));
          SimulatedNode server = simulation.driver();
          var finder = new LeaderFinder(server.network(), server, seeds, CatalogClient.ANY_CATALOG);

          finder.search();
          server.sleep(Duration.ofSeconds(1));

          assertThat(server.network().version().active()).contains(new ClusterVersion(10));
        });
  }

  @Test
  void aFollowerIsCalledOftenEnoughToKeepItsConnectionAndNoMore() {
    Simulation.run(
        1,
        simulation -> {
          var follower = new Address("follower", 1);
          var calls = new AtomicInteger();
          var routes =
              new Routes()
                  .add(
                      CatalogAdminGrpc.getLocateMethod(),
                      _ -> {
                        calls.incrementAndGet();
                        return completedFuture(LocateReply.getDefaultInstance());
                      });
          simulation.node("follower").network().listen(follower, routes);
          var leads = LocateReply.newBuilder().setCatalog(2).setFormat(10).setLeading(true);
          List<Address> seeds = List.of(member(simulation, "leader", leads), follower);
          SimulatedNode server = simulation.driver();
          var finder = new LeaderFinder(server.network(), server, seeds, CatalogClient.ANY_CATALOG);
          finder.search();

          for (int second = 0; second < 1_800; second++) {
            server.sleep(Duration.ofSeconds(1));
            assertThat(finder.leader()).isNotNull();
          }

          assertThat(calls).hasValueBetween(4, 10);
        });
  }

  private static Address member(Simulation simulation, String name, LocateReply.Builder reply) {
    var address = new Address(name, 1);
    var routes =
        new Routes().add(CatalogAdminGrpc.getLocateMethod(), _ -> completedFuture(reply.build()));
    simulation.node(name).network().listen(address, routes);
    return address;
  }
}
