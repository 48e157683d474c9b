package io.refloat.shard;

import io.refloat.shard.model.Epoch;

/** What a shard needs in order to write anything, and not in order to read its past. */
public record ShardGrant(Epoch epoch, ShardHost host) {}
