package io.refloat.coordinator.gc;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;
import io.refloat.storage.StorageSpace;
import java.time.Duration;

/** Carries out one {@link Effect.AwaitExhaustion}. */
public record ExhaustionWatch(Term term, ProcedureId operation) {
  /** Gives small flushes, for which there is always room, the time to end. */
  private static final Duration PAUSE = Duration.ofSeconds(5);

  /**
   * Disks that refuse a large flush never become exhausted. It must be due before a rollback is.
   */
  private static final Duration PATIENCE_IF_FULL = Duration.ofSeconds(30);

  public void schedule(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    transaction.after(PAUSE, it -> look(it, Duration.ZERO));
  }

  private void look(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Duration wasFullFor) {
    if (transaction.procedure(operation).filter(it -> !it.ended() && !it.committed()).isEmpty()) {
      return;
    }
    StorageSpace space = term.storage().space();
    boolean isFull = space.isFull() && !space.isForWantOfNodes();
    Duration fullFor = isFull ? wasFullFor.plus(PAUSE) : Duration.ZERO;
    if (isFull
        && (space.level() == StorageSpace.Level.EXHAUSTED
            || fullFor.compareTo(PATIENCE_IF_FULL) >= 0)) {
      transaction.answer(operation);
    }
    transaction.after(PAUSE, it -> look(it, fullFor));
  }
}
