package io.refloat.client.routing;

import io.refloat.client.routing.ShardMap.Displaced;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** One table's routes, by key and by id. One thread changes it, and any may look up a key. */
final class RouteIndex {
  private final NavigableMap<byte[], Slot> byStart =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final Map<Long, Slot> byId = new HashMap<>();

  /** Goes out of date as shards split and merge. The rows of those take the slow way. */
  private volatile SortedStarts<Slot> flat = new SortedStarts<>(Map.of());

  private int slotsSinceFlattened;

  /** A shard's place in both indexes, so that a new owner costs no search by key. */
  static final class Slot {
    private volatile ShardRoute route;

    private Slot(ShardRoute route) {
      this.route = route;
    }

    ShardRoute route() {
      return route;
    }

    /** A hint of an heir may have come before older news, which must not undo it. */
    void update(ShardRoute next, Displaced displaced) {
      if (next.epoch >= route.epoch) {
        route.replace(displaced);
        route = next;
      }
    }
  }

  boolean isEmpty() {
    return byStart.isEmpty();
  }

  @Nullable ShardRoute atOrBelow(byte[] row) {
    Slot likely = flat.atOrBelow(row);
    ShardRoute route = likely == null ? null : likely.route;
    if (route != null && !route.isReplaced() && route.endsAfter(row)) {
      return route;
    }
    Map.Entry<byte[], Slot> entry = byStart.floorEntry(row);
    return entry == null ? null : entry.getValue().route;
  }

  int startsWithin(byte[] start, byte[] end) {
    NavigableMap<byte[], Slot> later = byStart.tailMap(start, false);
    return (end.length == 0 ? later : later.headMap(end, false)).size();
  }

  @Nullable Slot slotOf(long shardId) {
    return byId.get(shardId);
  }

  /** Each replaces those that it overlaps. */
  void put(List<ShardRoute> routes, Displaced displaced) {
    for (ShardRoute route : routes) {
      Slot same = byId.get(route.shardId);
      if (same != null
          && Arrays.equals(same.route.start, route.start)
          && Arrays.equals(same.route.end, route.end)) {
        same.update(route, displaced);
        continue;
      }
      Map<byte[], Slot> overlapped =
          route.end.length == 0
              ? byStart.tailMap(route.start)
              : byStart.subMap(route.start, route.end);
      for (Slot old : overlapped.values()) {
        old.route.replace(displaced);
        byId.remove(old.route.shardId);
        byStart.remove(old.route.start);
      }
      var slot = new Slot(route);
      byStart.put(route.start, slot);
      byId.put(route.shardId, slot);
      slotsSinceFlattened++;
    }
  }

  /** Called after an update, and under no lock. It takes a few steps for each new shard. */
  void flattenIfDue() {
    if (slotsSinceFlattened > byId.size() / 32) {
      slotsSinceFlattened = 0;
      flat = new SortedStarts<>(byStart);
    }
  }

  /** Notes that no route counts any more. */
  void abandon(Displaced displaced) {
    byStart.values().forEach(slot -> slot.route.replace(displaced));
  }
}
