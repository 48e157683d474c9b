package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.TransferOrder;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.SnapshotRegistry;
import io.refloat.coordinator.state.TableState;
import io.refloat.environment.Feature;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import io.refloat.procedure.View;
import java.util.List;
import java.util.Optional;

/** Takes a snapshot of a table, copies it out of the cluster, and deletes it. */
public record CreateBackup(TransferOrder order, int percent) implements SnapshotOperation {
  @Override
  public List<Lock> locks(ClusterState state) {
    return snapshot().locks(state);
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .step("begin", TransferSteps::begin, steps()::abandon)
        .step("take a snapshot", step -> step.spawn(List.of(snapshot())), Step::done)
        .step("copy its files", this::copy, Step::done)
        .commit("delete the snapshot", steps()::end);
  }

  /** The snapshot holds the files, and copying them may take days. */
  private Next copy(Step<ClusterState, ClusterChange, Effect> step) {
    if (order.freesTable()) {
      step.keepOnly(List.of(Locks.snapshot(order.snapshot()).exclusive()));
    }
    return steps().copy(step);
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.unlessTableExists(state, order.table())
        .or(
            () ->
                state
                    .tableNamed(order.table())
                    .filter(_ -> !state.allows(Feature.PAGED_BACKUPS))
                    .flatMap(CreateBackup::tooLarge));
  }

  /** Without pages, a backup's list of files is in the coordinator's memory as a whole. */
  private static Optional<Refusal> tooLarge(TableState table) {
    return Refusal.when(
        table.shards().size() + table.files().references() > SnapshotRegistry.MOST_WEIGHT,
        Refusal.Kind.INVALID,
        "with this coordinator's heap, a backup may have at most %d shards and files until the upgrade is finalized"
            .formatted(SnapshotRegistry.MOST_WEIGHT));
  }

  /** If it waited for its twin's copying, its table's other operations would wait behind it. */
  @Override
  public Optional<Refusal> refusalOnArrival(View<ClusterState> view) {
    boolean hasTwin =
        order.freesTable() && !view.areFree(List.of(Locks.snapshot(order.snapshot()).exclusive()));
    return refusal(view.state())
        .or(
            () ->
                Refusal.when(
                    hasTwin,
                    Refusal.Kind.ALREADY_EXISTS,
                    "backup '"
                        + order.backup()
                        + "' already exists there, or is about to: another operation is making it"));
  }

  @Override
  public String kind() {
    return "create_backup";
  }

  @Override
  public String description() {
    return "back up %s as %s to %s%s"
        .formatted(order.table(), order.backup(), order.where(), steps().progress());
  }

  private CreateSnapshot snapshot() {
    return new CreateSnapshot(order.table(), order.snapshot());
  }

  private TransferSteps steps() {
    return new TransferSteps(order, percent, done -> new CreateBackup(order, done));
  }
}
