package io.refloat.coordinator.assignment;

import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.ShardState;
import java.util.List;

/**
 * Orphans that a durable record has given to an heir. The state may not show that yet.
 *
 * @param shards as they were on their dead owner
 * @param firstEpoch that of the first shard; the others' follow in order
 */
public record Reassignment(ServerState heir, List<ShardState> shards, long firstEpoch) {}
