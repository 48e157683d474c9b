package io.refloat.coordinator.shardmap;

import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import io.refloat.protocol.admin.ShardLocation.State;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** What a client is told of one shard. Unlike its state, this keeps none of its files in memory. */
record MapEntry(long id, RowKeyRange range, long epoch, @Nullable ServerState owner, State state) {
  static final Comparator<MapEntry> BY_KEY = Comparator.comparing(it -> it.range().start());

  static MapEntry of(ShardState shard, @Nullable ServerState owner) {
    return new MapEntry(
        shard.id().value(),
        shard.range(),
        shard.epoch().value(),
        owner,
        switch (shard.phase()) {
          case OPENING -> State.OPENING;
          case OPEN -> State.OPEN;
          case CLOSING -> State.CLOSING;
          case CLOSED -> State.CLOSED;
          case RECOVERING -> State.RECOVERING;
        });
  }
}
