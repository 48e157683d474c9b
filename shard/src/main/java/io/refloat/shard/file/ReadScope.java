package io.refloat.shard.file;

import io.refloat.shard.budget.MemoryMeter;
import io.refloat.storage.StoragePath;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one read holds, and whether it may wait. A read is first tried without waiting, on a thread
 * that has other work to do, or under a shard's lock. If it would need storage, or memory that is
 * not free, it ends with a {@link WouldWaitException}, and is made again by a thread of its own.
 *
 * <p>A read that waits pins the blocks that it will come back to. The cache is no place to leave
 * them: once it is full it turns new blocks away, and just when storage is slowest.
 */
public final class ReadScope {
  /** The read has changed nothing, and needs a scope that may wait. */
  public static final class WouldWaitException extends RuntimeException {
    private WouldWaitException() {
      super(null, null, false, false);
    }
  }

  private record Place(StoragePath file, long offset) {}

  private final MemoryMeter meter;
  private volatile boolean mayWait;
  private volatile boolean pinsCells;

  // Guarded by this, since files are fetched from side by side.
  private @Nullable Map<Place, byte[]> pinned;
  private long pinnedBytes;
  private long cursorBytes;
  private long resultBytes;
  private long copiedBytes;

  private ReadScope(MemoryMeter meter, boolean mayWait) {
    this.meter = meter;
    this.mayWait = mayWait;
  }

  /** For a read from memory alone. */
  public static ReadScope immediate(MemoryMeter meter) {
    return new ReadScope(meter, false);
  }

  /** For a read that has a thread to itself. */
  public static ReadScope waiting(MemoryMeter meter) {
    return new ReadScope(meter, true);
  }

  public boolean mayWait() {
    return mayWait;
  }

  /** Runs a read that will be made again, and keeps every block that it uses for then. */
  public void rehearse(Runnable read) {
    boolean before = pinsCells;
    pinsCells = true;
    dropCursors();
    dropResult();
    try {
      read.run();
    } finally {
      pinsCells = before;
      dropCursors();
      dropResult();
    }
  }

  /** Until it is allowed again, the read gives up rather than wait. */
  public void allowWaiting(boolean allowed) {
    mayWait = allowed;
  }

  /** Counts a cell that is about to be copied into the result. */
  public void chargeResult(long bytes) {
    charge(bytes);
    synchronized (this) {
      resultBytes += bytes;
      copiedBytes += bytes;
    }
  }

  public synchronized long resultBytes() {
    return resultBytes;
  }

  /** All that has been counted for results, also for those that were dropped. */
  public synchronized long copiedBytes() {
    return copiedBytes;
  }

  /** The read is over. Only its result stays on the meter. */
  public void dropBlocks() {
    long bytes;
    synchronized (this) {
      bytes = pinnedBytes;
      pinnedBytes = 0;
      pinned = null;
    }
    refund(bytes);
    dropCursors();
  }

  /** The result will not be sent. */
  public void dropResult() {
    long bytes;
    synchronized (this) {
      bytes = resultBytes;
      resultBytes = 0;
    }
    refund(bytes);
  }

  private void dropCursors() {
    long bytes;
    synchronized (this) {
      bytes = cursorBytes;
      cursorBytes = 0;
    }
    refund(bytes);
  }

  void requireMayWait() {
    if (!mayWait) {
      throw new WouldWaitException();
    }
  }

  /** Counts more, or less, of what a cursor holds. */
  void adjustCursors(long bytes) {
    if (bytes > 0) {
      charge(bytes);
    } else {
      refund(-bytes);
    }
    synchronized (this) {
      cursorBytes += bytes;
    }
  }

  boolean pins(boolean cells) {
    return mayWait && (pinsCells || !cells);
  }

  synchronized byte @Nullable [] pinned(StoragePath file, long offset) {
    return pinned == null ? null : pinned.get(new Place(file, offset));
  }

  /** Takes over a block from a cursor, with so much of what that was charged. */
  synchronized void pin(StoragePath file, long offset, byte[] block, long charged) {
    pinned = pinned == null ? new HashMap<>() : pinned;
    pinned.put(new Place(file, offset), block);
    cursorBytes -= charged;
    pinnedBytes += charged;
  }

  private void charge(long bytes) {
    if (mayWait) {
      meter.charge(bytes);
    } else if (!meter.tryCharge(bytes)) {
      throw new WouldWaitException();
    }
  }

  private void refund(long bytes) {
    if (bytes > 0) {
      meter.refund(bytes);
    }
  }
}
