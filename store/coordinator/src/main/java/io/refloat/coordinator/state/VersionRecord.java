package io.refloat.coordinator.state;

import io.refloat.environment.ClusterVersion;

/**
 * The cluster's active version. What every node knows of it is a copy of this.
 *
 * @param announced whether every node that is up has heard of it
 */
public record VersionRecord(ClusterVersion active, boolean announced) {
  /** Until the first coordinator that knows of versions has been active. */
  public static final VersionRecord NONE = new VersionRecord(ClusterVersion.OLDEST_STORED, true);

  /** Is woken by each change. */
  public static final Object KEY = new Key();

  private record Key() {}
}
