package io.refloat.fileservice.catalog.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.protocol.Address;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.files.group.TermReply;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slowdown stretches the members' timeouts, which must not change who is to blame. */
class LeaderReachabilityTest {
  private static final List<Address> MEMBERS =
      List.of(new Address("leader", 1), new Address("second", 1), new Address("third", 1));

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aLeaderStaysIfItsFollowersCanCallNobody(int slowdown) {
    assertThat(givesWayOnceFollowersCannotCall(MEMBERS, slowdown)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aLeaderGivesWayIfTheyCanCallEachOther(int slowdown) {
    assertThat(givesWayOnceFollowersCannotCall(MEMBERS.subList(0, 1), slowdown)).isTrue();
  }

  private static boolean givesWayOnceFollowersCannotCall(List<Address> barred, int slowdown) {
    var gaveWay = new AtomicBoolean();
    Simulation.run(
        1,
        simulation -> {
          simulation.showSlowdown(slowdown);
          List<RaftPeers> all = MEMBERS.stream().map(it -> start(simulation, it)).toList();
          RaftPeers leader = all.getFirst();
          List<RaftPeers> followers = all.subList(1, 3);
          Duration sound = Duration.ofSeconds(3);
          while (simulation.elapsed().compareTo(Duration.ofSeconds(30)) < 0) {
            for (RaftPeers follower : followers) {
              if (simulation.elapsed().compareTo(sound) > 0) {
                barred.forEach(it -> simulation.links().reject(follower.self().host(), it.host()));
              }
              follower.callBack(leader.self());
              leader.answeredBy(follower.self(), follower.cannotCallEnough());
            }
            gaveWay.compareAndSet(false, leader.majorityCannotCallUs());
            simulation.driver().sleep(ElectionTimeout.HEARTBEAT);
          }
        });
    return gaveWay.get();
  }

  private static RaftPeers start(Simulation simulation, Address member) {
    SimulatedNode node = simulation.node(member.host());
    var peers = new RaftPeers(member, MEMBERS, () -> VoterSet.of(MEMBERS), node.network(), node);
    var routes =
        new Routes()
            .add(
                CatalogPeerGrpc.getTermMethod(),
                request -> {
                  if (!request.getFollower().isEmpty()) {
                    peers.calledBackBy(Address.parse(request.getFollower()));
                  }
                  return completedFuture(TermReply.getDefaultInstance());
                });
    var _ = node.network().listen(member, routes);
    return peers;
  }
}
