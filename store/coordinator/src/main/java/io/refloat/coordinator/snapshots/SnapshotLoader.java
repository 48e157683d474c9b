package io.refloat.coordinator.snapshots;

import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotManifest;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.coordinator.state.StoredParts;
import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Transaction;
import io.refloat.procedure.View;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out each {@link Effect.LoadSnapshot}, a manifest to a record. Replay cannot read storage,
 * so the parts themselves are logged. For the core's thread.
 */
public final class SnapshotLoader {
  private static final Logger log = LoggerFactory.getLogger(SnapshotLoader.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** Snapshots with more manifests take turns, so that many clones at once cannot fill the heap. */
  private static final int FEW_MANIFESTS = 16;

  private final Term term;
  private final Set<ProcedureId> running = new HashSet<>();
  private final Set<ProcedureId> large = new HashSet<>();

  public SnapshotLoader(Term term) {
    this.term = term;
  }

  /** It may do nothing, since the operation asks again. */
  public void begin(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Effect.LoadSnapshot order) {
    Optional<Snapshot> snapshot = wanted(transaction, order);
    boolean isLarge = snapshot.filter(it -> it.stored().unloaded() > FEW_MANIFESTS).isPresent();
    if ((isLarge && !large.isEmpty()) || !running.add(order.operation())) {
      return;
    }
    if (isLarge) {
      large.add(order.operation());
    }
    run(transaction, order);
  }

  private void run(
      Transaction<ClusterState, ClusterChange, Effect> transaction, Effect.LoadSnapshot order) {
    Snapshot snapshot = wanted(transaction, order).filter(it -> !it.isLoaded()).orElse(null);
    if (snapshot == null) {
      running.remove(order.operation());
      large.remove(order.operation());
      transaction.wake(order.operation());
      return;
    }
    SnapshotManifest manifest = snapshot.stored().nextToLoad().orElseThrow();
    var files = new ManifestFiles(term.storage());
    term.inBackground(
        "load-snapshot",
        () -> files.unlessLost(manifest, () -> files.partsIn(snapshot, manifest)),
        (later, answer) -> read(later, order, snapshot.stored(), answer));
  }

  private void read(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      Effect.LoadSnapshot order,
      StoredParts before,
      CallResult<Optional<List<SnapshotPart>>> answer) {
    switch (answer) {
      case CallResult.Replied(Optional<List<SnapshotPart>> parts) -> {
        if (wanted(transaction, order).filter(it -> it.stored().equals(before)).isPresent()) {
          String path = before.nextToLoad().orElseThrow().path();
          if (parts.isPresent()) {
            transaction.change(new ClusterChange.SnapshotLoaded(order.snapshot(), parts.get()));
          } else {
            transaction.cancel(order.operation(), Effect.Verify.reasonToRollBack(path));
          }
        }
        transaction.after(parts.isPresent() ? Duration.ZERO : PAUSE, it -> run(it, order));
      }
      case CallResult.Failed(Throwable cause) -> {
        log.warn("Cannot read snapshot {} yet: {}", order.snapshot(), cause.toString());
        transaction.after(PAUSE, it -> run(it, order));
      }
    }
  }

  private static Optional<Snapshot> wanted(View<ClusterState> view, Effect.LoadSnapshot order) {
    return view.procedure(order.operation())
        .filter(it -> !it.ended())
        .flatMap(_ -> view.state().snapshots().named(order.snapshot()))
        .filter(it -> it.residence() == Snapshot.Residence.WANTED);
  }
}
