package io.refloat.coordinator.balancing;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.IncarnationId;

/** Says whether a server may be given shards just now. */
public interface ServerEligibility {
  boolean isFit(ClusterState state, IncarnationId server);
}
