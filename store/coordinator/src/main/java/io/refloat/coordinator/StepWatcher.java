package io.refloat.coordinator;

import io.refloat.coordinator.state.ClusterState;

/** For checks: is shown the state after each step of a coordinator that has changed it. */
public interface StepWatcher {
  /**
   * Called on the core's thread, before the step is durable.
   *
   * @return what to run once it is, before the effects of later steps
   */
  Runnable stepped(ClusterState state, long generation);
}
