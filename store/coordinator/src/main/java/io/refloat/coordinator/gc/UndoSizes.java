package io.refloat.coordinator.gc;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.FencedWalState;
import io.refloat.coordinator.state.FileHolder;
import io.refloat.coordinator.state.Hold;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.protocol.StorageLayout;
import io.refloat.storage.StorageSpace;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the complete snapshots for undo hold that nothing else does.
 *
 * @param bytes of the files and dead logs that only they refer to, by each one's name
 * @param references as {@link RoomOutlook#referencesThatGiveWay}
 */
record UndoSizes(Map<String, Long> bytes, Multiset<String> references) {
  /** Reads every manifest, so it blocks, and fails if one cannot be read. */
  static UndoSizes of(ClusterImage image, ManifestFiles files) {
    List<Snapshot> undo = image.snapshots().stream().filter(UndoSizes::counts).toList();
    Multiset<String> references = HashMultiset.create();
    var stored = new HashSet<String>();
    for (Snapshot snapshot : undo) {
      new FileHolder.OfSnapshot(snapshot).countedPaths().forEach(references::add);
      snapshot.stored().readable().forEach(it -> stored.addAll(files.pathsIn(it)));
    }
    var alone = new HashSet<>(Sets.union(references.elementSet(), stored));
    FileHolder.allIn(image)
        .filter(it -> !(it instanceof FileHolder.OfSnapshot(var snapshot) && counts(snapshot)))
        .flatMap(FileHolder::holds)
        .forEach(
            hold -> {
              hold.countedPath().ifPresent(alone::remove);
              if (hold instanceof Hold.FilesIn(var manifest)) {
                for (String path : files.pathsIn(manifest)) {
                  alone.remove(path);
                  stored.remove(path);
                }
              }
            });
    references.addAll(stored); // all manifests together count as one reference
    Map<String, Long> logs = sizesOfDeadLogs(image);
    var bytes = new HashMap<String, Long>();
    undo.forEach(it -> bytes.put(it.name(), bytesAmong(alone, it, files, logs)));
    return new UndoSizes(bytes, references);
  }

  private static boolean counts(Snapshot snapshot) {
    return snapshot.head().isForUndo() && snapshot.isComplete();
  }

  private static long bytesAmong(
      Set<String> paths, Snapshot snapshot, ManifestFiles files, Map<String, Long> logs) {
    var sizes = new HashMap<String, Long>();
    files
        .partsOf(snapshot)
        .forEach(part -> part.contents().files().forEach(it -> sizes.put(it.path(), it.bytes())));
    snapshot.bequests().forEach(it -> sizes.put(it.log(), logs.getOrDefault(it.log(), 0L)));
    sizes.keySet().retainAll(paths);
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The size of what a server has split ahead is not recorded, so each file counts as small. */
  private static Map<String, Long> sizesOfDeadLogs(ClusterImage image) {
    var filesAhead = new HashMap<IncarnationId, Integer>();
    image.manifests().forEach(it -> filesAhead.put(it.server(), it.files().size()));
    var sizes = new HashMap<String, Long>();
    for (CheckpointRef it : image.manifests()) {
      if (StorageLayout.isClosingCheckpoint(it.server().value())) {
        sizes.put(
            StorageLayout.serverLog(it.server().value()), it.place().offset() + it.place().bytes());
      }
    }
    for (FencedWalState log : image.deadLogs()) {
      if (!log.isHandover()) {
        long ahead = filesAhead.getOrDefault(log.server(), 0) * StorageSpace.SMALL_FILE_BYTES;
        sizes.put(log.path(), log.tailBytes() + ahead);
      }
    }
    return sizes;
  }
}
