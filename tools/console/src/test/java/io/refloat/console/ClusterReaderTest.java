package io.refloat.console;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Timeouts;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.LocateReply;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterReaderTest {
  private static final Address LISTED = new Address("listed", 1);
  private static final Address LEADER = new Address("leader", 1);

  @Test
  void storageIsShownThoughTheCatalogsLeaderJoinedAfterTheListWasGiven() {
    Simulation.run(
        1,
        simulation -> {
          var members = LocateReply.newBuilder().addMembers(LEADER.toString()).build();
          var status = CatalogStatus.newBuilder();
          status.addMembersBuilder().setAddress(LEADER.toString());
          Routes ofFollower =
              new Routes().add(CatalogAdminGrpc.getLocateMethod(), _ -> completedFuture(members));
          Routes ofLeader =
              new Routes()
                  .add(CatalogAdminGrpc.getStatusMethod(), _ -> completedFuture(status.build()));
          simulation.node(LISTED.host()).network().listen(LISTED, ofFollower);
          simulation.node(LEADER.host()).network().listen(LEADER, ofLeader);
          SimulatedNode node = simulation.driver();
          var settings =
              new ConsoleSettings("c1", new Address("c1", 1), List.of(LISTED), Timeouts.DEFAULT);
          var reader =
              new ClusterReader(settings, () -> "", node.network(), new ReadCache(node), false);

          assertThat(reader.storage()).isEqualTo(status.build());
        });
  }
}
