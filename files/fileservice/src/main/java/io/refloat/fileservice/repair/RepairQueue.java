package io.refloat.fileservice.repair;

import io.refloat.fileservice.segment.SegmentId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiPredicate;

/**
 * The segments that wait for a copy, by urgency and by the node that is to take it. So a node with
 * a long line holds up no other, and finding work costs nothing that grows with the backlog.
 */
final class RepairQueue {
  private final Map<RepairPriority, Map<String, SequencedSet<SegmentId>>> lines =
      new EnumMap<>(RepairPriority.class);
  private final Map<SegmentId, Place> places = new HashMap<>();

  private record Place(RepairPriority urgency, String node) {}

  /** A segment that is in that line already keeps its turn. */
  void add(SegmentId id, RepairPriority urgency, String node) {
    var place = new Place(urgency, node);
    if (!place.equals(places.get(id))) {
      remove(id);
      places.put(id, place);
      linesOf(urgency).computeIfAbsent(node, _ -> new LinkedHashSet<>()).add(id);
    }
  }

  void remove(SegmentId id) {
    Place place = places.remove(id);
    if (place != null) {
      linesOf(place.urgency)
          .computeIfPresent(
              place.node, (_, line) -> line.remove(id) && line.isEmpty() ? null : line);
    }
  }

  /** The first in line at each node that has room, for the greatest urgency at which any has. */
  List<SegmentId> next(BiPredicate<String, RepairPriority> hasRoom) {
    var found = new ArrayList<SegmentId>();
    for (RepairPriority urgency : RepairPriority.values()) {
      linesOf(urgency)
          .forEach(
              (node, line) -> {
                if (hasRoom.test(node, urgency)) {
                  found.add(line.getFirst());
                }
              });
      if (!found.isEmpty()) {
        break;
      }
    }
    return found;
  }

  private Map<String, SequencedSet<SegmentId>> linesOf(RepairPriority urgency) {
    return lines.computeIfAbsent(urgency, _ -> new LinkedHashMap<>());
  }
}
