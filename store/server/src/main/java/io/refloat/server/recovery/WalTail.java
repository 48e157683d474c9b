package io.refloat.server.recovery;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The unflushed edits of one epoch in the tail of a dead log. Those that fitted in the heir's
 * allowance are in memory. The rest are fetched as the replay comes to them, so a heavy shard takes
 * little memory and holds up no other.
 */
final class WalTail {
  final long epoch;
  final long flushedThrough;

  /** Completes when the gathering has done all that it will for this epoch. */
  final CompletableFuture<Void> ready = new CompletableFuture<>();

  private final int readers;
  private final WalSpanSource source;
  private final RecoveryContext heir;
  private final long readAheadBytes;

  // Guarded by this.
  private final SortedMap<WalPiece, Held> held = new TreeMap<>();
  private final SortedMap<WalPiece, Long> leftOutBytes = new TreeMap<>();
  private int readersGone;
  private long heldBytes;
  private long missingBytes;
  private long bytes;
  private long edits;

  /** Both children of a split may have this heir, and then each reads the edits. */
  private static final class Held {
    final ByteBuffer content;
    int reads;

    Held(ByteBuffer content) {
      this.content = content;
    }
  }

  WalTail(
      long epoch,
      long flushedThrough,
      int readers,
      WalSpanSource source,
      RecoveryContext heir,
      long readAhead) {
    this.epoch = epoch;
    this.flushedThrough = flushedThrough;
    this.readers = readers;
    this.source = source;
    this.heir = heir;
    this.readAheadBytes = readAhead;
  }

  /** Returns the memory that the group takes. Only while it is being gathered. */
  synchronized long add(WalPiece piece, EditGroup group) {
    bytes += group.bytes();
    edits += group.edits();
    if (group.isLeftOut()) {
      leaveOut(piece, group.bytes());
      return 0;
    }
    held.put(piece, new Held(group.content().getFirst()));
    heldBytes += group.bytes();
    return group.bytes();
  }

  /** Of the groups that have been left out. */
  synchronized long missingBytes() {
    return missingBytes;
  }

  synchronized long missingBytesOf(WalPiece piece) {
    return leftOutBytes.getOrDefault(piece, 0L);
  }

  synchronized boolean lacks(WalPiece piece) {
    return leftOutBytes.containsKey(piece);
  }

  /** Adds a group that was left out. Its memory has been {@linkplain #alsoHold taken over}. */
  synchronized void fill(WalPiece piece, EditGroup group) {
    missingBytes -= requireNonNull(leftOutBytes.remove(piece));
    held.put(piece, new Held(group.content().getFirst()));
  }

  /** Leaves every group out, and passes their memory to the caller. Only before it is ready. */
  synchronized long dropEdits() {
    long missedBefore = missingBytes;
    held.forEach((piece, group) -> leaveOut(piece, group.content.remaining()));
    held.clear();
    heldBytes -= missingBytes - missedBefore;
    return missingBytes - missedBefore;
  }

  private void leaveOut(WalPiece piece, long groupBytes) {
    leftOutBytes.put(piece, groupBytes);
    missingBytes += groupBytes;
  }

  /** Takes over more of the heir's memory, which is given back when the last reader has gone. */
  synchronized void alsoHold(long more) {
    heldBytes += more;
  }

  /** One of the readers has ended, or will never begin. Only after the gathering. */
  synchronized void letGo() {
    if (++readersGone == readers) {
      held.clear();
      release(heldBytes);
    }
  }

  synchronized long bytes() {
    return bytes;
  }

  synchronized long edits() {
    return edits;
  }

  /** A group that is fetched exists twice for a moment: as it came, and in one buffer. */
  synchronized long bufferBytes() {
    var sizes = leftOutBytes.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return sizes.getCount() == 0
        ? 0
        : 2 * sizes.getMax() + Math.min(sizes.getSum(), readAheadBytes);
  }

  /** Whole edits, in order. Each step may block, or throw. Once for each reader. */
  synchronized WalTailReader contents() {
    return new WalTailReader(this, held.keySet(), leftOutBytes, readAheadBytes, heir.counters());
  }

  /** From now on the replay pays for these edits, and may spill them, so they are not kept here. */
  synchronized ByteBuffer take(WalPiece piece) {
    Held group = requireNonNull(held.get(piece));
    if (++group.reads == readers) {
      held.remove(piece);
      release(group.content.remaining());
    }
    return group.content.slice();
  }

  CompletableFuture<ByteBuffer> fetch(WalPiece piece) {
    return source.fetchWhole(piece, epoch, flushedThrough);
  }

  private void release(long freed) {
    heldBytes -= freed;
    heir.memory().release(freed);
  }
}
