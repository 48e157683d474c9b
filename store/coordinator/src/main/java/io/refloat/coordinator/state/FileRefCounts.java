package io.refloat.coordinator.state;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Counts the references to files that are in memory, and names those that nothing holds any more as
 * garbage. Most files belong to one shard, and take no room here: only shared ones are counted.
 *
 * <p>A file is <i>pinned</i> while it has such references and a {@link SnapshotManifest} names it
 * too. Whichever side lets go first takes the pin, and the other then makes the file garbage. So
 * nothing is kept here of a file that only manifests name. The model is manifests.pml.
 */
public final class FileRefCounts {
  private final ForkableMap<Integer> shared = new ForkableMap<>();
  private final ForkableMap<Boolean> pinned = new ForkableMap<>();
  private final Set<String> garbage = new LinkedHashSet<>();

  /** Files and logs that may be deleted, once the record that put them here is durable. */
  public Set<String> garbage() {
    return Collections.unmodifiableSet(garbage);
  }

  /** A copy. */
  Map<String, Integer> shared() {
    return shared.fork();
  }

  /** A copy. */
  Set<String> pinned() {
    return pinned.fork().keySet();
  }

  /** A new file, with this many references. */
  void add(String path, int references) {
    if (references > 1) {
      shared.put(path, references);
    }
  }

  /** One more reference to a file that has some. */
  void share(String path) {
    shared.put(path, references(path) + 1);
  }

  /** How many references a file has in memory, given that it has any. */
  public int references(String path) {
    return Objects.requireNonNullElse(shared.get(path), 1);
  }

  public boolean isPinned(String path) {
    return pinned.get(path) != null;
  }

  /** A manifest names a file that has references. */
  void pin(String path) {
    pinned.put(path, true);
  }

  /** One more reference to a file that a manifest names, and that may have had none. */
  void takeBack(String path) {
    if (isPinned(path)) {
      share(path);
    } else {
      pin(path);
    }
  }

  void release(String path) {
    Integer references = shared.remove(path);
    if (references == null) {
      letGo(path);
    } else {
      add(path, references - 1);
    }
  }

  /** The last reference has gone, or the last manifest. Each side must say so only once. */
  void letGo(String path) {
    if (pinned.remove(path) == null) {
      garbage.add(path);
    }
  }

  void condemn(String path) {
    garbage.add(path);
  }

  /** For garbage that the collector is known to have spared. */
  void reprieve(String path) {
    garbage.remove(path);
  }

  void deleted(String path) {
    garbage.remove(path);
  }
}
