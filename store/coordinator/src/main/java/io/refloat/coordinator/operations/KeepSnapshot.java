package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/** Says when the cluster is to delete an operator's snapshot, or with 0 that it never is. */
public record KeepSnapshot(String name, long expiresMicros) implements SnapshotOperation {
  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Locks.expiry(name));
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .commit(
            "record the time",
            step -> step.change(new ClusterChange.SnapshotKept(name, expiresMicros)).done());
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.unlessSnapshotExists(state, name);
  }

  @Override
  public String kind() {
    return "keep_snapshot";
  }

  @Override
  public String description() {
    return "keep snapshot %s until %s"
        .formatted(
            name,
            expiresMicros == 0
                ? "it is deleted"
                : Instant.EPOCH.plus(expiresMicros, ChronoUnit.MICROS));
  }
}
