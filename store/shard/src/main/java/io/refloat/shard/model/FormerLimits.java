package io.refloat.shard.model;

/**
 * A family's limits as they stood when they were raised. What they hid then stays hidden.
 *
 * @param version they apply to the puts that were stored with this limits version or a lower one
 * @param oldestKeptMicros the lowest timestamp that had not expired
 * @param ending that timestamp may still rise, since not every server has heard of the change
 */
public record FormerLimits(int version, int maxVersions, long oldestKeptMicros, boolean ending) {
  /** Limits that have ended. */
  public FormerLimits(int version, int maxVersions, long oldestKeptMicros) {
    this(version, maxVersions, oldestKeptMicros, false);
  }
}
