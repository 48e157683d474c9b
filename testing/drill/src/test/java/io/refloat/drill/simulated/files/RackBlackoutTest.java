package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.control.InspectReply;
import io.refloat.protocol.control.InspectRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Processors cost nothing here, so whatever a client waits beyond detection is a timer's fault. */
class RackBlackoutTest {
  @ParameterizedTest
  @CsvSource({"1, false, 320", "2, true, 500"})
  void everyShardIsBackSoonAfterTheVerdict(
      long seed, boolean withCoordinator, int mostMillis, @TempDir Path scratch) {
    RackedCluster.run(
        seed,
        scratch,
        UnaryOperator.identity(),
        cluster -> {
          Duration fault = cluster.simulation.elapsed();
          RackedCluster.pause(
              cluster.rack(withCoordinator ? cluster.activeCoordinator().rack : "rack-5"));
          cluster.incrementEveryShard();

          assertThat(cluster.simulation.elapsed().minus(fault))
              .isLessThan(Duration.ofMillis(mostMillis));
        });
  }

  @Test
  void aTailIsReadOnceForAllHeirsAndBeforeTheVerdict(@TempDir Path scratch) {
    RackedCluster.run(
        3,
        scratch,
        UnaryOperator.identity(),
        cluster -> {
          var splits = OperationRequest.evenHexSplits(80);
          cluster
              .client
              .admin()
              .run(OperationRequest.createTable("u", List.of(Family.named("f")), splits));
          var random = new Random(3);
          for (ByteString row : splits) {
            byte[] value = new byte[32 << 10];
            random.nextBytes(value);
            cluster
                .client
                .table("u")
                .write(RowChange.of(row).put("f", row, ByteString.copyFrom(value)));
          }
          long tails = 2 * 8 * (32 << 10);

          RackedCluster.pause(cluster.rack("rack-5"));
          cluster.sleep(150);
          long early = logBytesReadBySurvivors(cluster);
          assertThat(cluster.evicted()).isEmpty();
          assertThat(cluster.client.table("u").scan(Scan.all()).stream().count())
              .isEqualTo(splits.size());

          assertThat(early).isBetween(tails * 3 / 4, tails * 3 / 2);
          assertThat(logBytesReadBySurvivors(cluster)).isEqualTo(early);
        });
  }

  /** Its coordinator is far from the others, so that asking them for their opinion takes time. */
  @Test
  void aKilledServersHeirsReadItsTailBeforeTheFence(@TempDir Path scratch) {
    RackedCluster.run(
        4,
        scratch,
        UnaryOperator.identity(),
        cluster -> {
          cluster.simulation.links().delay(cluster.activeCoordinator().name, Duration.ofMillis(10));
          cluster.servers.getLast().kill();
          assertThatATailIsReadBeforeItsFence(cluster, cluster.servers.getLast().rack);
        });
  }

  @Test
  void soDoThoseOfARackThatHadTheActiveCoordinator(@TempDir Path scratch) {
    RackedCluster.run(
        5,
        scratch,
        UnaryOperator.identity(),
        cluster -> {
          String rack = cluster.activeCoordinator().rack;
          cluster.coordinators.forEach(
              it -> cluster.simulation.links().delay(it.name, Duration.ofMillis(10)));
          cluster.sleep(3_000);
          RackedCluster.pause(cluster.rack(rack));
          assertThatATailIsReadBeforeItsFence(cluster, rack);
        });
  }

  /** Until the fence no heir has a command, and so none has more shards than before. */
  private static void assertThatATailIsReadBeforeItsFence(RackedCluster cluster, String lostRack)
      throws InterruptedException {
    Network network = cluster.simulation.driver().network();
    Supplier<List<InspectReply>> survivors =
        () ->
            cluster.servers.stream()
                .filter(it -> !it.rack.equals(lostRack))
                .map(
                    it ->
                        network.call(
                            new Address(it.name, RackedCluster.PORT),
                            HostingGrpc.getInspectMethod(),
                            InspectRequest.getDefaultInstance(),
                            Duration.ofSeconds(1)))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    int before = survivors.get().stream().mapToInt(InspectReply::getOpenShards).sum();
    while (survivors.get().stream().allMatch(it -> it.getLogBytesSplit() == 0)) {
      cluster.sleep(1);
    }
    assertThat(survivors.get().stream().mapToInt(InspectReply::getOpenShards).sum())
        .isPositive()
        .isEqualTo(before);
  }

  private static long logBytesReadBySurvivors(RackedCluster cluster) {
    Network network = cluster.simulation.driver().network();
    var request = InspectRequest.getDefaultInstance();
    return cluster.status().getServersList().stream()
        .filter(it -> !it.getRack().equals("rack-5"))
        .map(
            it ->
                network.call(
                    Address.parse(it.getAddress()),
                    HostingGrpc.getInspectMethod(),
                    request,
                    Duration.ofSeconds(1)))
        .mapToLong(reply -> reply.join().getLogBytesSplit())
        .sum();
  }
}
