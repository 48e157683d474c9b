package io.refloat.coordinator.api;

import io.refloat.coordinator.detection.FailureDetector;
import io.refloat.coordinator.state.Assignment.Phase;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.TableState;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * Which shards serve at one moment. To be assigned is not enough: while most servers are silent,
 * none is declared dead, and yet none answers.
 *
 * @param silent the live servers whose signs of life are overdue
 * @param unconfirmed those that a new coordinator has yet to hear from, or to find silent
 */
record Availability(ClusterState state, Set<IncarnationId> silent, Set<IncarnationId> unconfirmed) {
  static Availability of(ClusterState state, FailureDetector detector) {
    return new Availability(state, detector.silentServers(), detector.unconfirmedServers());
  }

  boolean isOnSilentServer(ShardState shard) {
    return shard.phase() == Phase.OPEN && silent.contains(shard.server());
  }

  int offlineShardsOf(TableState table) {
    return table.offlineShards() + table.openShardsOn(silent);
  }

  int offlineShards() {
    return sum(this::offlineShardsOf);
  }

  int shardsOnSilentServers() {
    return openShardsOn(silent);
  }

  int unconfirmedShards() {
    return openShardsOn(unconfirmed);
  }

  private int openShardsOn(Set<IncarnationId> servers) {
    return servers.isEmpty() ? 0 : sum(table -> table.openShardsOn(servers));
  }

  private int sum(ToIntFunction<TableState> shards) {
    return state.tables().stream()
        .filter(table -> table.stage() == TableState.Stage.SERVING)
        .mapToInt(shards)
        .sum();
  }
}
