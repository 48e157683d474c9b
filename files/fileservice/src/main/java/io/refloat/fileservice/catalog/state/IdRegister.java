package io.refloat.fileservice.catalog.state;

import io.refloat.fileservice.segment.SegmentId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that an id is registered at most once, which is what makes it safe to delete a copy
 * that the catalog does not list. The rule is at the top of {@code catalog.proto}. Not thread-safe.
 */
final class IdRegister {
  static final int ERAS_UNTIL_EXPIRY = 12;

  /** More than one, so that forgetting keeps up; few, so that no change takes long. */
  private static final int FORGOTTEN_AT_A_TIME = 4;

  /** One table of millions would take most of a second to double, on all members at once. */
  private static final int TABLES = 256;

  private final List<Map<SegmentId, String>> tables = new ArrayList<>();
  private final FreezableMap<SegmentId, Boolean> dropped = new FreezableMap<>();
  private int firstEra;
  private int era;

  IdRegister(int firstEra, int era, int expectedIds) {
    this.firstEra = firstEra;
    this.era = era;
    while (tables.size() < TABLES) {
      tables.add(HashMap.newHashMap(expectedIds / TABLES));
    }
  }

  int firstEra() {
    return firstEra;
  }

  int era() {
    return era;
  }

  FreezableMap<SegmentId, Boolean> dropped() {
    return dropped;
  }

  void beginEra(int expected, int next) {
    if (era == expected && next > era) {
      firstEra = era == 0 ? next : firstEra;
      era = next;
    }
  }

  @Nullable String pathOf(SegmentId id) {
    return paths(id).get(id);
  }

  boolean isUsable(SegmentId id) {
    return isOurs(id) && !hasExpired(id) && !paths(id).containsKey(id) && dropped.get(id) == null;
  }

  /** Whether the id is not registered, and never will be. */
  boolean isGarbage(SegmentId id) {
    return isOurs(id) && !paths(id).containsKey(id) && (hasExpired(id) || dropped.get(id) != null);
  }

  /** A catalog begins at a random era, so that it never collects what another catalog stored. */
  boolean isOurs(SegmentId id) {
    return era > 0 && id.era() >= firstEra && id.era() <= era;
  }

  void register(SegmentId id, String path) {
    paths(id).put(id, path);
  }

  void drop(SegmentId id) {
    paths(id).remove(id);
    if (!hasExpired(id)) {
      dropped.put(id, true);
    }
    for (int i = 0; i < FORGOTTEN_AT_A_TIME; i++) {
      Map.Entry<SegmentId, Boolean> oldest = dropped.view().firstEntry();
      if (oldest != null && hasExpired(oldest.getKey())) {
        dropped.remove(oldest.getKey());
      }
    }
  }

  /** By the highest bits, since a table goes by the lowest. */
  private Map<SegmentId, String> paths(SegmentId id) {
    return tables.get((int) (id.random() >>> (Long.SIZE - Integer.numberOfTrailingZeros(TABLES))));
  }

  private boolean hasExpired(SegmentId id) {
    return id.era() < era - ERAS_UNTIL_EXPIRY;
  }
}
