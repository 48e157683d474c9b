package io.refloat.coordinator.state;

import com.google.common.collect.AbstractIterator;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Every shard by its id: a hash table whose entries are the slots themselves. */
final class ShardSlots {
  /** Ids are given out in order, so their lowest bits spread them well. */
  private @Nullable ShardSlot[] buckets = new ShardSlot[16];

  private int size;

  @Nullable ShardSlot find(ShardId id) {
    ShardSlot slot = buckets[bucketOf(id.value())];
    while (slot != null && slot.id != id.value()) {
      slot = slot.nextInBucket;
    }
    return slot;
  }

  ShardSlot add(ShardState shard) {
    if (find(shard.id()) != null) {
      throw new IllegalStateException(shard.id() + " cannot be added twice");
    }
    if (++size > buckets.length / 2) {
      grow();
    }
    var slot = new ShardSlot(shard);
    link(slot);
    return slot;
  }

  void remove(ShardSlot slot) {
    int bucket = bucketOf(slot.id);
    ShardSlot before = null;
    for (ShardSlot at = buckets[bucket]; at != null && at.id != slot.id; at = at.nextInBucket) {
      before = at;
    }
    if (before == null) {
      buckets[bucket] = slot.nextInBucket;
    } else {
      before.nextInBucket = slot.nextInBucket;
    }
    size--;
  }

  /** A view, in no order. */
  Collection<ShardState> values() {
    return new AbstractCollection<>() {
      @Override
      public Iterator<ShardState> iterator() {
        return new AllShards();
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  /** The ids along one of the lists that slots are in. */
  static Iterator<ShardId> idsFrom(
      @Nullable ShardSlot first, Function<ShardSlot, @Nullable ShardSlot> step) {
    return new AbstractIterator<>() {
      private @Nullable ShardSlot next = first;

      @Override
      protected @Nullable ShardId computeNext() {
        ShardSlot slot = next;
        if (slot == null) {
          return endOfData();
        }
        next = step.apply(slot);
        return slot.shard.id();
      }
    };
  }

  private void grow() {
    @Nullable ShardSlot[] old = buckets;
    buckets = new ShardSlot[2 * old.length];
    for (ShardSlot first : old) {
      for (ShardSlot slot = first; slot != null; ) {
        ShardSlot next = slot.nextInBucket;
        link(slot);
        slot = next;
      }
    }
  }

  private void link(ShardSlot slot) {
    int bucket = bucketOf(slot.id);
    slot.nextInBucket = buckets[bucket];
    buckets[bucket] = slot;
  }

  private int bucketOf(long id) {
    return (int) id & (buckets.length - 1);
  }

  private final class AllShards extends AbstractIterator<ShardState> {
    private int bucket;
    private @Nullable ShardSlot next;

    @Override
    protected @Nullable ShardState computeNext() {
      while (next == null && bucket < buckets.length) {
        next = buckets[bucket++];
      }
      ShardSlot slot = next;
      if (slot == null) {
        return endOfData();
      }
      next = slot.nextInBucket;
      return slot.shard;
    }
  }
}
