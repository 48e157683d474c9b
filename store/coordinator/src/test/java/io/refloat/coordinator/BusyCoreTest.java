package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.SimulatedCluster.Member;
import io.refloat.coordinator.world.SlowCore;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.ListTablesRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BusyCoreTest {
  @Test
  void aTickThatThrowsIsFollowedByAnother() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SlowCore core = cluster.active().environment();
          core.failingOnceIn = "tick";
          cluster.await("it has thrown", () -> core.failingOnceIn.isEmpty());

          cluster.silence(cluster.servers.get(0).node);
          cluster.awaitRecovered(1);
        });
  }

  @Test
  void serversAreNotTakenForSilentWhileTheirSignsOfLifeWaitBehindOtherWork() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          Member active = cluster.active();
          long generation = cluster.status().getGeneration();
          Duration start = cluster.simulation.elapsed();

          active.environment().turn = Duration.ofMillis(100);
          Stream.generate(active.coordinator()::image)
              .limit(30_000)
              .toList()
              .forEach(CompletableFuture::join);
          active.environment().turn = Duration.ZERO;

          assertThat(cluster.simulation.elapsed().minus(start))
              .isGreaterThan(Duration.ofSeconds(5));
          assertThat(cluster.status().getGeneration()).isEqualTo(generation);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @Test
  void smallListingsThatPileUpBehindOtherWorkAreAllAnswered() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          Member active = cluster.active();
          Network network = cluster.simulation.driver().network();
          var request = ListTablesRequest.getDefaultInstance();

          active.environment().turn = Duration.ofMillis(100);
          Stream.generate(active.coordinator()::image).limit(10_000).forEach(_ -> {});
          var replies =
              Stream.generate(
                      () ->
                          network.call(
                              active.coordinator().address(),
                              AdminGrpc.getListTablesMethod(),
                              request,
                              SimulatedCluster.PATIENCE))
                  .limit(2_000)
                  .toList();

          assertThat(replies).allMatch(reply -> reply.join().getTablesCount() == 1);
          active.environment().turn = Duration.ZERO;
        });
  }
}
