package io.refloat.server.tenants;

import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.tenants.SpaceLimit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tables whose limits on space are reached. It goes by name, as limits do, and so holds for a
 * table that is newer than the rules. Immutable.
 */
final class FullTables {
  private static final String ANY = "*";

  private final Map<String, Refusal> byName = new HashMap<>();

  /** None begins with another, so only the nearest below a name can begin it. */
  private final NavigableMap<String, Refusal> byPrefix = new TreeMap<>();

  FullTables(List<SpaceLimit> limits) {
    var patterns = new TreeMap<String, Refusal>();
    for (SpaceLimit limit : limits) {
      if (isReached(limit)) {
        String table = limit.getTable();
        if (table.endsWith(ANY)) {
          patterns.put(table.substring(0, table.length() - ANY.length()), refusalFor(limit));
        } else {
          byName.put(table, refusalFor(limit));
        }
      }
    }
    for (Map.Entry<String, Refusal> pattern : patterns.entrySet()) {
      if (byPattern(pattern.getKey()) == null) {
        byPrefix.put(pattern.getKey(), pattern.getValue());
      }
    }
  }

  /** What a change that adds to the table is told, or null if it has room. */
  @Nullable Refusal refusalOf(String table) {
    Refusal own = byName.get(table);
    return own != null ? own : byPattern(table);
  }

  private @Nullable Refusal byPattern(String table) {
    Map.Entry<String, Refusal> nearest = byPrefix.floorEntry(table);
    return nearest != null && table.startsWith(nearest.getKey()) ? nearest.getValue() : null;
  }

  /** Snapshots can fill a limit under which there is no table to list. */
  private static boolean isReached(SpaceLimit limit) {
    return limit.getFullTablesCount() > 0 || limit.getInSnapshots() >= limit.getBytes();
  }

  private static Refusal refusalFor(SpaceLimit space) {
    return Refusal.newBuilder()
        .setReason(Refusal.Reason.STORAGE_FULL)
        .setLimit(Refusal.Limit.SPACE)
        .setMessage(
            "table '%s' is at its limit of %d bytes, and takes only deletes: see 'refloat limit list'"
                .formatted(space.getTable(), space.getBytes()))
        .build();
  }
}
