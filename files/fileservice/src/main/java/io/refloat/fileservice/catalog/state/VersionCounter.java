package io.refloat.fileservice.catalog.state;

import io.refloat.environment.ClusterVersion;

/** The counter by which the file service's nodes know the cluster's active version. */
public final class VersionCounter {
  public static final String NAME = "cluster-version";

  private VersionCounter() {}

  public static ClusterVersion versionAt(long count) {
    return new ClusterVersion(Math.toIntExact(ClusterVersion.ROLLING_UPGRADES.number() + count));
  }

  public static ClusterVersion versionIn(CatalogState state) {
    return versionAt(state.generation(NAME));
  }
}
