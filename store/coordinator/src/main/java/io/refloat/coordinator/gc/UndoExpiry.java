package io.refloat.coordinator.gc;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.operations.DeleteSnapshot;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.SnapshotRegistry;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;

/**
 * Deletes the snapshots whose time has come: those for undo after their day, and those to which
 * operators have set one. One that an operation is reading stays. None goes for want of room, since
 * it may have the only copy of its rows. See journal/bugs/promised-undo-gave-way.md.
 */
public final class UndoExpiry {
  /** Their deletions share a record. */
  private static final int MOST_AT_ONCE = 1_000;

  private UndoExpiry() {}

  /**
   * Looks now and then, for the rest of the term. Not at once: queued operations have yet to ask
   * for their locks.
   */
  public static void schedule(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    transaction.after(GarbageCollector.PAUSE, UndoExpiry::run);
  }

  private static void run(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    schedule(transaction);
    long now = transaction.timeOfDay().orElse(0);
    SnapshotRegistry snapshots = transaction.state().snapshots();
    snapshots.expiring().stream()
        .takeWhile(it -> it.expiresMicros() <= now)
        .filter(it -> it.hasExpired(transaction.clock(), now))
        .limit(MOST_AT_ONCE)
        .toList()
        .forEach(it -> tryToDelete(transaction, it.name(), "it has expired"));
    snapshots.forUndo().stream()
        .takeWhile(it -> !it.head().timeLeft(transaction.clock()).isPositive())
        .limit(MOST_AT_ONCE)
        .toList()
        .forEach(it -> tryToDelete(transaction, it.name(), "undo expired"));
  }

  /** Each deletion is an operation, so that operators find it and its reason among the others. */
  private static void tryToDelete(
      Transaction<ClusterState, ClusterChange, Effect> transaction, String name, String why) {
    var deletion = new DeleteSnapshot(name);
    if (transaction.areFree(deletion.locks(transaction.state()))) {
      ProcedureId id = transaction.submit(deletion);
      transaction.attribute(id, "cluster (" + why + ")");
      // In the record that has found the reason, which a later one might take away.
      transaction.runNow(id);
    }
  }
}
