package io.refloat.coordinator.state;

/** Names a shard for as long as its range stays the same. Never used again. */
public record ShardId(long value) implements Comparable<ShardId> {
  @Override
  public int compareTo(ShardId other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return "shard " + value;
  }
}
