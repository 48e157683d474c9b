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

  public void schedule(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    transaction.after(PAUSE, this::look);
  }

  private void look(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (transaction.procedure(operation).filter(it -> !it.ended() && !it.committed()).isEmpty()) {
      return;
    }
    StorageSpace space = term.storage().space();
    if (space.level() == StorageSpace.Level.EXHAUSTED && !space.isForWantOfNodes()) {
      transaction.answer(operation);
    }
    schedule(transaction);
  }
}
