package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.ShardState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotRegistry;
import io.refloat.coordinator.state.TableState;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Step;
import io.refloat.procedure.View;
import io.refloat.protocol.admin.SnapshotOrigin;
import java.util.List;
import java.util.Optional;

/**
 * Takes a snapshot of a table while it serves, and copies nothing. The snapshot has whole rows, and
 * every write that was acknowledged before it began.
 *
 * @param expiresMicros as in {@link KeepSnapshot}
 * @param reached how far it has come, for operators
 */
public record CreateSnapshot(String table, String name, long expiresMicros, RowKey reached)
    implements SnapshotOperation {
  /** The walk waits while this many references have yet to be stored. */
  private static final long MOST_UNSTORED = 1 << 18;

  public CreateSnapshot(String table, String name) {
    this(table, name, 0, RowKey.UNBOUNDED);
  }

  @Override
  public List<Lock> locks(ClusterState state) {
    return List.of(Locks.maintenance(table), Locks.snapshot(name).exclusive());
  }

  @Override
  public Plan<ClusterState, ClusterChange, Effect> plan() {
    return Plan.<ClusterState, ClusterChange, Effect>begin()
        .step("check", this::check, Step::done)
        .step("begin the snapshot", this::begin, step -> new SnapshotSteps(step, name).discard())
        .step("flush each shard and share its files", this::advance, this::withdraw)
        .commit("finish", this::finish);
  }

  private Next finish(Step<ClusterState, ClusterChange, Effect> step) {
    if (expiresMicros != 0) {
      step.change(new ClusterChange.SnapshotKept(name, expiresMicros));
    }
    return step.remember(new CreateSnapshot(table, name)).done();
  }

  private Next begin(Step<ClusterState, ClusterChange, Effect> step) {
    return new SnapshotSteps(step, name)
        .begin(tableIn(step.state()), RowKeyRange.ALL, SnapshotOrigin.OPERATOR)
        .done();
  }

  /** Its locks do not keep other snapshots from taking the room that the check saw. */
  private Next advance(Step<ClusterState, ClusterChange, Effect> step) {
    if (step.state().snapshots().room() < 0) {
      return step.fail(noRoom());
    }
    Snapshot snapshot = step.state().snapshots().named(name).orElseThrow();
    if (snapshot.partsWeight() > MOST_UNSTORED && snapshot.isPassing()) {
      return step.waitFor(snapshot.head());
    }
    return new SnapshotSteps(step, name)
        .walk(
            walk -> {
              Optional<ShardState> next = walk.flush();
              next.map(it -> new CreateSnapshot(table, name, expiresMicros, it.range().start()))
                  .filter(it -> !equals(it))
                  .ifPresent(step::remember);
              return next;
            });
  }

  private Next withdraw(Step<ClusterState, ClusterChange, Effect> step) {
    return new SnapshotSteps(step, name).withdraw(tableIn(step.state())).done();
  }

  private TableState tableIn(ClusterState state) {
    return state.tableNamed(table).orElseThrow();
  }

  @Override
  public Optional<Refusal> refusal(ClusterState state) {
    return Refusal.unlessTableExists(state, table)
        .or(
            () ->
                Refusal.when(
                    state.snapshots().named(name).isPresent(),
                    Refusal.Kind.ALREADY_EXISTS,
                    "snapshot '" + name + "' already exists"))
        .or(() -> tooLarge(state, tableIn(state)));
  }

  /** If it waited for a namesake of another table, its own table's operations would wait too. */
  @Override
  public Optional<Refusal> refusalOnArrival(View<ClusterState> view) {
    return refusal(view.state())
        .or(
            () ->
                Refusal.when(
                    !view.areFree(List.of(Locks.snapshot(name).exclusive())),
                    Refusal.Kind.ALREADY_EXISTS,
                    "snapshot '" + name + "' is about to be taken by another operation"));
  }

  @Override
  public boolean leavesSnapshot(ClusterState state) {
    return true;
  }

  private static Optional<Refusal> tooLarge(ClusterState state, TableState table) {
    long weight = SnapshotSteps.weightOfParts(state, table, RowKeyRange.ALL);
    return Refusal.when(weight > state.snapshots().room(), Refusal.Kind.INVALID, noRoom());
  }

  private static String noRoom() {
    return "the coordinator has room for at most %d entries of snapshots in its memory; delete some"
        .formatted(SnapshotRegistry.MOST_WEIGHT);
  }

  @Override
  public String kind() {
    return "create_snapshot";
  }

  @Override
  public String description() {
    return "snapshot "
        + table
        + " as "
        + name
        + (reached.isUnbounded() ? "" : ", done up to " + reached);
  }
}
