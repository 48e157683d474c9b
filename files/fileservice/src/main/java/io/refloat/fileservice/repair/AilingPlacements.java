package io.refloat.fileservice.repair;

import static java.util.Objects.requireNonNull;

import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.Placement;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Finds the segments that a change of the fleet concerns. All segments of a {@link Placement} are
 * in the same trouble, so it judges placements, and hands on their segments only as fast as repair
 * takes them. A lost rack's million files thus cost neither a pass nor a queue of that length. For
 * the mender's thread.
 */
final class AilingPlacements {
  /** More than a node fetches at once, so that none is idle for want of work. */
  private static final int QUEUED_OF_EACH = 6;

  private final Namespace namespace;
  private final RepairQueue queue;
  private final Map<List<String>, Pass> passes = new HashMap<>();

  /** Those with at most one live copy, all of whose segments are handed on at once. */
  private final SequencedSet<List<String>> critical = new LinkedHashSet<>();

  /** Those of the others that may have room in the queue. */
  private final SequencedSet<List<String>> due = new LinkedHashSet<>();

  /** Segments of which something was known when the fleet last changed. */
  private final SequencedSet<SegmentId> toRevisit = new LinkedHashSet<>();

  /** It is finished before it is repeated, so that a restless fleet hides no segment. */
  private static final class Pass {
    Iterator<Sealed> rest = Collections.emptyIterator();
    boolean again;
  }

  AilingPlacements(Namespace namespace, RepairQueue queue) {
    this.namespace = namespace;
    this.queue = queue;
    queue.whenOneLeaves(this::noteRoom);
  }

  /** Begins anew, and tells {@code whole} of the placements that lack no copy. */
  void review(FileNodeSnapshot fleet, Consumer<List<String>> whole) {
    var earlier = new HashMap<>(passes);
    passes.clear();
    critical.clear();
    due.clear();
    revisit(queue.segments());
    for (Placement placement : namespace.placements()) {
      List<String> nodes = placement.nodes();
      int alive = fleet.aliveAmong(nodes);
      if (alive >= RepairPlanner.COPIES) {
        whole.accept(nodes);
      }
      if (!RepairPlanner.isPlainlyHealthy(nodes, fleet)) {
        Pass pass = Objects.requireNonNullElseGet(earlier.get(nodes), Pass::new);
        pass.again = true;
        passes.put(nodes, pass);
        (alive <= 1 ? critical : due).add(nodes);
      }
    }
  }

  /** Has these handed on too, whatever their placements. */
  void revisit(Collection<SegmentId> segments) {
    toRevisit.addAll(segments);
  }

  /** Whether a segment that may be lost, or no longer is, has yet to be handed on. */
  boolean isSurveying() {
    return !critical.isEmpty() || !toRevisit.isEmpty();
  }

  /**
   * The next to look at. Those that only wait for their turn come only if repair {@code mayBegin}.
   */
  Optional<SegmentId> next(FileNodeSnapshot fleet, boolean mayBegin) {
    return nextCritical()
        .or(() -> toRevisit.isEmpty() ? Optional.empty() : Optional.of(toRevisit.removeFirst()))
        .or(() -> mayBegin ? nextDue(fleet) : Optional.empty());
  }

  private Optional<SegmentId> nextCritical() {
    while (!critical.isEmpty()) {
      Optional<Sealed> next = advance(critical.getFirst());
      if (next.isPresent()) {
        return next.map(Sealed::id);
      }
      passes.remove(critical.removeFirst());
    }
    return Optional.empty();
  }

  /** The placements take turns. */
  private Optional<SegmentId> nextDue(FileNodeSnapshot fleet) {
    while (!due.isEmpty()) {
      List<String> nodes = due.removeFirst();
      if (queue.repairsOn(nodes) < QUEUED_OF_EACH) {
        Optional<Sealed> next =
            RepairPlanner.isOnlyWaiting(nodes, fleet) ? Optional.empty() : advance(nodes);
        if (next.isPresent()) {
          due.add(nodes);
          return next.map(Sealed::id);
        }
        passes.remove(nodes);
      }
    }
    return Optional.empty();
  }

  private Optional<Sealed> advance(List<String> nodes) {
    Pass pass = requireNonNull(passes.get(nodes));
    if (!pass.rest.hasNext() && pass.again) {
      pass.again = false;
      pass.rest = namespace.segmentsOn(nodes).iterator();
    }
    return pass.rest.hasNext() ? Optional.of(pass.rest.next()) : Optional.empty();
  }

  private void noteRoom(List<String> nodes) {
    if (passes.containsKey(nodes) && !critical.contains(nodes)) {
      due.add(nodes);
    }
  }
}
