package io.refloat.coordinator.balancing;

import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ShardId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** The shards that have been moved lately, and should be left where they are. */
final class RecentMoves {
  /** Oldest first. */
  private final SequencedMap<ShardId, Move> moves = new LinkedHashMap<>();

  private long round;

  /** A move counts only while the shard is still where it was sent. */
  record Move(IncarnationId to, boolean byOperator, long round) {}

  void nextRound() {
    round++;
    while (!moves.isEmpty()
        && round - moves.firstEntry().getValue().round() > BalancerSettings.ROUNDS_OF_REST) {
      moves.pollFirstEntry();
    }
  }

  void moved(ShardId shard, IncarnationId to, boolean byOperator) {
    moves.putLast(shard, new Move(to, byOperator, round));
  }

  Map<ShardId, Move> copy() {
    return new HashMap<>(moves);
  }
}
