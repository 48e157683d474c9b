package io.refloat.shard.model;

import io.refloat.storage.StoragePath;

/**
 * Unflushed edits of one epoch: their encoded bytes, back to back and in order of counter.
 *
 * @param range only rows in here count
 */
public record LogPiece(
    StoragePath path, long offset, long bytes, long edits, Epoch epoch, KeyRange range) {}
