package io.refloat.coordinator.state;

import java.util.List;

/**
 * An operator's wish that a server have no shards. It goes by the server's name, so that it
 * outlasts an eviction.
 *
 * @param operation the one that asked for it
 * @param shards those that the server had then
 * @param undoing whether that operation is rolling back, so that they are to return
 */
public record Drain(String server, long operation, List<ShardId> shards, boolean undoing) {
  public Drain {
    shards = List.copyOf(shards);
  }

  /** What is woken when the drain of a server changes. */
  public record Key(String server) {}
}
