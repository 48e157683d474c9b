package io.refloat.coordinator.balancing;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Incarnation;

/** Says whether a server may be given shards just now. */
public interface Fitness {
  boolean isFit(ClusterState state, Incarnation server);
}
