package io.refloat.coordinator.gc;

import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.operations.DeleteSnapshot;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotRegistry;
import io.refloat.procedure.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the snapshots that are kept for undo: after their day, or sooner, oldest first, when
 * disks or the coordinator's memory run short. Also deletes those whose operators have set them a
 * time, once that has come. One that an operation is reading stays.
 */
public final class UndoExpiry {
  private static final Logger log = LoggerFactory.getLogger(UndoExpiry.class);

  /** Freed space takes a while to show, so each round frees this part of what is kept. */
  private static final int PARTS = 4;

  private final Term term;

  public UndoExpiry(Term term) {
    this.term = term;
  }

  /** Looks now and then, for the rest of the term. */
  public void run(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    transaction.after(GarbageCollector.PAUSE, this::run);
    SnapshotRegistry snapshots = transaction.state().snapshots();
    snapshots.expiring().stream()
        .takeWhile(it -> it.expiresMicros() <= transaction.wallMicros())
        .filter(it -> it.hasExpired(transaction.clock(), transaction.wallMicros()))
        .toList()
        .forEach(it -> tryToDelete(transaction, it.name(), "it has expired"));
    if (snapshots.forUndo().isEmpty()) {
      return;
    }
    deleteWhile(
        transaction, "undo expired", it -> !it.head().timeLeft(transaction.clock()).isPositive());
    free(
        transaction,
        "too many snapshots",
        snapshots.weight() - SnapshotRegistry.MOST_WEIGHT,
        Snapshot::weight);
    if (term.storage().space().isShort()) {
      ToLongFunction<Snapshot> bytes = it -> it.totals().storedBytes();
      long kept = snapshots.forUndo().stream().mapToLong(bytes).sum();
      // No more than a server may leave unflushed is not worth giving up yet.
      long excess = kept - term.storage().space().unflushedBytes();
      free(transaction, "disks are nearly full", Math.min(excess, kept / PARTS), bytes);
    }
    giveWayIfFull(transaction);
  }

  /** Also called as a snapshot is begun, so that a drop on full disks waits for no flush. */
  public void giveWayIfFull(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (term.storage().space().isFull()) {
      free(transaction, "disks are full", Long.MAX_VALUE, _ -> 0);
    }
  }

  private static void free(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      String why,
      long wanted,
      ToLongFunction<Snapshot> size) {
    var freed = new AtomicLong();
    for (Snapshot gone :
        deleteWhile(transaction, why, it -> freed.getAndAdd(size.applyAsLong(it)) < wanted)) {
      log.warn(
          "Snapshot {} of table {} is deleted before its day is over: {}",
          gone.name(),
          gone.table(),
          why);
    }
  }

  /** Each deletion is an operation, so that operators find it and its reason among the others. */
  private static List<Snapshot> deleteWhile(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      String why,
      Predicate<Snapshot> isDue) {
    var deleted = new ArrayList<Snapshot>();
    for (Snapshot due :
        transaction.state().snapshots().forUndo().stream().takeWhile(isDue).toList()) {
      if (tryToDelete(transaction, due.name(), why)) {
        deleted.add(due);
      }
    }
    return deleted;
  }

  private static boolean tryToDelete(
      Transaction<ClusterState, ClusterChange, Effect> transaction, String name, String why) {
    var deletion = new DeleteSnapshot(name);
    boolean isFree = transaction.areFree(deletion.locks(transaction.state()));
    if (isFree) {
      transaction.attribute(transaction.submit(deletion), "cluster (" + why + ")");
    }
    return isFree;
  }
}
