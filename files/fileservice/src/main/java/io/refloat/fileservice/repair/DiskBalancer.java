package io.refloat.fileservice.repair;

import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans the moves of segments that lack nothing, which the mender then makes. A pass has two
 * sweeps. The first sends the segments that are in no copyset to the nearest, which is how a node
 * that has been given slots gets their data. If the disks are still uneven, the second sends
 * segments from one copyset to another. With no reason for either it looks at no segment. For the
 * mender's thread.
 */
final class DiskBalancer {
  /** A sweep pauses while this many moves are waiting. */
  private static final int MOST_PLANNED = 20_000;

  private final CatalogState state;
  private final Backoff rest;
  private final Environment environment;
  private final Map<SegmentId, Move> moves = new LinkedHashMap<>();
  private volatile long bytesToMove;
  private boolean sawStray;
  private boolean hasMoved;
  private int fruitlessPasses;
  private long restingSinceNanos;
  private long copysetsVersion;
  private @Nullable Survey survey;

  /** Where a segment is to go, and how many bytes that copies. */
  record Move(List<String> copyset, long bytes) {}

  private record Survey(boolean forStrays, PlacementScan sweep, DiskLoads loads) {}

  /** It rests between passes, and for longer after each that could move nothing. */
  DiskBalancer(CatalogState state, Backoff rest, Environment environment) {
    this.state = state;
    this.rest = rest;
    this.environment = environment;
    this.restingSinceNanos = environment.nanos();
  }

  /** Any thread may ask. */
  long bytesToMove() {
    return bytesToMove;
  }

  /** Takes note if the segment is in no copyset. */
  void see(Sealed segment, FileNodeSnapshot fleet) {
    sawStray = sawStray || (!moves.containsKey(segment.id()) && isStray(segment, fleet));
  }

  /** Takes note if the nodes of some segments are no copyset. */
  void see(List<String> nodes, FileNodeSnapshot fleet) {
    sawStray = sawStray || !fleet.copysets().contains(nodes);
  }

  Optional<Move> moveOf(SegmentId id) {
    return Optional.ofNullable(moves.get(id));
  }

  /** The segment has arrived, or cannot go. */
  void forget(SegmentId id) {
    Move move = moves.remove(id);
    if (move != null) {
      bytesToMove = Math.subtractExact(bytesToMove, move.bytes);
    }
  }

  /** A move that fails is left for the next pass. */
  void stepEnded(SegmentId id, boolean succeeded) {
    hasMoved |= succeeded;
    if (!succeeded) {
      forget(id);
    }
  }

  /** Takes one short step, and tells {@code changed} of each segment that gets or loses a move. */
  void plan(FileNodeSnapshot fleet, Consumer<SegmentId> changed) {
    boolean on = state.repairPolicy().balance();
    if (!on || fleet.copysets().version() != copysetsVersion) {
      abandonPass(changed);
      copysetsVersion = fleet.copysets().version();
    }
    if (!on || fleet.isWaiting()) {
      return;
    }
    Survey now = survey;
    if (now == null) {
      if (environment.since(restingSinceNanos).compareTo(rest.after(fruitlessPasses + 1)) >= 0) {
        hasMoved = false;
        begin(sawStray, fleet);
      }
    } else if (!now.sweep.isOver()) {
      if (moves.size() < MOST_PLANNED) {
        now.sweep.advance(segment -> consider(segment, now, changed));
      }
    } else if (moves.isEmpty() && !(now.forStrays && begin(false, fleet))) {
      endPass();
    }
  }

  private boolean begin(boolean forStrays, FileNodeSnapshot fleet) {
    var loads = new DiskLoads(fleet, state.namespace());
    sawStray &= !forStrays;
    boolean needed = forStrays || loads.areUneven();
    Predicate<List<String>> wanted = nodes -> !forStrays || !fleet.copysets().contains(nodes);
    survey =
        needed ? new Survey(forStrays, new PlacementScan(state.namespace(), wanted), loads) : null;
    restingSinceNanos = environment.nanos();
    return needed;
  }

  private void consider(Sealed segment, Survey now, Consumer<SegmentId> changed) {

    Optional<List<String>> copyset =
        now.forStrays
            ? now.loads.nearestCopyset(segment)
            : now.loads.emptierCopyset(segment, environment.random());
    sawStray |= now.forStrays && copyset.isEmpty();
    if (copyset.isPresent() && !moves.containsKey(segment.id())) {
      var move = new Move(copyset.get(), now.loads.plan(segment, copyset.get()));
      moves.put(segment.id(), move);
      bytesToMove = Math.addExact(bytesToMove, move.bytes);
      changed.accept(segment.id());
    }
  }

  private void endPass() {
    survey = null;
    fruitlessPasses = hasMoved ? 0 : fruitlessPasses + 1;
    restingSinceNanos = environment.nanos();
  }

  private void abandonPass(Consumer<SegmentId> changed) {
    sawStray |= survey != null;
    survey = null;
    fruitlessPasses = 0;
    for (SegmentId id : List.copyOf(moves.keySet())) {
      forget(id);
      changed.accept(id);
    }
  }

  private static boolean isStray(Sealed segment, FileNodeSnapshot fleet) {
    return !segment.frames().isEmpty() && !fleet.copysets().contains(segment.nodes());
  }
}
