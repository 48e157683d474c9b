package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.Optional;

/** Deletes a snapshot, and with it the files that nothing else refers to. */
public record DeleteSnapshot(String name) implements SnapshotOperation {
  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Locks.snapshot(name).exclusive());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .commit("let go of its files", step -> new SnapshotSteps(step, name).discard());
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.unlessSnapshotExists(state, name);
  }

  @Override
  public String kind() {
    return "delete_snapshot";
  }

  @Override
  public String description() {
    return "delete snapshot " + name;
  }
}
