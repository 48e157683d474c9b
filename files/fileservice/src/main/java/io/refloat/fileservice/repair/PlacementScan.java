package io.refloat.fileservice.repair;

import com.google.common.collect.Iterators;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.Placement;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One pass over the segments of some placements, in steps. It sees every segment that stays on one
 * of them from its start to its end.
 */
final class PlacementScan {
  private static final int SEGMENTS_IN_A_STEP = 10_000;

  private final Iterator<Sealed> rest;

  PlacementScan(Namespace namespace, Predicate<List<String>> wanted) {
    Iterator<List<String>> placements =
        namespace.placements().stream().map(Placement::nodes).filter(wanted).iterator();
    rest =
        Iterators.concat(
            Iterators.transform(placements, nodes -> namespace.segmentsOn(nodes).iterator()));
  }

  boolean isOver() {
    return !rest.hasNext();
  }

  void advance(Consumer<Sealed> visitor) {
    Iterators.limit(rest, SEGMENTS_IN_A_STEP).forEachRemaining(visitor);
  }
}
