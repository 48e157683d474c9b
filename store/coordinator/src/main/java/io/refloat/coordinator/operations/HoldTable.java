package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;

/**
 * Keeps every other operation off a table, which goes on serving and recovering. It never commits:
 * a cancel or its deadline ends it.
 */
public record HoldTable(String table) implements Operation {
  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .commit("hold until cancelled", step -> step.waitFor(step.id()));
  }

  @Override
  public String kind() {
    return "hold_table";
  }

  @Override
  public String description() {
    return "hold " + table;
  }
}
