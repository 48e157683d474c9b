package io.refloat.fileservice.repair;

import io.refloat.fileservice.segment.SegmentId;
import java.util.HashMap;
import java.util.Map;

/** The segments that lack a copy. One thread changes it, and any may read its totals. */
final class UnderReplicatedSegments {
  private final Map<SegmentId, Shortfall> shortfalls = new HashMap<>();
  private volatile Repair.Missing totals = new Repair.Missing(0, 0, 0, 0, 0);

  private record Shortfall(int soundCopies, long length) {}

  Repair.Missing totals() {
    return totals;
  }

  boolean contains(SegmentId id) {
    return shortfalls.containsKey(id);
  }

  void record(SegmentId id, int soundCopies, long length) {
    if (soundCopies >= RepairPlanner.COPIES || length == 0) {
      remove(id);
      return;
    }
    var shortfall = new Shortfall(soundCopies, length);
    Shortfall earlier = shortfalls.put(id, shortfall);
    totals = plus(earlier == null ? totals : plus(totals, earlier, -1), shortfall, 1);
  }

  void remove(SegmentId id) {
    Shortfall earlier = shortfalls.remove(id);
    if (earlier != null) {
      totals = plus(totals, earlier, -1);
    }
  }

  private static Repair.Missing plus(Repair.Missing sum, Shortfall one, int sign) {
    long copies = (long) sign * (RepairPlanner.COPIES - one.soundCopies);
    return new Repair.Missing(
        sum.segments() + sign,
        sum.copies() + copies,
        sum.bytes() + copies * one.length,
        sum.singleCopy() + (one.soundCopies == 1 ? sign : 0),
        sum.unreadable() + (one.soundCopies == 0 ? sign : 0));
  }
}
