package io.refloat.coordinator.gc;

import io.refloat.coordinator.snapshots.ManifestFiles;
import io.refloat.coordinator.state.ClusterChange;
import io.refloat.coordinator.state.ClusterImage;
import io.refloat.coordinator.state.FileHolder;
import io.refloat.coordinator.state.SnapshotManifest;
import io.refloat.storage.StorageException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out the <i>orphans</i> of some discarded manifests: the files that no other manifest names.
 * A file that several of them name is the orphan of the last. It is used by one thread at a time,
 * and those of its methods that read storage block, and fail if any manifest cannot be read.
 */
final class OrphanSearch {
  /** Bounds the memory, at some 200 MB. */
  private static final int MOST_FILES = 2_000_000;

  private final ManifestFiles files;
  private final Set<SnapshotManifest> read = new HashSet<>();
  private final Map<String, SnapshotManifest> orphans = new HashMap<>();

  /** Those that are searched for and not yet recorded, in order, with all that may be orphans. */
  private final SequencedMap<SnapshotManifest, List<String>> batch = new LinkedHashMap<>();

  /** A manifest, of a snapshot or discarded, that could not be read. */
  static final class UnreadableException extends RuntimeException {
    final transient SnapshotManifest manifest;

    /** Whether storage knows that it will not return. */
    final boolean isLost;

    UnreadableException(SnapshotManifest manifest, @Nullable StorageException cause) {
      super(manifest.path() + (cause == null ? " is lost" : ": " + cause.getMessage()), cause);
      this.manifest = manifest;
      isLost = cause == null;
    }
  }

  OrphanSearch(ManifestFiles files) {
    this.files = files;
  }

  /** Takes on as many of the image's discarded manifests as memory allows. */
  void begin(ClusterImage image) {
    for (SnapshotManifest manifest : image.discardedManifests()) {
      if (orphans.size() >= MOST_FILES) {
        break;
      }
      pathsIn(manifest).forEach(path -> orphans.put(path, manifest));
      batch.put(manifest, new ArrayList<>());
      read.add(manifest);
    }
    // What follows would make such a file garbage, so it is worth a pass to be sure.
    FileHolder.allIn(image)
        .flatMap(FileHolder::countedPaths)
        .filter(path -> orphans.containsKey(path) && !image.pinnedFiles().contains(path))
        .findAny()
        .ifPresent(
            path -> {
              throw new IllegalStateException(
                  path + " is in use and in a manifest, but not pinned");
            });
    orphans.forEach((path, manifest) -> Objects.requireNonNull(batch.get(manifest)).add(path));
  }

  boolean hasRead(SnapshotManifest manifest) {
    return read.contains(manifest);
  }

  /** What these name is no orphan. */
  void subtract(List<SnapshotManifest> others) {
    for (SnapshotManifest manifest : others) {
      if (!orphans.isEmpty()) {
        pathsIn(manifest).forEach(orphans::remove);
      }
      read.add(manifest);
    }
  }

  boolean isOver() {
    return batch.isEmpty();
  }

  /** It is true only if every manifest that the state has at that moment has been read. */
  ClusterChange.ManifestForgotten takeNext() {
    Map.Entry<SnapshotManifest, List<String>> next = batch.pollFirstEntry();
    return new ClusterChange.ManifestForgotten(
        next.getKey(), next.getValue().stream().filter(orphans::containsKey).toList());
  }

  private List<String> pathsIn(SnapshotManifest manifest) {
    try {
      return files
          .unlessLost(manifest, () -> files.pathsIn(manifest))
          .orElseThrow(() -> new UnreadableException(manifest, null));
    } catch (StorageException e) {
      throw new UnreadableException(manifest, e);
    }
  }
}
