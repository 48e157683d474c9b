package io.refloat.fileservice.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.SilentNodes;
import io.refloat.fileservice.catalog.LocalCatalog;
import io.refloat.fileservice.catalog.disk.RaftPosition;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.files.group.Description;
import io.refloat.protocol.files.group.TermReply;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlyElectionTest {
  @TempDir Path root;

  /** An early election begins by comparing the members' logs, so this needs no limit on time. */
  @Test
  void aHintMakesTheFollowersOfASilentLeaderReplaceIt() {
    try (var catalog = inRacks()) {
      Address leader = catalog.leader();
      catalog.create("before");
      Set<Address> compared = ConcurrentHashMap.newKeySet();
      catalog
          .cables()
          .cut(
              (from, to, method) -> {
                if (method.equals(CatalogPeerGrpc.getDescribeMethod())) {
                  compared.add(from);
                }
                return from.equals(leader) || to.equals(leader);
              });

      catalog.client().hint(rackOf(leader));
      catalog.create("after");

      assertThat(compared).isNotEmpty();
      assertThat(catalog.names()).containsExactly("after", "before");
    }
  }

  @Test
  void aFollowerThatItsLeaderAnswersNeitherStandsNorVotes() {
    assertThat(standsAfter(true, new RaftPosition(1, 5))).isEmpty();
  }

  @Test
  void followersStandInTheOrderOfTheirLogs() {
    assertThat(standsAfter(false, new RaftPosition(1, 6))).containsExactly(50L);
    assertThat(standsAfter(false, new RaftPosition(1, 4))).containsExactly(150L);
  }

  /** When a member stands, in milliseconds, beside a follower whose log ends at entry 5. */
  private static List<Long> standsAfter(boolean leaderAnswers, RaftPosition last) {
    var stood = new ArrayList<Long>();
    List<Address> group =
        Stream.of("self", "leader", "other").map(it -> new Address(it, 1)).toList();
    Simulation.run(
        1,
        simulation -> {
          var five = Description.newBuilder().setLast(new RaftPosition(1, 5).toMessage()).build();
          var routes =
              new Routes()
                  .add(
                      CatalogPeerGrpc.getTermMethod(),
                      _ -> CompletableFuture.completedFuture(TermReply.getDefaultInstance()))
                  .add(
                      CatalogPeerGrpc.getDescribeMethod(),
                      _ -> CompletableFuture.completedFuture(five));
          for (Address member : group.subList(leaderAnswers ? 1 : 2, 3)) {
            simulation.node(member.host()).network().listen(member, routes);
          }
          SimulatedNode self = simulation.driver();
          var peers =
              new RaftPeers(
                  group.getFirst(), group, () -> VoterSet.of(group), self.network(), self);
          long start = self.nanos();
          var early =
              new EarlyElection(
                  peers, () -> 1, () -> stood.add(self.since(start).toMillis() / 10 * 10));
          early.suspect(group.get(1), last);
          self.sleep(Duration.ofMillis(30));
          assertThat(early.hasGivenUpOnLeader()).isEqualTo(!leaderAnswers);
          self.sleep(Duration.ofSeconds(1));
        });
    return stood;
  }

  private LocalCatalog inRacks() {
    return new LocalCatalog(root, 5, it -> it.inRack("rack-" + it.address().port())).startAll();
  }

  private static SilentNodes rackOf(Address member) {
    return new SilentNodes(Set.of(), Set.of(), Set.of("rack-" + member.port()), Set.of());
  }
}
