package io.refloat.shard.model;

/**
 * A column family and its limits.
 *
 * @param id not negative, and never used again within its table
 * @param maxAgeMicros 0 keeps cells for ever
 */
public record Family(int id, String name, int maxVersions, long maxAgeMicros) {
  /** The lowest timestamp that has not expired at {@code nowMicros}. */
  public long oldestKept(long nowMicros) {
    return maxAgeMicros <= 0 ? 0 : nowMicros - maxAgeMicros;
  }
}
