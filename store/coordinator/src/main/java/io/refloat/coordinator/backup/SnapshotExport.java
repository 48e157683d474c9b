package io.refloat.coordinator.backup;

import io.refloat.backup.BackupException;
import io.refloat.backup.BackupId;
import io.refloat.backup.BackupManifests;
import io.refloat.backup.BackupRepository;
import io.refloat.coordinator.format.SnapshotCodec;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.Transfer;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Feature;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupHeader;
import io.refloat.protocol.backup.BackupManifest;
import io.refloat.protocol.backup.BackupPage;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Copies a snapshot into a repository, a few pages at a time. It may be run again from any point,
 * and then passes over the pages that are stored.
 */
record SnapshotExport(TransferContext context, BackupRepository repository, int pageBytes) {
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
    Transfer transfer = context.onCore((_, now) -> now);
    BackupId id = context.idOf(transfer);
    if (transfer.stage() == Transfer.Stage.NEW) {
      repository.begin(id, headerOf(snapshot));
    }
    if (repository.isFinished(id)) {
      return; // by a predecessor, so a prune may already be deleting whatever that does not name
    }
    repository.requireBegun(id);
    BackupManifest.Builder manifest =
        copy(id, repository.header(id), snapshot)
            .setHead(SnapshotCodec.encode(snapshot.head()))
            .setLatestEpoch(snapshot.latestEpoch().value());
    BackupRepository finishing =
        manifest.getPagesCount() > 0
            ? repository.inParallel(context.term().environment())
            : repository;
    finishing.finish(id, manifest.build());
  }

  private BackupHeader headerOf(Snapshot snapshot) throws InterruptedException {
    ClusterVersion version = context.onCore((it, _) -> it.state().version().active());
    var header =
        BackupHeader.newBuilder()
            .setClusterVersion(version.number())
            .setClusterId(context.term().storage().clusterId())
            .setTable(snapshot.table())
            .setTakenMicros(snapshot.head().createdMicros());
    if (version.allows(Feature.BACKUP_SCHEDULES)) {
      header
          .setClockMillis(snapshot.head().clock().toMillis())
          .setTableId(snapshot.head().schema().table().value());
    }
    pagesOf(snapshot, version)
        .forEachRemaining(
            page ->
                header
                    .setFiles(header.getFiles() + page.getFilesCount())
                    .setBytes(header.getBytes() + CopyDispatcher.bytesOf(page.getFilesList())));
    return header.build();
  }

  private ExportedPages pagesOf(Snapshot snapshot, ClusterVersion version) {
    return new ExportedPages(
        new ManifestFiles(context.term().storage()).partsOf(snapshot).iterator(),
        version.allows(Feature.PAGED_BACKUPS) ? pageBytes : Long.MAX_VALUE);
  }

  /** Returns a manifest that names the pages, or has the contents of the only one. */
  private BackupManifest.Builder copy(BackupId id, BackupHeader header, Snapshot snapshot)
      throws IOException, InterruptedException {
    var earlier = new EarlierCopies(repository.manifests(), repository.baseOf(header));
    ExportedPages pages = pagesOf(snapshot, new ClusterVersion(header.getClusterVersion()));
    var manifest = BackupManifest.newBuilder();
    var window = new LinkedHashMap<BackupPage, BackupManifest>();
    long bytes = 0;
    long files = 0;
    while (pages.hasNext()) {
      BackupManifest page = Objects.requireNonNull(pages.next());
      bytes += CopyDispatcher.bytesOf(page.getFilesList());
      if (manifest.getPagesCount() == 0 && !pages.hasNext()) {
        return copy(id, header, earlier, List.of(page), bytes).getFirst().toBuilder();
      }
      BackupPage name = BackupManifests.nameOf(id, page.getPartsList());
      manifest.addPages(name);
      if (!repository.manifests().has(name)) {
        window.put(name, page);
        files += page.getFilesCount() + page.getPartsCount();
      }
      if (!window.isEmpty() && (files >= TransferContext.FILES_AT_ONCE || !pages.hasNext())) {
        Iterator<BackupPage> names = window.keySet().iterator();
        for (var copied : copy(id, header, earlier, List.copyOf(window.values()), bytes)) {
          repository.manifests().store(names.next(), copied);
        }
        window.clear();
        files = 0;
      }
    }
    return manifest;
  }

  /** Returns the pages with the key of each file. */
  private List<BackupManifest> copy(
      BackupId id,
      BackupHeader header,
      EarlierCopies earlier,
      List<BackupManifest> pages,
      long bytesThrough)
      throws InterruptedException {
    List<BackupFile> files = earlier.filesOf(pages);
    Map<String, BackupFile> copied =
        context.copy(id, files, bytesThrough - CopyDispatcher.bytesOf(files), header.getBytes());
    boolean hasDigests =
        new ClusterVersion(header.getClusterVersion()).allows(Feature.DIGESTS_IN_BACKUPS);
    return pages.stream()
        .map(
            page ->
                page.toBuilder()
                    .clearFiles()
                    .addAllFiles(
                        page.getFilesList().stream()
                            .map(it -> Objects.requireNonNull(copied.get(it.getPath())))
                            .map(it -> hasDigests ? it : it.toBuilder().clearDigest().build())
                            .toList())
                    .build())
        .toList();
  }
}
