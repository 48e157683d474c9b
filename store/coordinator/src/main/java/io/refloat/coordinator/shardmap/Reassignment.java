package io.refloat.coordinator.shardmap;

import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import java.util.List;

/** Orphans that a durable record gives to one heir, with epochs that count up from the first. */
public record Reassignment(ServerState heir, List<ShardState> shards, AssignmentEpoch firstEpoch) {}
