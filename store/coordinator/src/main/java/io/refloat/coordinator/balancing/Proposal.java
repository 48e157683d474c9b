package io.refloat.coordinator.balancing;

import io.refloat.coordinator.operations.MoveShard;
import io.refloat.coordinator.operations.Operation;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import java.util.List;
import java.util.stream.Stream;

/**
 * An operation that has been planned. It is dropped if its shards have changed by its turn.
 *
 * @param shards as the planner saw them
 * @param target the server on which they end up
 */
record Proposal(
    ProposalReason purpose, Operation operation, List<ShardState> shards, IncarnationId target) {
  static Proposal move(ProposalReason purpose, String table, ShardState shard, ServerState target) {
    var move = new MoveShard(table, shard.range().start(), target.name());
    return new Proposal(purpose, move, List.of(shard), target.incarnation());
  }

  /** Those that it gives work to. */
  List<IncarnationId> servers() {
    return Stream.concat(Stream.of(target), shards.stream().map(ShardState::server))
        .distinct()
        .toList();
  }

  boolean isCurrent(ClusterState state) {
    return shards.stream()
            .allMatch(
                then ->
                    state
                        .findShard(then.id())
                        .filter(now -> now.isSettled() && now.epoch().equals(then.epoch()))
                        .isPresent())
        && operation.refusal(state).isEmpty();
  }
}
