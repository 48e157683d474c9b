package io.refloat.server.inheritance;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.SortedMap;
import java.util.TreeMap;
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
  private final long readAheadBytes;

  /** By the index of their stretch. */
  private final SortedMap<Integer, EditGroup> groups = new TreeMap<>();

  private final AtomicLong held = new AtomicLong();

  Tail(long epoch, long flushedThrough, EditSource source, long readAheadBytes) {
    this.epoch = epoch;
    this.flushedThrough = flushedThrough;
    this.source = source;
    this.readAheadBytes = readAheadBytes;
  }

  /** Returns the memory that the group takes. Only while it is being gathered. */
  synchronized long add(int stretch, EditGroup group) {
    groups.put(stretch, group);
    long bytes = group.isLeftOut() ? 0 : group.bytes();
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
    return new TailReader(source, epoch, flushedThrough, groups, readAheadBytes);
  }
}
