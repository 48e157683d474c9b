package io.refloat.coordinator.backup;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupId;
import io.refloat.backup.BackupRepository;
import io.refloat.coordinator.access.Owners;
import io.refloat.coordinator.format.SnapshotCodec;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.SnapshotHead;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.coordinator.state.TableSpace;
import io.refloat.coordinator.state.Transfer;
import io.refloat.environment.ClusterInstant;
import io.refloat.environment.Feature;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupManifest;
import io.refloat.protocol.snapshot.StoredSnapshotPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Copies a backup into the cluster, as a snapshot. It may be run again from any point. */
record SnapshotImport(TransferContext context, BackupRepository repository, RoomClaims claims) {
  private static final int RECORD_BYTES = 1 << 20;

  /** A part is never divided, and the log takes no record that is much larger. */
  private static final int MOST_BYTES_OF_PART = 26 << 20;

  /** The most shards and files of a backup in pages, which must fit the heap as a table. */
  private static final long MOST_PAGED_WEIGHT = Runtime.getRuntime().maxMemory() >> 10;

  /** Is given each page in turn. */
  private interface PageVisitor {
    void visit(RestoredManifest page) throws InterruptedException;
  }

  /** What the pages so far add up to. */
  private static final class Tally {
    long bytes;
    long weight;
    int shards;

    void add(RestoredManifest page) {
      bytes += CopyDispatcher.bytesOf(page.files());
      weight += page.parts().stream().mapToLong(it -> 1L + it.getFilesCount()).sum();
      shards += page.parts().size();
    }
  }

  /** For a backup too, so that none is made which could not be restored. */
  static void requireRecordable(List<StoredSnapshotPart> parts) {
    if (parts.stream().anyMatch(it -> it.getSerializedSize() > MOST_BYTES_OF_PART)) {
      throw new BackupException(
          "one shard has too many files for a backup; compact the table, and back it up again");
    }
  }

  void run() throws IOException, InterruptedException {
    Transfer known = context.onCore((_, now) -> now);
    BackupId id = known.attempt().isEmpty() ? find() : context.idOf(known);
    BackupManifest manifest = repository.manifest(id);
    var all = new Tally();
    forEachPage(manifest, AssignmentEpoch.NONE, all::add); // before its epoch is believed
    context.onCore(
        (view, now) -> {
          Owners.requireSource(view, context.operation(), manifest.getHead().getSchema().getName());
          return now;
        });
    AssignmentEpoch epoch =
        context
            .update(
                (state, now) ->
                    now.attempt().isEmpty()
                        ? claim(state, now, all.bytes)
                            .withAttempt(id.attempt(), admit(state, manifest, all.weight))
                        : claim(state, now, all.bytes))
            .epoch();
    copy(id, manifest, epoch, all);
    var recorded = new Tally();
    forEachPage(
        manifest,
        epoch,
        page -> {
          record(page, recorded.shards, epoch, manifest.getPagesCount() > 0);
          recorded.add(page);
        });
  }

  private void forEachPage(BackupManifest manifest, AssignmentEpoch folder, PageVisitor visitor)
      throws IOException, InterruptedException {
    long wallMicros = context.term().environment().wallMicros();
    String snapshot = context.order().snapshot();
    if (manifest.getPagesCount() == 0) {
      requireRecordable(manifest.getPartsList());
      visitor.visit(RestoredManifest.of(manifest, snapshot, folder, wallMicros));
      return;
    }
    var reader = new RestoredManifest.Reader(manifest, snapshot, folder, wallMicros);
    for (int i = 0; i < manifest.getPagesCount(); i++) {
      BackupManifest page = repository.manifests().page(manifest.getPages(i));
      RestoredManifest restored = reader.next(page, i == manifest.getPagesCount() - 1);
      if (restored.parts().stream().mapToLong(StoredSnapshotPart::getSerializedSize).sum()
          > MOST_BYTES_OF_PART + 2L * RECORD_BYTES) {
        throw new BackupException("the backup is damaged: one of its pages is too large");
      }
      visitor.visit(restored);
    }
  }

  private void copy(BackupId id, BackupManifest manifest, AssignmentEpoch epoch, Tally all)
      throws IOException, InterruptedException {
    var window = new ArrayList<BackupFile>();
    var seen = new Tally();
    forEachPage(
        manifest,
        epoch,
        page -> {
          seen.add(page);
          window.addAll(page.files());
          if (window.size() >= TransferContext.FILES_AT_ONCE || seen.shards == all.shards) {
            context.copy(id, window, seen.bytes - CopyDispatcher.bytesOf(window), all.bytes);
            window.clear();
          }
        });
  }

  private BackupId find() throws IOException, InterruptedException {
    BackupRepository.Entry backup = repository.find(context.order().backup());
    int active = context.onCore((it, _) -> it.state().version().active().number());
    if (backup.header().getClusterVersion() > active) {
      throw new BackupException(
          "the backup is of cluster version %d, and this cluster is at %d; upgrade it first"
              .formatted(backup.header().getClusterVersion(), active));
    }
    claims.admit(context, backup.header().getBytes());
    return backup.id();
  }

  /** It is judged in the same turn of the core, so that no two restores count on the same space. */
  private Transfer claim(ClusterState state, Transfer now, long bytes) {
    String table = context.order().table();
    Optional<String> tooMuch =
        now.attempt().isEmpty() ? TableSpace.refusal(state, table, bytes) : Optional.empty();
    if (tooMuch.isPresent()) {
      throw new BackupException(tooMuch.get());
    }
    return now.claiming(bytes, state.allows(Feature.TENANT_RULES) ? table : "");
  }

  /** Returns an epoch that nobody here has used, and that outranks every cell of the backup. */
  private static AssignmentEpoch admit(ClusterState state, BackupManifest manifest, long weight) {
    boolean isPaged = manifest.getPagesCount() > 0;
    if (isPaged && !state.allows(Feature.PAGED_BACKUPS)) {
      throw new BackupException("the backup is in pages; finalize this cluster's upgrade first");
    }
    if (weight > (isPaged ? MOST_PAGED_WEIGHT : state.snapshots().room())) {
      throw new BackupException(
          "the coordinator has no room for its "
              + weight
              + " shards and files; delete some snapshots, or give it a larger heap");
    }
    return new AssignmentEpoch(Math.max(state.counters().epoch(), manifest.getLatestEpoch()) + 1);
  }

  private static SnapshotHead headIn(ClusterState state, SnapshotHead head) {
    return head.restoredAt(
        new ClusterInstant(state.time().micros(), state.time().steps()), state.version().active());
  }

  /** A page is one record, and a manifest with none is cut into several. */
  private void record(
      RestoredManifest page, int shardsBefore, AssignmentEpoch epoch, boolean isPage)
      throws InterruptedException {
    SnapshotHead head = page.head();
    List<StoredSnapshotPart> parts = page.parts();
    int recorded =
        context.onCore(
            (transaction, _) -> {
              if (transaction.state().snapshots().named(head.name()).isEmpty()) {
                transaction.change(
                    new ClusterChange.SnapshotBegun(headIn(transaction.state(), head)));
              }
              return transaction
                  .state()
                  .snapshots()
                  .named(head.name())
                  .orElseThrow()
                  .totals()
                  .shards();
            });
    int next = recorded - shardsBefore;
    while (next < parts.size()) {
      var some = new ArrayList<SnapshotPart>();
      for (int bytes = 0; next < parts.size() && (isPage || bytes < RECORD_BYTES); next++) {
        some.add(SnapshotCodec.decode(parts.get(next)));
        bytes += parts.get(next).getSerializedSize();
      }
      context.onCore(
          (transaction, now) -> {
            transaction.change(
                new ClusterChange.SnapshotImported(head.name(), some, epoch, isPage));
            return now;
          });
    }
  }
}
