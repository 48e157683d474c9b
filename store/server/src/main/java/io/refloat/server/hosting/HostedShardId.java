package io.refloat.server.hosting;

import org.jspecify.annotations.Nullable;

/** Names a shard through all its openings. */
public record HostedShardId(long value) {
  /** Spelled out, since each request asks, and the quick compiler makes a record's own slow. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HostedShardId it && value == it.value;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(value);
  }
}
