package io.refloat.coordinator.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.operations.MergeShards;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

class PlannersTest {
  private static final long MERGE_BYTES = BalancerSettings.DEFAULT.mergeBytes();

  @Test
  void anEmptyRackGetsItsShareOfShardsOfLoadAndOfEachTable() {
    var cluster = new PaperCluster(30, 5);
    IntUnaryOperator outsideRackZero = i -> i % 24 / 4 * 5 + i % 4 + 1;
    cluster.addTable(3_000, outsideRackZero);
    TableId small = cluster.addTable(60, outsideRackZero).getFirst().table();
    cluster.rates = shard -> shard.id().value() % 37 == 0 ? 200 : 10;

    cluster.balanceFor(30);

    assertThat(cluster.onServers(_ -> 1).getMin()).isGreaterThanOrEqualTo(99);
    assertThat(cluster.onServers(it -> it.table().equals(small) ? 1 : 0).getMin()).isPositive();
    var load = cluster.onServers(cluster.rates);
    assertThat((double) load.getMin()).isGreaterThan(0.85 * load.getAverage());
    assertThat((double) load.getMax()).isLessThan(1.15 * load.getAverage());
    assertThat(cluster.moves).isLessThanOrEqualTo(6 * 102);
  }

  @Test
  void loadThatLastsIsSharedOutAndABurstIsNot() {
    var cluster = new PaperCluster(6, 3);
    cluster.addTable(600, i -> i % 6);
    ToIntFunction<ShardState> uneven = shard -> shard.id().value() % 60 == 1 ? 500 : 10;
    cluster.rates = uneven;
    cluster.balanceFor(BalancerSettings.ROUNDS_OF_LOAD - 1);
    cluster.rates = _ -> 10;
    cluster.balanceFor(5);
    assertThat(cluster.moves).isZero();

    cluster.rates = uneven;
    cluster.balanceFor(100);

    assertThat(cluster.onServers(uneven).getMax()).isEqualTo(2 * 500 + 98 * 10);
    assertThat(cluster.onServers(_ -> 1).getMin()).isEqualTo(100);
    assertThat(cluster.moves).isEqualTo(2 * 8);
  }

  @Test
  void aShardThatIsTooHotForAnyServerIsNotPassedAround() {
    var cluster = new PaperCluster(6, 3);
    cluster.addTable(600, i -> i % 6);
    var noise = new Random(1);
    cluster.rates = shard -> (shard.id().value() == 1 ? 10_000 : 5) + noise.nextInt(10);

    cluster.balanceFor(200);

    assertThat(cluster.moves).isZero();
  }

  @Test
  void aTableThatLiesInOneRackIsSpreadOverAllThoughEveryServerHasItsShare() {
    var cluster = new PaperCluster(12, 3);
    TableId crowded = cluster.addTable(3, i -> 3 * i).getFirst().table();
    cluster.addTable(
        117, i -> i < 108 ? i % 12 : List.of(1, 2, 4, 5, 7, 8, 9, 10, 11).get(i - 108));

    cluster.balanceFor(100);

    assertThat(
            cluster.shards.values().stream()
                .filter(it -> it.table().equals(crowded))
                .map(it -> (it.server().value() - 1) % 3)
                .distinct())
        .hasSizeGreaterThan(1);
    assertThat(cluster.onServers(_ -> 1).getMin()).isEqualTo(10);
    assertThat(cluster.moves).isEqualTo(2);
  }

  @Test
  void aFileThatNeighboursShareCountsOnceTowardsTheirMerge() {
    var cluster = new PaperCluster(2, 2);
    List<ShardState> shards = cluster.addTable(4, i -> i % 2);
    shards.subList(0, 2).forEach(shard -> cluster.giveFile(shard, MERGE_BYTES));
    shards.subList(2, 4).forEach(shard -> cluster.giveFile(shard, "shared", MERGE_BYTES));
    cluster.rates = _ -> 0;
    cluster.tables.put(shards.getFirst().table(), new ClusterSample.TableFacts("t", 2));
    for (int round = 1; round < BalancerSettings.DEFAULT.roundsOfIdleness(); round++) {
      var _ = cluster.sample();
    }

    assertThat(MergePlanner.plan(cluster.sample(), cluster.history, MERGE_BYTES))
        .extracting(Proposal::operation)
        .containsExactly(new MergeShards("t", PaperCluster.key(2)));
  }

  @Test
  void onlySmallIdleNeighboursWithDataAreMergedAndOnlyDownToTheTablesFirstSize() {
    var cluster = new PaperCluster(2, 2);
    List<ShardState> shards = cluster.addTable(12, i -> i % 2);
    shards.subList(2, 12).forEach(shard -> cluster.giveFile(shard, 1));
    cluster.giveFile(shards.get(2), MERGE_BYTES);
    cluster.rates = shard -> shard.id().equals(shards.get(4).id()) ? 100 : 0;
    cluster.tables.put(shards.getFirst().table(), new ClusterSample.TableFacts("t", 2));
    for (int round = 1; round < BalancerSettings.DEFAULT.roundsOfIdleness(); round++) {
      assertThat(MergePlanner.plan(cluster.sample(), cluster.history, MERGE_BYTES)).isEmpty();
    }

    assertThat(MergePlanner.plan(cluster.sample(), cluster.history, MERGE_BYTES))
        .extracting(Proposal::operation)
        .containsExactly(
            new MergeShards("t", PaperCluster.key(5)), new MergeShards("t", PaperCluster.key(7)));
  }
}
