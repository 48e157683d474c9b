package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.protocol.admin.Operation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainTest {
  @Test
  void aDrainedServerGetsNoShardFromAnybodyUntilItIsUndrained() {
    SimulatedCluster.run(
        1,
        2,
        4,
        cluster -> {
          cluster.complete(Ask.drain("s0"));
          assertThat(cluster.shardCounts()).containsExactly(0, 8, 8, 8);
          assertThat(cluster.unasked())
              .hasSize(6)
              .allMatch(it -> it.getSubmitter().equals("cluster (drain)"));

          cluster.restartCoordinator(cluster.coordinators.indexOf(cluster.active()));
          cluster.complete(Ask.create("u", "bcd"));
          cluster.servers.get(1).node.kill();
          cluster.awaitRecovered(1);
          cluster.sleep(Duration.ofMinutes(1));
          assertThat(cluster.shardCounts().getFirst()).isZero();
          assertThat(cluster.unasked()).hasSize(6);
          assertThatThrownBy(() -> cluster.submit(Ask.move("t", "a", "s0")))
              .hasMessageContaining("is drained");

          cluster.complete(Ask.undrain("s0"));
          cluster.await("it has its share", () -> cluster.shardCounts().getFirst() >= 9);
        });
  }

  @Test
  void aRestartEndsADrainAndAnEvictionDoesNot() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.complete(Ask.drain("s0"));
          cluster.servers.getFirst().mute = true;
          cluster.awaitRecovered(1);
          cluster.servers.getFirst().mute = false;
          cluster.await("it has joined again", () -> cluster.liveServers() == 4);
          assertThat(cluster.status().getServers(0).getDrained()).isTrue();

          cluster.restartServer(0);
          cluster.await("it has its share", () -> cluster.shardCounts().getFirst() == 6);
        });
  }

  @Test
  void aDrainedServerIsBetterThanNoneAndIsEmptiedAgain() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          cluster.complete(Ask.balancing(false));
          cluster.complete(Ask.drain("s0"));
          assertThatThrownBy(() -> cluster.submit(Ask.drain("s1")))
              .hasMessageContaining("no other server");

          cluster.servers.get(1).node.kill();
          cluster.awaitRecovered(1);
          assertThat(cluster.shardCounts()).containsExactly(24, 0);
          cluster.restartServer(1);
          cluster.await("it is empty again", () -> cluster.shardCounts().equals(List.of(0, 24)));
        });
  }

  @Test
  void aDrainThatAHeldTableKeepsPastItsDeadlineIsUndone() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          cluster.complete(Ask.create("u", "bcdefgh"));
          List<Integer> before = cluster.shardCounts();
          cluster.submit(Ask.hold("u").setDeadlineMillis(20_000));
          long drain = cluster.submit(Ask.drain("s0").setDeadlineMillis(10_000));
          cluster.await(
              "only the held shards are left", () -> cluster.shardCounts().getFirst() == 2);

          assertThat(cluster.awaitEnd(drain).getState()).isEqualTo(Operation.State.ROLLED_BACK);
          assertThat(cluster.shardCounts().getFirst()).isEqualTo(before.getFirst());
          assertThat(cluster.status().getServers(0).getDrained()).isFalse();
        });
  }
}
