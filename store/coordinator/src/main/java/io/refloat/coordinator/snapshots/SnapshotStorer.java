package io.refloat.coordinator.snapshots;

import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.operations.Locks;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotManifest;
import io.refloat.environment.Feature;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the parts of snapshots from memory into manifests, one manifest at a time. No operation's
 * outcome depends on it: parts are durable in the procedure log from the start, and stay there for
 * as long as storage takes no file. It is also what migrates the snapshots of older versions.
 */
public final class SnapshotStorer {
  private static final Logger log = LoggerFactory.getLogger(SnapshotStorer.class);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(5);

  /** About the least that a reference takes in a manifest. */
  private static final int BYTES_PER_REFERENCE = 32;

  private final Term term;
  private final int manifestBytes;
  private ManifestNumber settled;

  public SnapshotStorer(Term term, int manifestBytes) {
    this.term = term;
    this.manifestBytes = manifestBytes;
    settled = new ManifestNumber(term.engine().generation(), 0);
  }

  /** A manifest up to this one that the state does not name now never will be named. */
  public ManifestNumber settled() {
    return settled;
  }

  /** About the most that one manifest has of shards and references. */
  public long weightOfManifest() {
    return manifestBytes / BYTES_PER_REFERENCE;
  }

  /** Works for the rest of the term. Not at once: operations have yet to ask for their locks. */
  public void schedule(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    transaction.after(PAUSE, this::run);
  }

  private void run(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    Optional<Snapshot> next =
        transaction.state().allows(Feature.SNAPSHOT_MANIFESTS)
            ? transaction.state().snapshots().unsettled().stream()
                .filter(it -> isDue(transaction, it))
                .findFirst()
            : Optional.empty();
    next.ifPresentOrElse(it -> advance(transaction, it), () -> schedule(transaction));
  }

  private boolean isDue(View<ClusterState> view, Snapshot snapshot) {
    if (snapshot.residence() != Snapshot.Residence.IN_STORAGE) {
      return snapshot.isComplete()
          && view.areFree(List.of(Locks.snapshot(snapshot.name()).exclusive()));
    }
    boolean isWorthAFile =
        snapshot.isComplete() || snapshot.partsWeight() * BYTES_PER_REFERENCE >= manifestBytes;
    return snapshot.stored().nextToUnload().isPresent()
        || (isWorthAFile
            && snapshot.isPassing()
            && term.storage().space().level() != StorageSpace.Level.EXHAUSTED);
  }

  private void advance(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Snapshot snapshot) {
    Optional<SnapshotManifest> loaded = snapshot.stored().nextToUnload();
    if (snapshot.residence() != Snapshot.Residence.IN_STORAGE) {
      transaction.change(new ClusterChange.SnapshotWanted(snapshot.name(), false));
    } else if (loaded.isPresent()) {
      transaction.change(new ClusterChange.SnapshotStored(snapshot.name(), loaded.get()));
    } else {
      String path = settled.next().path();
      term.inBackground(
          "store-snapshot",
          () ->
              new ManifestFiles(term.storage())
                  .write(path, snapshot.storableParts(), manifestBytes),
          (later, answer) -> written(later, snapshot, answer));
      return;
    }
    term.engine().post(this::run);
  }

  /** The sweep finds a manifest whose commit only seemed to fail. */
  private void written(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      Snapshot before,
      CallResult<SnapshotManifest> answer) {
    settled = settled.next();
    switch (answer) {
      case CallResult.Replied(SnapshotManifest manifest) -> {
        transaction.change(
            transaction
                    .state()
                    .snapshots()
                    .named(before.name())
                    .filter(it -> beginsAlike(it, before))
                    .isPresent()
                ? new ClusterChange.SnapshotStored(before.name(), manifest)
                : new ClusterChange.GarbageFound(List.of(manifest.path())));
        term.engine().post(this::run);
      }
      case CallResult.Failed(Throwable cause) -> {
        log.warn("Cannot store snapshot {} yet: {}", before.name(), cause.toString());
        transaction.after(PAUSE_AFTER_FAILURE, this::run);
      }
    }
  }

  /** Growing keeps the very same parts. A namesake has others, and so has one that was damaged. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean beginsAlike(Snapshot now, Snapshot before) {
    return now.residence() == Snapshot.Residence.IN_STORAGE
        && !now.parts().isEmpty()
        && now.parts().getFirst() == before.parts().getFirst();
  }
}
