package io.refloat.coordinator.api;

import com.google.common.collect.Comparators;
import io.refloat.coordinator.core.GaugeFamily;
import io.refloat.coordinator.core.TermMetrics;
import io.refloat.coordinator.placement.LoadRanking;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.TableState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;

/** The load of tables and shards. Only the busiest have series, since there may be 240,000. */
final class LoadMetrics {
  private static final int MOST_TABLES = 500;

  private final LoadRanking ranking;
  private final GaugeFamily tables;
  private final GaugeFamily shards;

  LoadMetrics(TermMetrics metrics, LoadRanking ranking) {
    this.ranking = ranking;
    tables =
        metrics.family(
            "refloat_table_requests_per_second",
            "Changes, gets and pages of scans, for the 500 busiest tables.");
    shards =
        metrics.family(
            "refloat_shard_requests_per_second",
            "Changes, gets and pages of scans, for the 100 busiest shards, by their ids.");
  }

  void update(ClusterState state) {
    var byTable = new HashMap<List<String>, Long>();
    state.tables().stream()
        .filter(table -> table.stage() == TableState.Stage.SERVING)
        .collect(
            Comparators.greatest(
                MOST_TABLES, Comparator.comparingLong((TableState it) -> ranking.rateOf(it.id()))))
        .forEach(table -> byTable.put(List.of("table", table.name()), ranking.rateOf(table.id())));
    tables.set(byTable);

    var byShard = new HashMap<List<String>, Long>();
    for (LoadRanking.ShardRate rate : ranking.busiestShards()) {
      state
          .findShard(rate.shard())
          .map(
              it ->
                  List.of(
                      "table",
                      state.table(it.table()).name(),
                      "shard",
                      Long.toString(it.id().value())))
          .ifPresent(labels -> byShard.put(labels, (long) rate.requestsPerSecond()));
    }
    shards.set(byShard);
  }
}
