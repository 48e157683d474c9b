package io.refloat.shard.file;

import io.refloat.shard.cells.Sequence;

/**
 * What a shard knows besides its cells. Every sorted file carries one, so it lasts exactly as long
 * as the data, through every flush, compaction, split and merge.
 *
 * @param asOf it covers every edit to the shard's rows up to this one; a run's, only the run's own
 * @param pickedTimestamp the highest that the shard had picked
 * @param retryMemory encoded
 */
public record WriteHistorySnapshot(Sequence asOf, long pickedTimestamp, byte[] retryMemory) {}
