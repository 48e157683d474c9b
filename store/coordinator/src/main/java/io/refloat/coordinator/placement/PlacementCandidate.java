package io.refloat.coordinator.placement;

import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardId;
import java.util.ArrayList;
import java.util.List;

/** A server in one round of placement, with what it has been given so far. */
final class PlacementCandidate {
  final ServerState server;
  final int turn;
  final int shardsBefore;
  final List<ShardId> given = new ArrayList<>();
  double weight;
  int shardsOfTable;

  PlacementCandidate(ServerState server, int turn, int shardsBefore, double weight) {
    this.shardsBefore = shardsBefore;
    this.server = server;
    this.turn = turn;
    this.weight = weight;
  }

  int shards() {
    return shardsBefore + given.size();
  }

  /** A table's own shards count twice, so that each table is spread as well as the whole. */
  double rank() {
    return weight + shardsOfTable;
  }
}
