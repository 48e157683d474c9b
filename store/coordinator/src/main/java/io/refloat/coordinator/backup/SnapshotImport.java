package io.refloat.coordinator.backup;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupId;
import io.refloat.backup.BackupRepository;
import io.refloat.coordinator.format.SnapshotCodec;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.SnapshotHead;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.coordinator.state.Transfer;
import io.refloat.environment.ClusterInstant;
import io.refloat.protocol.backup.BackupManifest;
import io.refloat.protocol.snapshot.StoredSnapshotPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Copies a backup into the cluster, as a snapshot. It may be run again from any point. */
record SnapshotImport(TransferContext context, BackupRepository repository, RoomClaims claims) {
  private static final int RECORD_BYTES = 1 << 20;

  void run() throws IOException, InterruptedException {
    Transfer known = context.onCore((_, now) -> now);
    BackupId id = known.attempt().isEmpty() ? find() : context.idOf(known);
    BackupManifest manifest = repository.manifest(id);
    long wallMicros = context.term().environment().wallMicros();
    // Before its epoch is believed.
    var unplaced =
        RestoredManifest.of(manifest, context.order().snapshot(), AssignmentEpoch.NONE, wallMicros);
    long bytes = CopyDispatcher.bytesOf(unplaced.files());
    AssignmentEpoch epoch =
        context
            .update(
                (state, now) ->
                    now.attempt().isEmpty()
                        ? now.claiming(bytes).withAttempt(id.attempt(), admit(state, manifest))
                        : now.claiming(bytes))
            .epoch();
    var restored = RestoredManifest.of(manifest, context.order().snapshot(), epoch, wallMicros);
    context.copy(id, restored.files());
    record(restored.head(), restored.parts(), epoch);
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

  /** Returns an epoch that nobody here has used, and that outranks every cell of the backup. */
  private static AssignmentEpoch admit(ClusterState state, BackupManifest manifest) {
    long weight = manifest.getPartsList().stream().mapToLong(it -> 1L + it.getFilesCount()).sum();
    if (weight > state.snapshots().room()) {
      throw new BackupException(
          "the coordinator has no room for its "
              + weight
              + " shards and files; delete some snapshots, or give it a larger heap");
    }
    return new AssignmentEpoch(Math.max(state.counters().epoch(), manifest.getLatestEpoch()) + 1);
  }

  private static SnapshotHead headIn(ClusterState state, SnapshotHead head) {
    return head.restoredAt(new ClusterInstant(state.time().micros(), state.time().steps()));
  }

  private void record(SnapshotHead head, List<StoredSnapshotPart> parts, AssignmentEpoch epoch)
      throws InterruptedException {
    int next =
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
                  .parts()
                  .size();
            });
    while (next < parts.size()) {
      var some = new ArrayList<SnapshotPart>();
      for (int bytes = 0; next < parts.size() && bytes < RECORD_BYTES; next++) {
        some.add(SnapshotCodec.decode(parts.get(next)));
        bytes += parts.get(next).getSerializedSize();
      }
      context.onCore(
          (transaction, now) -> {
            transaction.change(new ClusterChange.SnapshotImported(head.name(), some, epoch));
            return now;
          });
    }
  }
}
