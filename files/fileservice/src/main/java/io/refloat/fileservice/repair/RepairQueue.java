package io.refloat.fileservice.repair;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.refloat.fileservice.segment.SegmentId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * The segments that wait for a copy, by urgency and by the node that is to take it. So a node with
 * a long line holds up no other, and finding work costs nothing that grows with the backlog.
 */
final class RepairQueue {
  private final Map<RepairPriority, Map<String, SequencedSet<SegmentId>>> lines =
      new EnumMap<>(RepairPriority.class);
  private final Map<SegmentId, Place> places = new HashMap<>();

  private final Multiset<List<String>> repairsByPlacement = HashMultiset.create();
  private Consumer<List<String>> onLeaving = _ -> {};

  private record Place(RepairPriority urgency, String node, List<String> from) {}

  /** Tells {@code listener} the nodes of each segment that no longer waits for a repair. */
  void whenOneLeaves(Consumer<List<String>> listener) {
    onLeaving = listener;
  }

  /** A segment that is in that line already keeps its turn. */
  void add(RepairTask remedy) {
    SegmentId id = remedy.segment().id();
    var place = new Place(remedy.urgency(), remedy.target().name(), remedy.segment().nodes());
    if (!place.equals(places.get(id))) {
      remove(id);
      places.put(id, place);
      linesOf(place.urgency).computeIfAbsent(place.node, _ -> new LinkedHashSet<>()).add(id);
      if (!place.urgency.isGentle()) {
        repairsByPlacement.add(place.from);
      }
    }
  }

  void remove(SegmentId id) {
    Place place = places.remove(id);
    if (place != null) {
      linesOf(place.urgency)
          .computeIfPresent(
              place.node, (_, line) -> line.remove(id) && line.isEmpty() ? null : line);
      if (!place.urgency.isGentle()) {
        repairsByPlacement.remove(place.from);
        onLeaving.accept(place.from);
      }
    }
  }

  /** How many segments on just these nodes wait for more than a gentle move. */
  int repairsOn(List<String> nodes) {
    return repairsByPlacement.count(nodes);
  }

  Set<SegmentId> segments() {
    return Collections.unmodifiableSet(places.keySet());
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
