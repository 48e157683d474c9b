package io.refloat.coordinator.placement;

import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntBiFunction;

/**
 * Shares out shards, the heaviest first, each to the server with the least weight so far.
 *
 * @param shardsOfTable how many of a table's shards a server has already
 * @param shunned whether a shard should go to any server but its last, where there is another
 */
record ShardSpread(
    ToDoubleFunction<ShardState> weight,
    ToIntBiFunction<TableId, IncarnationId> shardsOfTable,
    Predicate<ShardState> shunned) {
  private static final Comparator<PlacementCandidate> LIGHTEST_FIRST =
      (a, b) -> a.rank() == b.rank() ? a.turn - b.turn : Double.compare(a.rank(), b.rank());

  private record Weighed(ShardState shard, double weight) {}

  void among(List<PlacementCandidate> servers, List<ShardState> shards) {
    var byTable = new LinkedHashMap<TableId, List<Weighed>>();
    shards.stream()
        .map(shard -> new Weighed(shard, weight.applyAsDouble(shard)))
        .sorted((a, b) -> Double.compare(b.weight, a.weight))
        .forEach(it -> byTable.computeIfAbsent(it.shard.table(), _ -> new ArrayList<>()).add(it));
    byTable.forEach((table, ofTable) -> among(servers, table, ofTable));
  }

  private void among(List<PlacementCandidate> servers, TableId table, List<Weighed> shards) {
    var lightest = new PriorityQueue<>(LIGHTEST_FIRST);
    for (PlacementCandidate candidate : servers) {
      candidate.shardsOfTable = shardsOfTable.applyAsInt(table, candidate.server.incarnation());
      lightest.add(candidate);
    }
    for (Weighed next : shards) {
      PlacementCandidate chosen = lightest.remove();
      if (chosen.server.incarnation().equals(next.shard.server())
          && shunned.test(next.shard)
          && !lightest.isEmpty()) {
        PlacementCandidate passedOver = chosen;
        chosen = lightest.remove();
        lightest.add(passedOver);
      }
      chosen.given.add(next.shard.id());
      chosen.weight += next.weight;
      chosen.shardsOfTable++;
      lightest.add(chosen);
    }
  }
}
