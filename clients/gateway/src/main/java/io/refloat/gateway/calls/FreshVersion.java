package io.refloat.gateway.calls;

import io.refloat.client.Admin;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Feature;
import io.refloat.environment.VersionGate;

/**
 * The cluster's version, for a call whose promises depend on it. A gateway otherwise hears of a
 * rise only from servers' replies, so one that has been idle is behind.
 */
public record FreshVersion(VersionGate known, Admin admin) {
  /** Asks the coordinator before it says no. */
  public boolean allows(ClusterVersion needed) {
    if (!known.allows(needed)) {
      refresh();
    }
    return known.allows(needed);
  }

  /** Asks the coordinator before it says no. */
  public boolean allows(Feature needed) {
    return allows(needed.since());
  }

  public void refresh() {
    var _ = known.learn(new ClusterVersion(admin.status().getClusterVersion()));
  }
}
