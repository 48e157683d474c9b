package io.refloat.server.hosting;

/** Names a shard through all its openings. */
public record HostedShardId(long value) {}
