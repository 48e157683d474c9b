package io.refloat.coordinator.placement;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.TableId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Which tables and shards are busy, for operators. It is kept as reports come, so that no question
 * has to look at every shard.
 */
public final class LoadRanking {
  static final int RANKED_SHARDS = 100;
  static final Comparator<ShardRate> BY_RATE =
      Comparator.comparingInt(ShardRate::requestsPerSecond)
          .thenComparingLong(it -> it.shard.value());

  private final Map<IncarnationId, ServerSummary> servers = new HashMap<>();
  private final Map<TableId, Long> tables = new HashMap<>();

  /** What a server last reported of a shard, which may have moved or gone since. */
  public record ShardRate(ShardId shard, int requestsPerSecond) {}

  private record ServerSummary(Map<TableId, Long> tables, List<ShardRate> busiestFirst) {}

  /** Replaces what is known of a server. */
  void report(IncarnationId server, LoadReport report, ClusterState state) {
    forget(server);
    Map<TableId, Long> byTable = report.ratesOfTables(state);
    byTable.forEach((table, rate) -> add(tables, table, rate));
    servers.put(server, new ServerSummary(byTable, report.busiestFirst()));
  }

  void forget(IncarnationId server) {
    ServerSummary old = servers.remove(server);
    if (old != null) {
      old.tables.forEach((table, rate) -> add(tables, table, -rate));
    }
  }

  public long rateOf(TableId table) {
    return tables.getOrDefault(table, 0L);
  }

  /** Up to a hundred, in no order. */
  public List<ShardRate> busiestShards() {
    var busiest = new PriorityQueue<>(BY_RATE);
    for (ServerSummary server : servers.values()) {
      for (ShardRate rate : server.busiestFirst) {
        busiest.add(rate);
        if (busiest.size() > RANKED_SHARDS && busiest.remove().equals(rate)) {
          break;
        }
      }
    }
    return List.copyOf(busiest);
  }

  private static void add(Map<TableId, Long> rates, TableId table, long rate) {
    rates.merge(table, rate, (a, b) -> a + b == 0 ? null : a + b);
  }
}
