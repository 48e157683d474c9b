package io.refloat.server.inheritance;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The unflushed edits of one epoch in the tail of a dead log. Those that fitted in the heir's
 * allowance are in memory. The rest are fetched as the replay comes to them, so a heavy shard takes
 * little memory and holds up no other.
 */
final class Tail {
  private final long epoch;
  private final long flushedThrough;
  private final EditSource source;

  /** By the index of their stretch. */
  private final SortedMap<Integer, EditGroup> groups = new TreeMap<>();

  private final AtomicLong held = new AtomicLong();

  Tail(long epoch, long flushedThrough, EditSource source) {
    this.epoch = epoch;
    this.flushedThrough = flushedThrough;
    this.source = source;
  }

  /** Returns the memory that the group takes. Only while it is being gathered. */
  synchronized long add(int stretch, EditGroup group) {
    groups.put(stretch, group);
    long bytes = group.content() == null ? 0 : group.bytes();
    held.addAndGet(bytes);
    return bytes;
  }

  /** The memory that its groups take, to the first caller only. */
  long takeHeldBytes() {
    return held.getAndSet(0);
  }

  long bytes() {
    return groups.values().stream().mapToLong(EditGroup::bytes).sum();
  }

  long edits() {
    return groups.values().stream().mapToLong(EditGroup::edits).sum();
  }

  /** Whole edits, in order. Each step may block, or throw. */
  Iterator<ByteBuffer> contents() {
    return new Contents(source, epoch, flushedThrough, new TreeMap<>(groups));
  }

  /** Lets go of each group as it passes, so whoever keeps it afterwards keeps no edits. */
  private record Contents(
      EditSource source, long epoch, long flushedThrough, SortedMap<Integer, EditGroup> left)
      implements Iterator<ByteBuffer> {
    @Override
    public boolean hasNext() {
      return !left.isEmpty();
    }

    @Override
    public ByteBuffer next() {
      int stretch = left.firstKey();
      ByteBuffer content = requireNonNull(left.remove(stretch)).content();
      return (content == null ? fetch(stretch) : content).slice();
    }

    private ByteBuffer fetch(int stretch) {
      try {
        var only = new TreeMap<>(Map.of(epoch, flushedThrough));
        return requireNonNull(source.fetch(stretch, only, Long.MAX_VALUE).getFirst().content());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("interrupted while fetching edits");
      }
    }
  }
}
