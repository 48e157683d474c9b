package io.refloat.coordinator.backup;

import io.refloat.backup.BackupException;
import io.refloat.coordinator.format.SnapshotCodec;
import io.refloat.coordinator.state.AssignmentEpoch;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.SnapshotHead;
import io.refloat.coordinator.state.SnapshotPart;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.protocol.Limits;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupManifest;
import io.refloat.protocol.snapshot.StoredSnapshotPart;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A backup's manifest or one of its pages, with its files given paths in this cluster. It comes
 * from outside, and the core must never be handed a change that it cannot apply, so all of it is
 * judged here first.
 */
record RestoredManifest(SnapshotHead head, List<StoredSnapshotPart> parts, List<BackupFile> files) {
  /**
   * Leaves room for every later epoch. The limit rises with the time, or a cluster that had
   * restored a backup at the limit would make backups beyond it.
   */
  private static final long HIGHEST_EPOCH = Long.MAX_VALUE / 2;

  /** For one with no pages. Throws a {@link BackupException} if no table can be made of it. */
  static RestoredManifest of(
      BackupManifest manifest, String snapshot, AssignmentEpoch folder, long wallMicros) {
    return new Reader(manifest, snapshot, folder, wallMicros).next(manifest, true);
  }

  /** Takes a manifest's pages in order. A file that two of them name becomes two files. */
  static final class Reader {
    private final SnapshotHead head;
    private final long latest;
    private final AssignmentEpoch folder;
    private RowKey reached = RowKey.UNBOUNDED;
    private long filesBefore;

    Reader(BackupManifest manifest, String snapshot, AssignmentEpoch folder, long wallMicros) {
      this.folder = folder;
      latest = manifest.getLatestEpoch();
      require(latest >= 0 && latest <= HIGHEST_EPOCH + wallMicros, "its epoch is out of range");
      head = headOf(manifest, snapshot);
    }

    RestoredManifest next(BackupManifest page, boolean isLast) {
      var byOldPath = new LinkedHashMap<String, BackupFile>();
      for (BackupFile file : page.getFilesList()) {
        String path = StorageLayout.sortedFile(folder.value(), filesBefore + byOldPath.size());
        byOldPath.putIfAbsent(file.getPath(), file.toBuilder().setPath(path).clearDigest().build());
      }
      filesBefore += byOldPath.size();
      List<StoredSnapshotPart> parts =
          page.getPartsList().stream().map(it -> moved(it, byOldPath)).toList();
      reached = endOf(parts, reached, latest);
      require(!parts.isEmpty() && reached.isUnbounded() == isLast, "it lacks some shards");
      return new RestoredManifest(head, parts, List.copyOf(byOldPath.values()));
    }
  }

  private static SnapshotHead headOf(BackupManifest manifest, String snapshot) {
    SnapshotHead head;
    try {
      head =
          SnapshotCodec.decode(
              manifest.getHead().toBuilder().setName(snapshot).clearExpiresMicros().build());
    } catch (RuntimeException e) {
      throw new BackupException("the backup is damaged: " + e.getMessage(), e);
    }
    require(head.isOfWholeTable() && !head.isForUndo(), "it is not of a whole table");
    require(head.schema().families().size() <= Limits.MAX_FAMILIES, "it has too many families");
    var ids = new HashSet<Integer>();
    var names = new HashSet<String>();
    for (FamilyDescriptor it : head.schema().families()) {
      require(
          it.id() >= 0
              && it.id() <= head.schema().lastFamilyId()
              && ids.add(it.id())
              && names.add(it.name()),
          "its families contradict each other");
      require(isWithinLimits(it), "a family has an impossible name or limit");
    }
    return head;
  }

  private static boolean isWithinLimits(FamilyDescriptor family) {
    return family.name().length() <= Limits.MAX_NAME_LENGTH
        && FamilyDescriptor.NAME.matcher(family.name()).matches()
        && family.maxVersions() >= 1
        && family.maxAgeMicros() >= 0;
  }

  /** A locator means nothing in another cluster, or worse, means some other file. */
  private static StoredSnapshotPart moved(
      StoredSnapshotPart part, Map<String, BackupFile> byOldPath) {
    StoredSnapshotPart.Builder moved = part.toBuilder();
    for (var reference : moved.getFilesBuilderList()) {
      BackupFile file = byOldPath.get(reference.getPath());
      if (file == null || file.getBytes() != reference.getBytes()) {
        throw new BackupException("the backup is damaged: it lacks " + reference.getPath());
      }
      reference.setPath(file.getPath()).clearLocator();
    }
    return moved.build();
  }

  /** Of parts that must follow each other from {@code start} on. */
  private static RowKey endOf(List<StoredSnapshotPart> parts, RowKey start, long latestEpoch) {
    RowKey reached = start;
    boolean ended = false;
    for (StoredSnapshotPart stored : parts) {
      require(stored.getUnflushedCount() == 0, "it refers to a log");
      SnapshotPart part = SnapshotCodec.decode(stored);
      RowKeyRange range = part.range();
      require(
          !ended && range.start().equals(reached) && !range.isEmpty(),
          "its shards do not fit together");
      for (SortedFileRef file : part.contents().files()) {
        require(
            !file.range().isEmpty() && range.encloses(file.range()),
            "a file lies outside its shard");
        require(file.loadEpoch() >= 0 && file.loadEpoch() <= latestEpoch, "a file is too new");
      }
      reached = range.end();
      ended = reached.isUnbounded();
    }
    return reached;
  }

  private static void require(boolean sound, String otherwise) {
    if (!sound) {
      throw new BackupException("the backup is damaged: " + otherwise);
    }
  }
}
