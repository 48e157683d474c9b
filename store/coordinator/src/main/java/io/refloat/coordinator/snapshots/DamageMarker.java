package io.refloat.coordinator.snapshots;

import io.refloat.coordinator.core.CallResult;
import io.refloat.coordinator.core.Effect;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FileHolder;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SnapshotManifest;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.procedure.Transaction;
import java.time.Duration;
import java.util.List;

/** Carries out one {@link Effect.MarkSnapshots}, and tries again while storage does not answer. */
public record DamageMarker(Term term, Effect.MarkSnapshots order) {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  public void run(Transaction<ClusterState, ClusterChange, Effect> transaction) {
    if (transaction.procedure(order.operation()).filter(it -> !it.ended()).isPresent()) {
      List<Snapshot> all = List.copyOf(transaction.state().snapshots().all());
      term.inBackground(
          "mark-snapshots",
          () -> new ManifestFiles(term.storage()).holdersOf(order.givenUp(), all),
          this::found);
    }
  }

  private void found(
      Transaction<ClusterState, ClusterChange, Effect> transaction,
      CallResult<List<FileHolder.OfStoredFiles>> result) {
    if (!(result instanceof CallResult.Replied(List<FileHolder.OfStoredFiles> holders))) {
      transaction.after(PAUSE, this::run);
      return;
    }
    for (FileHolder.OfStoredFiles holder : holders) {
      String name = holder.snapshot().name();
      SnapshotManifest first = holder.snapshot().stored().manifests().getFirst();
      if (transaction
          .state()
          .snapshots()
          .named(name)
          .filter(it -> it.stored().manifests().contains(first))
          .isPresent()) {
        List<String> paths = holder.files().stream().map(SortedFileRef::path).distinct().toList();
        transaction.change(new ClusterChange.SnapshotDamaged(name, paths));
      }
    }
    transaction.answer(order.operation());
  }
}
