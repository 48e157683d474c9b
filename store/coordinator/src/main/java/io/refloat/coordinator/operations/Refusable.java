package io.refloat.coordinator.operations;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.environment.ClusterVersion;
import io.refloat.procedure.Next;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.Step;
import io.refloat.procedure.View;
import io.refloat.protocol.TooNew;
import java.util.Optional;

/** A procedure that an operator can submit, and that the state of the cluster may rule out. */
public interface Refusable extends Procedure<ClusterState, ClusterChange, Effect> {
  /**
   * Why it cannot be done now, if so. This is asked when it is submitted, and again once it has its
   * locks, since those ahead of it may have changed the answer.
   */
  Optional<Refusal> refusal(ClusterState state);

  /** The same as it is submitted, when other live operations may rule it out too. */
  default Optional<Refusal> refusalOnArrival(View<ClusterState> view) {
    return refusal(view.state());
  }

  /** Of a table that it makes or enlarges, afterwards. Asked only if it is not refused. */
  default Optional<Footprint> footprint(ClusterState state) {
    return Optional.empty();
  }

  /** Whether it would add one, for undo or not. Asked only if it is not refused. */
  default boolean leavesSnapshot(ClusterState state) {
    return false;
  }

  /** The snapshot for undo whose rows it gives back to their table, if so. */
  default Optional<Snapshot> undoing(ClusterState state) {
    return Optional.empty();
  }

  /**
   * The form in which it is submitted to a cluster of that version. Even one that is refused is
   * recorded, so one that has no such form must throw.
   */
  default Refusable storableAt(ClusterVersion version) {
    return this;
  }

  /** For a {@link #storableAt} that has no form for versions before {@code least}. */
  default Refusable needing(ClusterVersion least, ClusterVersion active) {
    if (least.isAfter(active)) {
      throw new IllegalArgumentException(
          "%s %s, and the cluster is at %s: see 'refloat upgrade status'"
              .formatted(TooNew.FOR_THE_VERSION, least, active));
    }
    return this;
  }

  /** For each step that adds to its {@link #footprint}, since others may have taken the room. */
  default Optional<Refusal> beyondItsShare(Step<ClusterState, ClusterChange, Effect> step) {
    return OwnerShare.refusal(step.state(), step.submitter(), this);
  }

  /** The first step of every plan. It has nothing to undo. */
  default Next check(Step<ClusterState, ClusterChange, Effect> step) {
    return refusal(step.state())
        .or(() -> beyondItsShare(step))
        .map(why -> step.fail(why.asReasonInTurn()))
        .orElseGet(step::done);
  }
}
