package io.refloat.shard.model;

import io.refloat.storage.StoragePath;

/**
 * A sorted file, as far as it lies in a range. After a split or merge, many shards share a file.
 */
public record FileRef(StoragePath path, long bytes, KeyRange range) {}
