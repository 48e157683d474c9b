package io.refloat.shard.model;

/** One opening of one shard. Epochs come from a cluster-wide counter, so later ones are higher. */
public record Epoch(long value) {}
