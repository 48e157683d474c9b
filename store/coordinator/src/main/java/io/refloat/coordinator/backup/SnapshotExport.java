package io.refloat.coordinator.backup;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupId;
import io.refloat.backup.BackupRepository;
import io.refloat.coordinator.format.SnapshotCodec;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.Transfer;
import io.refloat.environment.Environment;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupHeader;
import io.refloat.protocol.backup.BackupManifest;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;

/** Copies a snapshot into a repository. It may be run again from any point. */
record SnapshotExport(TransferContext context, BackupRepository repository) {
  static Transfer withAttempt(Transfer transfer, Environment environment) {
    if (!transfer.attempt().isEmpty()) {
      return transfer;
    }
    var bytes = new byte[16];
    environment.secureRandom().nextBytes(bytes);
    return transfer.withAttempt(HexFormat.of().formatHex(bytes), AssignmentEpoch.NONE);
  }

  void run() throws IOException, InterruptedException {
    String name = context.order().snapshot();
    Snapshot snapshot = context.onCore((it, _) -> it.state().snapshots().named(name).orElseThrow());
    if (snapshot.totals().damaged() || !snapshot.isFlushed()) {
      throw new BackupException("the table has lost files that are not salvaged yet; try again");
    }
    List<BackupFile> files =
        snapshot
            .files()
            .map(it -> BackupFile.newBuilder().setPath(it.path()).setBytes(it.bytes()).build())
            .distinct()
            .toList();
    BackupHeader header = headerOf(snapshot, files);
    Transfer transfer = context.onCore((_, now) -> now);
    BackupId id = context.idOf(transfer);
    if (transfer.stage() == Transfer.Stage.NEW) {
      repository.begin(id, header);
    }
    if (repository.isFinished(id)) {
      return; // by a predecessor, so a prune may already be deleting whatever that does not name
    }
    var manifest =
        BackupManifest.newBuilder()
            .setHead(SnapshotCodec.encode(snapshot.head()))
            .setLatestEpoch(snapshot.latestEpoch().value())
            .addAllFiles(context.copy(id, withEarlierCopies(files, header)));
    snapshot.parts().forEach(part -> manifest.addParts(SnapshotCodec.encode(part)));
    repository.finish(id, manifest.build());
  }

  private BackupHeader headerOf(Snapshot snapshot, List<BackupFile> files)
      throws InterruptedException {
    return BackupHeader.newBuilder()
        .setClusterVersion(context.onCore((it, _) -> it.state().version().active().number()))
        .setClusterId(context.term().storage().clusterId())
        .setTable(snapshot.table())
        .setTakenMicros(snapshot.head().createdMicros())
        .setFiles(files.size())
        .setBytes(CopyDispatcher.bytesOf(files))
        .build();
  }

  private List<BackupFile> withEarlierCopies(List<BackupFile> files, BackupHeader header)
      throws IOException {
    var keys = new HashMap<String, String>();
    repository
        .latestLike(header)
        .ifPresent(
            it -> it.getFilesList().forEach(file -> keys.put(file.getPath(), file.getKey())));
    return files.stream()
        .map(it -> it.toBuilder().setKey(keys.getOrDefault(it.getPath(), "")).build())
        .toList();
  }
}
