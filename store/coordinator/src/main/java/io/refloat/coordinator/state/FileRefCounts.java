package io.refloat.coordinator.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Counts references to files, and names those that have lost their last one as garbage. Most files
 * belong to one shard, and take no room here: only shared ones are counted.
 */
public final class FileRefCounts {
  private final Map<String, Integer> shared = new HashMap<>();
  private final Set<String> garbage = new LinkedHashSet<>();

  /** Files and logs that may be deleted, once the record that put them here is durable. */
  public Set<String> garbage() {
    return Collections.unmodifiableSet(garbage);
  }

  Map<String, Integer> shared() {
    return Collections.unmodifiableMap(shared);
  }

  /** A new file, with this many references. */
  void add(String path, int references) {
    if (references > 1) {
      shared.put(path, references);
    }
  }

  /** One more reference to a file that has some. */
  void share(String path) {
    shared.put(path, shared.getOrDefault(path, 1) + 1);
  }

  /** How many references a file has, given that it has any. */
  public int references(String path) {
    return shared.getOrDefault(path, 1);
  }

  void release(String path) {
    Integer references = shared.remove(path);
    if (references == null) {
      garbage.add(path);
    } else {
      add(path, references - 1);
    }
  }

  void condemn(String path) {
    garbage.add(path);
  }

  void deleted(String path) {
    garbage.remove(path);
  }
}
