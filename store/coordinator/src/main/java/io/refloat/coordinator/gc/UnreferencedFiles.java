package io.refloat.coordinator.gc;

import static io.refloat.protocol.StorageLayout.numberIn;

import com.google.common.base.Suppliers;
import io.refloat.backup.PathDigests;
import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.snapshots.ManifestNumber;
import io.refloat.coordinator.snapshots.SnapshotStorer;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.Holdings;
import io.refloat.coordinator.state.IdCounters;
import io.refloat.coordinator.state.SnapshotManifest;
import io.refloat.coordinator.state.TimeRecord;
import io.refloat.protocol.StorageLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Tells which files are strays: no record names them, and their writers can no longer report them.
 * Nothing can ever name a stray, so the answer stays true however old the image is. What was begun
 * after the image, with an epoch or incarnation that it does not know, is left alone.
 */
public final class UnreferencedFiles {
  private final IdCounters counters;
  private final TimeRecord time;
  private final ManifestNumber settled;
  private final Set<String> named;
  private final Supplier<PathDigests> inManifests;
  private final Set<Long> currentEpochs;
  private final Set<Long> neededLogs;
  private final Map<String, Long> latestAheadByFolder = new HashMap<>();

  /**
   * @param settled as {@link SnapshotStorer#settled}, when the image was taken or before
   */
  public UnreferencedFiles(ClusterImage image, ManifestNumber settled, ManifestFiles files) {
    this.settled = settled;
    counters = image.counters();
    time = image.time();
    var held = new Holdings(image);
    named = held.named();
    inManifests = Suppliers.memoize(() -> pathsIn(held.manifests(), files));
    currentEpochs = held.openEpochs();
    neededLogs = held.openServers();
    for (CheckpointRef manifest : image.manifests()) {
      latestAheadByFolder.put(
          StorageLayout.aheadFolder(manifest.server().value()), manifest.place().file());
    }
  }

  /** It may read all manifests, once, and fails unless every one of them can be read. */
  public boolean contains(String path) {
    return !named.contains(path)
        && (isUnnamedSortedFile(path)
            || isSettledManifest(path)
            || isOfAPastServer(path, StorageLayout.AHEAD_FILES)
            || isOfAPastServer(path, StorageLayout.FLUSH_NOTES)
            || isOvertaken(path)
            || isNeedlessTimeMark(path)
            || isOfAPastServer(path, StorageLayout.SERVER_LOGS));
  }

  private boolean isOfAPastServer(String path, String folder) {
    return numberIn(folder, path).stream()
        .map(StorageLayout::writerOf)
        .anyMatch(it -> it <= counters.incarnation() && !neededLogs.contains(it));
  }

  private boolean isUnnamedSortedFile(String path) {
    return isPast(path, StorageLayout.SORTED_FILES, counters.epoch(), currentEpochs)
        && !inManifests.get().contains(path);
  }

  private boolean isSettledManifest(String path) {
    String ofThisTerm = StorageLayout.snapshotManifestFolder(settled.generation());
    return isPast(path, StorageLayout.SNAPSHOT_MANIFESTS, settled.generation() - 1, Set.of())
        || isPast(path, ofThisTerm, settled.number(), Set.of());
  }

  private static PathDigests pathsIn(List<SnapshotManifest> manifests, ManifestFiles files) {
    var paths = new PathDigests();
    manifests.forEach(it -> files.pathsIn(it).forEach(paths::add));
    return paths;
  }

  /** Whether it was split ahead by a server that has since had a later file recorded. */
  private boolean isOvertaken(String path) {
    String folder = path.substring(0, path.lastIndexOf('/') + 1);
    Long latest = latestAheadByFolder.get(folder);
    return latest != null && isPast(path, folder, latest, Set.of());
  }

  private boolean isNeedlessTimeMark(String path) {
    long starts = time.steps().coldStarts();
    return isPast(path, StorageLayout.TIME_MARKS, starts - 1, Set.of())
        || isPast(path, StorageLayout.COLD_STARTS, Long.MAX_VALUE, Set.of())
        || isPast(path, StorageLayout.timeMarkFolder(starts), time.runningMicros(), Set.of());
  }

  /** Whether the path is in the folder, under a number that has been given out and is over. */
  private static boolean isPast(String path, String folder, long lastGiven, Set<Long> current) {
    return numberIn(folder, path).stream().anyMatch(it -> it <= lastGiven && !current.contains(it));
  }
}
