package io.refloat.drill.simulated;

import static io.refloat.drill.simulated.SimulatedUpgrade.NEXT;
import static io.refloat.drill.simulated.SimulatedUpgrade.NEXT_BUILD;
import static io.refloat.environment.VersionRange.OF_THIS_BUILD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.Admin;
import io.refloat.coordinator.Coordinator;
import io.refloat.coordinator.CoordinatorSettings;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.operations.FinalizeUpgrade;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.environment.VersionRange;
import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Real coordinators and servers of several builds. {@link SimulatedRun} adds load and faults. */
class UpgradeTest {
  private static final Duration SETTLED = Duration.ofSeconds(30);
  private static final VersionRange ONLY_NEXT = new VersionRange(NEXT, NEXT);

  @Test
  void finalizingSucceedsWhenThereIsNothingToDoThoughANodeIsSilent() {
    simulate(
        cluster -> {
          cluster.restart(cluster.store.all(), OF_THIS_BUILD);
          cluster.admin.finalizeUpgrade();
          cluster.server().process().pause();
          cluster.admin.finalizeUpgrade();
          assertThat(cluster.activeVersion()).isEqualTo(OF_THIS_BUILD.newest().number());
        });
  }

  @Test
  void nothingNewIsAllowedUntilEveryNodeSupportsItAndSomebodyFinalizes() {
    simulate(
        cluster -> {
          var upgrade = new SimulatedUpgrade(cluster.store, cluster.admin);
          for (Member<?> member : cluster.store.all()) {
            cluster.restart(List.of(member), OF_THIS_BUILD);
            assertThat(cluster.liveServers()).hasSameSizeAs(cluster.store.servers);
            assertThatThrownBy(cluster.admin::finalizeUpgrade)
                .hasMessageContaining(member.host + " supports only " + OF_THIS_BUILD);
            cluster.restart(List.of(member), NEXT_BUILD);
            assertThat(upgrade.allowingNext()).isEmpty();
          }

          cluster.admin.finalizeUpgrade();
          assertThat(upgrade.allowingNext()).containsAll(cluster.store.servers);
          cluster.restart(cluster.store.all(), ONLY_NEXT);
          assertThat(cluster.activeVersion()).isEqualTo(NEXT.number());
          assertThat(cluster.liveServers()).hasSameSizeAs(cluster.store.servers);
        });
  }

  @Test
  void aLiveNodeThatDoesNotAnswerPutsFinalizingOff() {
    simulate(
        cluster -> {
          cluster.server().process().pause();
          assertThatThrownBy(cluster.admin::finalizeUpgrade)
              .hasMessageContaining(cluster.server().host + " does not answer");
        });
  }

  @Test
  void anOlderCoordinatorThatInheritsAnUncommittedFinalizationRefusesIt() {
    byte[] stored =
        new ClusterDomain(NEXT_BUILD).procedureCodec().encode(new FinalizeUpgrade(NEXT, ""));
    var inherited =
        (FinalizeUpgrade) new ClusterDomain().procedureCodec().decode(ByteBuffer.wrap(stored));
    assertThat(inherited.refusal(new ClusterState())).isPresent();
  }

  @Test
  void nodesOfAnOlderBuildStayOutOnceItIsFinal() {
    simulate(
        cluster -> {
          cluster.admin.finalizeUpgrade();
          cluster.assertKeptOut(OF_THIS_BUILD, "too old");
        });
  }

  @Test
  void nodesOfABuildThatHasDroppedTheActiveVersionStayOut() {
    simulate(cluster -> cluster.assertKeptOut(ONLY_NEXT, "too new"));
  }

  private interface Script {
    void run(MixedCluster cluster) throws Exception;
  }

  private static void simulate(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var store = new SimulatedStore(simulation, Knobs.draw(simulation.random()));
          simulation.driver().sleep(SETTLED);
          script.run(new MixedCluster(store, store.connect(SETTLED).admin()));
        });
  }

  private record MixedCluster(SimulatedStore store, Admin admin) {
    Member<?> server() {
      return store.servers.getFirst();
    }

    int activeVersion() {
      return admin.upgradeStatus().getActiveVersion();
    }

    List<String> liveServers() {
      return admin.status().getServersList().stream()
          .filter(server -> server.getState() == ServerStatus.State.LIVE)
          .map(ServerStatus::getName)
          .toList();
    }

    void restart(List<Member<?>> members, VersionRange build) throws InterruptedException {
      for (Member<?> member : members) {
        member.kill();
        member.build = build;
        member.revive();
      }
      store.simulation.driver().sleep(SETTLED);
    }

    void assertKeptOut(VersionRange build, String verdict) throws Exception {
      int before = activeVersion();
      SimulatedNode node = store.simulation.node("stray").supporting(build);
      var settings = CoordinatorSettings.of("stray", "rack-1", new Address("stray", 1));
      Coordinator stray =
          node.call(
              () -> Coordinator.start(settings, node, node.network(), store.storage.connect(node)));
      store.coordinators.forEach(Member::kill);
      store.simulation.driver().sleep(SETTLED);
      assertThatThrownBy(() -> stray.stopped().getNow(null))
          .hasStackTraceContaining("this coordinator is " + verdict);

      store.coordinators.forEach(Member::revive);
      restart(List.of(server()), build);
      assertThat(liveServers()).hasSize(store.servers.size() - 1).doesNotContain(server().host);
      assertThat(activeVersion()).isEqualTo(before);
    }
  }
}
