package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.StoredSegment;
import io.refloat.fileservice.catalog.state.UnheardCopies;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.ListLostReply;
import io.refloat.protocol.files.UnheardCopy;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments for which repair can do nothing, and expects no node back. They stay listed on their
 * nodes, so any of those that does return with its disk mends them. The logs that {@link
 * UnheardCopies} have shown to be cut short are counted and listed with them. Thread-safe.
 */
final class LostSegments {
  private static final Logger log = LoggerFactory.getLogger(LostSegments.class);

  private final Namespace namespace;
  private final UnheardCopies unheard;
  private final Map<SegmentId, String> paths = new HashMap<>();
  private final NavigableMap<String, Set<SegmentId>> byPath = new TreeMap<>();

  LostSegments(CatalogState state) {
    this.namespace = state.namespace();
    this.unheard = state.unheard();
  }

  synchronized int count() {
    return paths.size() + unheard.cutOff().size();
  }

  synchronized boolean contains(SegmentId id) {
    return paths.containsKey(id);
  }

  synchronized List<SegmentId> segments() {
    return List.copyOf(paths.keySet());
  }

  /** Whether a node that had no say in the segment's seal may yet come back with a copy. */
  boolean awaitsUnheardCopy(SegmentId id, FileNodeSnapshot fleet) {
    return fleet.table().all().stream()
        .anyMatch(
            node ->
                !node.alive() && !fleet.isSilent(node.name()) && unheard.contains(id, node.name()));
  }

  synchronized void add(SegmentId id) {
    String path = namespace.pathOf(id);
    if (path != null && paths.put(id, path) == null) {
      if (byPath.isEmpty()) {
        log.warn(
            "No good copy of {} is left on a live node. 'refloat lost list' names all such", path);
      }
      byPath.computeIfAbsent(path, _ -> new LinkedHashSet<>()).add(id);
    }
  }

  synchronized void remove(SegmentId id) {
    String path = paths.remove(id);
    if (path != null) {
      byPath.computeIfPresent(path, (_, ids) -> ids.remove(id) && ids.isEmpty() ? null : ids);
    }
  }

  synchronized ListLostReply list(String after, int limit) {
    var names = new TreeMap<String, ListLostReply.Name.Builder>();
    for (var named : byPath.tailMap(after, false).entrySet()) {
      if (names.size() >= limit) {
        break;
      }
      var name = ListLostReply.Name.newBuilder().setPath(named.getKey());
      for (SegmentId id : named.getValue()) {
        StoredSegment segment = namespace.segment(id);
        if (segment != null) {
          name.addSegments(CatalogWire.of(segment));
        }
      }
      if (name.getSegmentsCount() > 0) {
        names.put(name.getPath(), name);
      }
    }
    for (UnheardCopy copy : unheard.cutOff()) {
      names
          .computeIfAbsent(copy.getPath(), ListLostReply.Name.newBuilder()::setPath)
          .addCutOff(copy.getCutOff());
    }
    var reply = ListLostReply.newBuilder();
    names.tailMap(after, false).values().stream().limit(limit).forEach(reply::addNames);
    return reply.build();
  }
}
