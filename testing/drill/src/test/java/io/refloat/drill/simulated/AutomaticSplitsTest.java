package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.coordinator.balancing.BalancerSettings;
import io.refloat.protocol.admin.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Real servers choose the keys. Shards split at 256 KB, or at 50 requests a second. */
class AutomaticSplitsTest {
  private static final BalancerSettings HASTY =
      new BalancerSettings(Set.of(), Duration.ofMillis(250), 256 << 10, 50, Duration.ofSeconds(10));

  @Test
  void aLargeShardIsSplitNearItsMiddleAndItsHalvesAreNotSplitForTheFileThatTheyShare() {
    PlainCluster.run(
        HASTY,
        cluster -> {
          Table table = cluster.create("t", 1);
          IntStream.range(0, 400).forEach(row -> put(cluster, table, key(row), "q", 1_000));
          cluster.client.admin().run(OperationRequest.flushTable("t"));
          cluster.sleep(Duration.ofSeconds(30));

          assertThat(startsOf(cluster)).hasSize(2);
          assertThat(startsOf(cluster).getLast()).isBetween(key(170), key(230));
        });
  }

  @Test
  void oneLargeRowIsNotSplit() {
    PlainCluster.run(
        HASTY,
        cluster -> {
          Table table = cluster.create("t", 1);
          IntStream.range(0, 400)
              .forEach(column -> put(cluster, table, "wide", key(column), 1_000));
          cluster.client.admin().run(OperationRequest.flushTable("t"));
          cluster.sleep(Duration.ofSeconds(5));

          assertThat(startsOf(cluster)).hasSize(1);
        });
  }

  @Test
  void aHotShardIsSplitWhereItsLoadDividesAndMergedAgainOnceItIsIdle() {
    PlainCluster.run(
        HASTY,
        cluster -> {
          Table table = cluster.create("t", 2);
          var random = new Random(1);
          write(cluster, table, _ -> key(900 + random.nextInt(100)));
          assertThat(startsOf(cluster)).hasSize(3);
          assertThat(startsOf(cluster).getLast()).isBetween(key(930), key(970));

          cluster.await("they are merged", () -> startsOf(cluster).size() == 2);
          assertThat(cluster.client.admin().operations(false))
              .extracting(Operation::getSubmitter)
              .contains("cluster (split)", "cluster (merge)");
        });
  }

  @Test
  void neitherOneHotRowNorKeysThatOnlyRiseAreSplit() {
    PlainCluster.run(
        HASTY,
        cluster -> {
          Table table = cluster.create("t", 1);
          write(cluster, table, count -> count % 10 == 0 ? key(count % 1_000) : key(500));
          write(cluster, table, count -> key(1_000 + count));

          assertThat(startsOf(cluster)).hasSize(1);
        });
  }

  /** With the shipped rounds. Eight servers, and a hundredth of the real rates. */
  @Test
  void aShardWithEightServersLoadIsSpreadWithinHalfAMinute() {
    BalancerSettings usual = BalancerSettings.DEFAULT;
    PlainCluster.run(
        new BalancerSettings(Set.of(), usual.round(), usual.splitBytes(), 20, usual.mergeAfter()),
        cluster -> {
          IntStream.rangeClosed(4, 8).forEach(it -> cluster.startServer("s" + it, cluster.storage));
          cluster.await("all have joined", () -> cluster.liveServers().size() == 8);
          Table table = cluster.create("t", 8);
          var random = new Random(1);

          var writes = new ArrayList<CompletableFuture<?>>();
          for (int count = 0; count < 200 * 20; count++) {
            writes.add(
                table.writeAsync(RowChange.of(key(random.nextInt(1_000))).put("f", "q", "v")));
            cluster.sleep(Duration.ofMillis(5));
          }

          writes.forEach(CompletableFuture::join);
          var shards = cluster.client.admin().shards("t");
          assertThat(shards).hasSize(15);
          assertThat(shards.subList(7, 15)).extracting(it -> it.server()).doesNotHaveDuplicates();
        });
  }

  @Test
  void butNotIfItsLoadIsOnOneRowOrOnKeysThatOnlyRise() {
    PlainCluster.run(
        new BalancerSettings(Set.of(), HASTY.round(), HASTY.splitBytes(), 5, HASTY.mergeAfter()),
        cluster -> {
          Table table = cluster.create("t", 1);
          write(cluster, table, _ -> key(500));
          write(cluster, table, count -> key(1_000 + count));

          assertThat(startsOf(cluster)).hasSize(1);
        });
  }

  /** At about 70 a second, for 20 s. */
  private static void write(PlainCluster cluster, Table table, IntFunction<String> rows)
      throws InterruptedException {
    for (int count = 0; count < 1_400; count++) {
      var _ = table.writeAsync(RowChange.of(rows.apply(count)).put("f", "q", "v"));
      cluster.sleep(Duration.ofMillis(14));
    }
  }

  private static void put(PlainCluster cluster, Table table, String row, String column, int bytes) {
    var value = new byte[bytes];
    cluster.simulation.random().nextBytes(value);
    table.write(
        RowChange.of(row).put("f", ByteString.copyFromUtf8(column), ByteString.copyFrom(value)));
  }

  private static List<String> startsOf(PlainCluster cluster) {
    return cluster.client.admin().shards("t").stream()
        .map(it -> it.start().toStringUtf8())
        .toList();
  }

  private static String key(int row) {
    return "row-%05d".formatted(row);
  }
}
