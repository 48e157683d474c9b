package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.TransferOrder;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import java.util.List;
import java.util.Optional;

/** Copies a backup into the cluster as a snapshot, and makes a table of that as a clone is made. */
public record RestoreBackup(TransferOrder order, Optional<Long> maxAgeMicros, int percent)
    implements SnapshotOperation {
  @Override
  public List<Lock> locks(ClusterState state) {
    return cloning().locks(state);
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    var copied =
        Plan.<ClusterState, ClusterChange, Effect>begin()
            .step("check", this::check, Step::done)
            .step("begin", TransferSteps::begin, steps()::abandon)
            .step("copy the backup's files", steps()::copy, Step::done);
    return cloning().after(copied).then("delete the snapshot", steps()::end);
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.ifTableExists(state, order.table());
  }

  @Override
  public String kind() {
    return "restore_backup";
  }

  @Override
  public String description() {
    return "restore backup %s from %s as %s%s"
        .formatted(order.backup(), order.where(), order.table(), steps().progress());
  }

  private CloneTable cloning() {
    return new CloneTable(
        order.snapshot(), order.table(), new CloneOptions(maxAgeMicros, false, false));
  }

  private TransferSteps steps() {
    return new TransferSteps(order, percent, done -> new RestoreBackup(order, maxAgeMicros, done));
  }
}
