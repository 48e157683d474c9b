package io.refloat.client.routing;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of routes by their shards' ids, with open addressing. A {@code HashMap} would have
 * two more objects for each, which every collection of a new map must copy. Used by one thread.
 */
final class RoutesById {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  /** Its length is a power of two, and at most half of it is in use. */
  private @Nullable ShardRoute[] slots = new ShardRoute[4];

  private int size;

  @Nullable ShardRoute get(long shardId) {
    return slots[slotOf(shardId)];
  }

  /** In place of any with its id. */
  void put(ShardRoute route) {
    int slot = slotOf(route.shardId);
    size += slots[slot] == null ? 1 : 0;
    slots[slot] = route;
    if (size > slots.length / 2) {
      grow();
    }
  }

  /** Unless another has taken its id. */
  void remove(ShardRoute route) {
    int slot = slotOf(route.shardId);
    if (!route.equals(slots[slot])) {
      return;
    }
    slots[slot] = null;
    size--;
    // Those that follow may have been placed beyond the gap, where no search would now get.
    for (slot = after(slot); slots[slot] != null; slot = after(slot)) {
      ShardRoute next = Objects.requireNonNull(slots[slot]);
      slots[slot] = null;
      slots[slotOf(next.shardId)] = next;
    }
  }

  private void grow() {
    @Nullable ShardRoute[] before = slots;
    slots = new ShardRoute[2 * before.length];
    for (ShardRoute route : before) {
      if (route != null) {
        slots[slotOf(route.shardId)] = route;
      }
    }
  }

  /** Where that shard is, or would go. */
  private int slotOf(long shardId) {
    int slot = (int) ((shardId * GOLDEN_RATIO) >>> Long.numberOfLeadingZeros(slots.length - 1L));
    for (ShardRoute found; (found = slots[slot]) != null && found.shardId != shardId; ) {
      slot = after(slot);
    }
    return slot;
  }

  private int after(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
