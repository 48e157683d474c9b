package io.refloat.server.hosting;

import io.refloat.protocol.Limits;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a server's {@link RecentEdits}. The oldest give way, since a close is the
 * least likely to follow their flush. For any thread.
 */
public final class RecentEditsPool {
  private static final long LEAST_BYTES = 1 << 20;

  private final long mostBytes;
  private final long mostBytesOfOne;
  private final AtomicLong bytes = new AtomicLong();
  private final SequencedSet<RecentEdits> copies = new LinkedHashSet<>(); // guarded by this

  /**
   * Takes an eighth as much as the memtables may before they are flushed, and for one shard a 32nd
   * of what that may.
   */
  RecentEditsPool(long memtableBytes, long shardBytes) {
    mostBytesOfOne = Math.min(shardBytes / 32, Limits.MAX_HANDOVER_BYTES);
    mostBytes = Math.max(memtableBytes / 8, LEAST_BYTES);
  }

  long mostBytesOfOne() {
    return mostBytesOfOne;
  }

  synchronized RecentEdits newCopy() {
    var copy = new RecentEdits(this);
    copies.add(copy);
    return copy;
  }

  synchronized void remove(RecentEdits copy) {
    copies.remove(copy);
  }

  void count(int change) {
    bytes.addAndGet(change);
  }

  /** The caller must hold the lock of no copy. */
  void shrink() {
    for (RecentEdits copy = nextToDrop(); copy != null; copy = nextToDrop()) {
      copy.drop();
    }
  }

  private @Nullable RecentEdits nextToDrop() {
    if (bytes.get() <= mostBytes) {
      return null;
    }
    synchronized (this) {
      return copies.isEmpty() ? null : copies.getFirst();
    }
  }
}
