package io.refloat.coordinator.state;

/** What one shard gave to a snapshot, and what a shard of a clone begins with. */
public record SnapshotPart(RowKeyRange range, ShardContents contents) {}
