package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.Placement;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.repair.Repair.Missing;
import io.refloat.fileservice.segment.SegmentId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Counts the copies that are lacking. Those on dead nodes are counted by placement, and so are all
 * known as soon as the death is. Only segments with a suspect copy are kept one by one. One thread
 * changes it, and any may read its totals.
 */
final class UnderReplicatedSegments {
  private static final Missing NONE = new Missing(0, 0, 0, 0, 0);

  private final Namespace namespace;
  private final Map<SegmentId, Doubt> doubts = new HashMap<>();
  private volatile Known known;

  private record Doubt(Sealed segment, Set<String> suspects) {}

  /**
   * What the doubts add to the count by placement.
   *
   * @param least what they come to by themselves
   */
  private record Known(FileNodeSnapshot fleet, Missing added, Missing least) {
    Known with(Doubt doubt, int sign) {
      List<String> nodes = doubt.segment.nodes();
      long bytes = sign * doubt.segment.frames().length();
      int alive = fleet.aliveAmong(nodes);
      int sound = alive - fleet.aliveAmong(doubt.suspects);
      return new Known(
          fleet,
          plus(plus(added, sound, sign, bytes), alive, -sign, -bytes),
          plus(least, sound, sign, bytes));
    }
  }

  UnderReplicatedSegments(Namespace namespace, FileNodeSnapshot fleet) {
    this.namespace = namespace;
    this.known = new Known(fleet, NONE, NONE);
  }

  Missing totals() {
    Known now = known;
    Missing sum = now.added;
    for (Placement it : namespace.placementsThatMayLackCopies(node -> !now.fleet.isAlive(node))) {
      sum = plus(sum, now.fleet.aliveAmong(it.nodes()), it.segments(), it.bytes());
    }
    // A doubtful segment that has just been moved is still subtracted where it no longer counts.
    return new Missing(
        Math.max(sum.segments(), now.least.segments()),
        Math.max(sum.copies(), now.least.copies()),
        Math.max(sum.bytes(), now.least.bytes()),
        Math.max(sum.singleCopy(), now.least.singleCopy()),
        Math.max(sum.unreadable(), now.least.unreadable()));
  }

  void follow(FileNodeSnapshot fleet) {
    var next = new Known(fleet, NONE, NONE);
    for (Doubt doubt : doubts.values()) {
      next = next.with(doubt, 1);
    }
    known = next;
  }

  /** The {@code suspects} are among the segment's nodes. */
  void record(Sealed segment, Set<String> suspects) {
    if (suspects.isEmpty() || segment.frames().isEmpty()) {
      remove(segment.id());
      return;
    }
    var doubt = new Doubt(segment, suspects);
    Doubt earlier = doubts.put(segment.id(), doubt);
    known = (earlier == null ? known : known.with(earlier, -1)).with(doubt, 1);
  }

  void remove(SegmentId id) {
    Doubt earlier = doubts.remove(id);
    if (earlier != null) {
      known = known.with(earlier, -1);
    }
  }

  /** Adds so many segments, of so many bytes together, that each have so many sound copies. */
  private static Missing plus(Missing sum, int sound, long segments, long bytes) {
    int lacking = RepairPlanner.COPIES - sound;
    return lacking <= 0
        ? sum
        : new Missing(
            sum.segments() + segments,
            sum.copies() + lacking * segments,
            sum.bytes() + lacking * bytes,
            sum.singleCopy() + (sound == 1 ? segments : 0),
            sum.unreadable() + (sound == 0 ? segments : 0));
  }
}
