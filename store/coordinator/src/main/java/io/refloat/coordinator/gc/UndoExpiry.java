package io.refloat.coordinator.gc;

import com.google.common.collect.Iterables;
import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.operations.DeleteSnapshot;
import io.refloat.coordinator.placement.ReportedLoads;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RoomOutlook;
import io.refloat.coordinator.state.RoomRecord;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotManifest;
import io.refloat.coordinator.state.SnapshotRegistry;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the snapshots that are kept for undo: after their day, or sooner, oldest first, when
 * disks or the coordinator's memory run short. Also deletes those whose operators have set them a
 * time, once that has come. One that an operation is reading stays.
 */
public final class UndoExpiry {
  private static final Logger log = LoggerFactory.getLogger(UndoExpiry.class);

  /** Their deletions share a record. */
  private static final int MOST_AT_ONCE = 1_000;

  /** Measuring reads every manifest, so it rests after finding nothing to free. */
  private static final Duration REST = Duration.ofSeconds(5);

  private final Term term;

  private final DiskShortage shortage;
  private final RunningRestores restores = new RunningRestores();
  private boolean isMeasuring;
  private Duration restsUntil = Duration.ZERO;

  /** The last manifest that gave way. No more follow until its files have been let go. */
  private Optional<SnapshotManifest> beingFreed = Optional.empty();

  public UndoExpiry(Term term) {
    this.term = term;
    shortage = new DiskShortage(term.engine().generation() > 1);
  }

  /** Takes note of what a server has seen of storage's room. */
  public void heard(HeartbeatRequest heartbeat) {
    shortage.witnessed(heartbeat.getShortage(), heartbeat.getDoubtedShortage());
  }

  /**
   * Looks now and then, for the rest of the term. Not at once: queued operations have yet to ask
   * for their locks.
   */
  public void schedule(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    transaction.after(GarbageCollector.PAUSE, this::run);
  }

  private void run(Transaction<ClusterState, ClusterChange, Effect> transaction) {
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
    long excess = snapshots.weight() - SnapshotRegistry.MOST_WEIGHT;
    giveUp(
        transaction,
        DiskShortage.oldest(snapshots.forUndo().stream(), excess, Snapshot::weight),
        "too many snapshots");
    StorageSpace space = term.storage().space();

    boolean isShort = shortage.callsForUndo(space, transaction.state(), transaction.clock());
    makeRoom(
        transaction,
        isShort ? DiskShortage.stalled(space, transaction.state(), transaction.clock()) : List.of(),
        space);
    if (isShort
        && !isMeasuring
        && transaction.clock().compareTo(restsUntil) >= 0
        && beingFreed.filter(snapshots.discarded()::contains).isEmpty()) {
      isMeasuring = true;
      ClusterImage image = transaction.state().image();
      term.inBackground(
          "measure-undo",
          () -> UndoSizes.of(image, new ManifestFiles(term.storage())),
          this::measured);
    }
    recordRoom(transaction, space);
  }

  private void measured(
      Transaction<ClusterState, ClusterChange, Effect> transaction, CallResult<UndoSizes> answer) {
    isMeasuring = false;
    StorageSpace space = term.storage().space();
    List<Snapshot> due = List.of();
    if (answer instanceof CallResult.Failed(Throwable cause)) {
      log.warn("Cannot tell which undo snapshots take room: {}", cause.toString());
    } else if (answer instanceof CallResult.Replied(UndoSizes sizes)
        && shortage.callsForUndo(space, transaction.state(), transaction.clock())) {
      due =
          shortage.choose(sizes, space, transaction.state(), it -> !isFree(transaction, it.name()));
    }
    restsUntil = transaction.clock().plus(due.isEmpty() ? REST : Duration.ZERO);
    beingFreed = due.stream().flatMap(it -> it.stored().readable()).reduce((_, last) -> last);
    makeRoom(transaction, due, space);
  }

  private void makeRoom(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      List<Snapshot> due,
      StorageSpace space) {
    giveUp(
        transaction,
        restores.goFirst(transaction, due),
        space.isFull() ? "disks are full" : "disks are nearly full");
  }

  private void recordRoom(
      Transaction<ClusterState, ClusterChange, Effect> transaction, StorageSpace space) {
    ClusterState state = transaction.state();
    RoomRecord room = shortage.observe(space, state, transaction.clock());
    if (!room.equals(state.room())) {
      transaction.change(new ClusterChange.RoomRecorded(room));
    }
  }

  /** A drop on exhausted disks waits for no flush, since there is no room for one. */
  public void begun(Transaction<ClusterState, ClusterChange, Effect> transaction, String name) {
    if (shortage.rulesOutFlushes(
        term.storage().space(), transaction.state(), transaction.clock())) {
      List<Snapshot> unflushed =
          transaction.state().snapshots().named(name).stream()
              .filter(it -> it.head().isForUndo() && !it.isComplete())
              .toList();
      giveUp(transaction, unflushed, "disks are full");
    }
  }

  public RoomOutlook roomOutlook(ClusterState state, ReportedLoads loads) {
    return new ObservedRoom(term.storage(), shortage, state, loads);
  }

  private static void giveUp(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      List<Snapshot> due,
      String why) {
    for (Snapshot snapshot : Iterables.limit(due, MOST_AT_ONCE)) {
      if (tryToDelete(transaction, snapshot.name(), why)) {
        log.warn(
            "Snapshot {} of table {} is deleted before its day is over: {}",
            snapshot.name(),
            snapshot.table(),
            why);
      }
    }
  }

  private static boolean isFree(View<ClusterState> view, String snapshot) {
    return view.areFree(new DeleteSnapshot(snapshot).locks(view.state()));
  }

  /** Each deletion is an operation, so that operators find it and its reason among the others. */
  private static boolean tryToDelete(
      Transaction<ClusterState, ClusterChange, Effect> transaction, String name, String why) {
    boolean isFree = isFree(transaction, name);
    if (isFree) {
      ProcedureId id = transaction.submit(new DeleteSnapshot(name));
      transaction.attribute(id, "cluster (" + why + ")");
      // In the record that has found the reason, which a later one might take away.
      transaction.runNow(id);
    }
    return isFree;
  }
}
