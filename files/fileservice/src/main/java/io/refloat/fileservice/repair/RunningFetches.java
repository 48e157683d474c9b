package io.refloat.fileservice.repair;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The copies that are being made, and whether a node may be given one more. For one thread. */
final class RunningFetches {
  private static final int AT_ONCE_ON_A_NODE = 3;

  /** These copy nothing, and wait only for the catalog's commits. */
  private static final int LISTINGS_AT_ONCE_ON_A_NODE = 32;

  private final Map<String, List<RepairPriority>> byNode = new HashMap<>();
  private int repairs;

  /** Whether any of them is more than a gentle move. */
  boolean hasRepairs() {
    return repairs > 0;
  }

  /**
   * A node's fetches share its rate. So it keeps one more place for a segment that is down to its
   * last copy, and begins nothing else while it has such.
   */
  boolean hasRoom(String node, RepairPriority urgency) {
    List<RepairPriority> running = byNode.getOrDefault(node, List.of());
    return switch (urgency) {
      case UNREADABLE -> running.size() <= AT_ONCE_ON_A_NODE + LISTINGS_AT_ONCE_ON_A_NODE;
      case LAST_COPY -> running.size() <= AT_ONCE_ON_A_NODE;
      case MISSING_COPY, MISPLACED_COPY ->
          running.size() < AT_ONCE_ON_A_NODE && !running.contains(RepairPriority.LAST_COPY);
      case OUTSIDE_COPYSETS, UNEVEN_DISKS -> running.isEmpty() && !hasRepairs();
    };
  }

  void add(RepairTask remedy) {
    runningOn(remedy).add(remedy.urgency());
    repairs += remedy.urgency().isGentle() ? 0 : 1;
  }

  void remove(RepairTask remedy) {
    runningOn(remedy).remove(remedy.urgency());
    repairs -= remedy.urgency().isGentle() ? 0 : 1;
  }

  private List<RepairPriority> runningOn(RepairTask remedy) {
    return byNode.computeIfAbsent(remedy.target().name(), _ -> new ArrayList<>());
  }
}
