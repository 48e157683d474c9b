package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.TableState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import io.refloat.protocol.admin.SnapshotOrigin;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Makes a table that shares a snapshot's files. Clients see it only once all of its shards serve.
 *
 * @param snapshot {@link #LAST_DROP} stands for what the last drop of that table left
 */
public record CloneTable(String snapshot, String table, CloneOptions options)
    implements SnapshotOperation {
  private static final String LAST_DROP = "";

  /** Brings a dropped table back. */
  public static CloneTable undrop(String table) {
    return new CloneTable(LAST_DROP, table, CloneOptions.NONE);
  }

  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Locks.table(table).exclusive(), Locks.snapshot(sourceIn(state)).shared());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return after(Plan.begin());
  }

  /** Its steps, as the end of a longer plan. */
  Plan<ClusterState, ClusterChange, Effect> after(
      Plan.Uncommitted<ClusterState, ClusterChange, Effect> earlier) {
    return earlier
        .step("check", this::check, Step::done)
        .step("add the table, hidden", this::add, step -> DropTable.remove(step, table))
        .step(
            "open its shards",
            step -> step.until(tableIn(step).offlineShards() == 0, table),
            Step::done)
        .commit(
            "show it to clients",
            step -> step.change(new ClusterChange.TablePublished(tableIn(step).id())).done());
  }

  /** Its locks do not keep other tables from taking the room that the check saw. */
  private Next add(Step<ClusterState, ClusterChange, Effect> step) {
    var cloned =
        new ClusterChange.SnapshotCloned(
            sourceIn(step.state()), table, options.maxAgeMicros(), options.keepsAllVersions());
    return check(step.change(cloned));
  }

  private TableState tableIn(Step<ClusterState, ClusterChange, Effect> step) {
    return step.state().tableNamed(table).orElseThrow();
  }

  private String sourceIn(ClusterState state) {
    if (!isUndrop()) {
      return snapshot;
    }
    return state.snapshots().forUndo().stream()
        .filter(it -> it.head().origin() == SnapshotOrigin.DROP && it.table().equals(table))
        .max(Comparator.comparingLong(it -> it.head().schema().table().value()))
        .map(Snapshot::name)
        .orElse(LAST_DROP);
  }

  private boolean isUndrop() {
    return snapshot.equals(LAST_DROP);
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    String source = sourceIn(state);
    return Refusal.ifTableExists(state, table)
        .or(
            () ->
                Refusal.when(
                    source.equals(LAST_DROP),
                    Refusal.Kind.NOT_FOUND,
                    "no dropped table '" + table + "' is kept: " + Refusal.UNDO_IS_LIMITED))
        .or(() -> options.refusal(state, source))
        .or(
            () ->
                CreateTable.tooLarge(state, state.snapshots().named(source).orElseThrow(), table));
  }

  @Override
  public String kind() {
    return isUndrop() ? "undrop_table" : "clone_table";
  }

  @Override
  public String description() {
    return isUndrop() ? "undrop " + table : "clone snapshot " + snapshot + " as " + table;
  }
}
