package io.refloat.coordinator.balancing;

import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableId;
import io.refloat.coordinator.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the planners know of the cluster. Any thread may read it. Taking it copies a reference for
 * each shard and looks at none of them, so that the core's thread is not held up.
 *
 * @param servers those that may give and take shards
 * @param tables those that serve
 */
record ClusterSample(
    List<ServerState> servers,
    Map<TableId, TableFacts> tables,
    List<ShardState> shards,
    Map<IncarnationId, Map<ShardId, ReportedLoads.Load>> loads,
    Map<ShardId, RecentMoves.Move> moves) {

  /**
   * A table.
   *
   * @param addedShards how many more it has than it was created with
   */
  record TableFacts(String name, int addedShards) {}

  static ClusterSample take(
      ClusterState state, List<ServerState> servers, ReportedLoads loads, RecentMoves moves) {
    var tables = new HashMap<TableId, TableFacts>();
    for (TableState table : state.tables()) {
      if (table.stage() == TableState.Stage.SERVING) {
        tables.put(
            table.id(), new TableFacts(table.name(), table.shards().size() - table.firstShards()));
      }
    }
    var reports = new HashMap<IncarnationId, Map<ShardId, ReportedLoads.Load>>();
    state
        .servers()
        .latest()
        .forEach(it -> reports.put(it.incarnation(), loads.reportOf(it.incarnation())));
    return new ClusterSample(
        servers, tables, new ArrayList<>(state.shards()), reports, moves.copy());
  }

  TableFacts tableOf(ShardState shard) {
    return Objects.requireNonNull(tables.get(shard.table()));
  }

  /** Whether it serves clients, and no procedure is working on it. */
  boolean isAvailable(ShardState shard) {
    return shard.isSettled() && tables.containsKey(shard.table());
  }

  /** Null if its present server has not reported on it yet. */
  ReportedLoads.@Nullable Load loadOf(ShardState shard) {
    return loads.getOrDefault(shard.server(), Map.of()).get(shard.id());
  }
}
