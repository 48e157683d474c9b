package io.refloat.shard.file;

import io.refloat.shard.budget.MemoryMeter;
import io.refloat.storage.StoragePath;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one read holds, and whether it may wait. A read is first tried without waiting, on a thread
 * that has other work to do, or under a shard's lock. If it would need storage, or memory that is
 * not free, or would take long, it ends with a {@link WouldWaitException}, and is made again by a
 * thread of its own.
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

  /** Ends a try that must let go of something before it waits for {@code bytes} more. */
  private static final class ShortOfMemoryException extends RuntimeException {
    final long bytes;

    ShortOfMemoryException(long bytes) {
      super(null, null, false, false);
      this.bytes = bytes;
    }
  }

  /** Of cursors, in a read that may not wait: some tens of milliseconds. */
  public static final long MOST_MOVES_AT_ONCE = 100_000;

  /** About a millisecond's worth. Cheap threads are never preempted. */
  private static final long MOVES_BETWEEN_PAUSES = 4_096;

  /** Enough for a block of each file. Past that a read holds one block at a time, as a get does. */
  private static final long MOST_PINNED_CELL_BYTES = 2 << 20;

  /** Of indexes and filters. Past that, those that were used longest ago are let go. */
  private static final long MOST_PINNED_INDEX_BYTES = 4 << 20;

  /** So many are kept however large they are, since a search comes back to them at once. */
  private static final int FEWEST_PINNED_INDEXES = 8;

  /** Of results, as they are charged, in work that is {@link #brief}. */
  public static final long MOST_BRIEF_BYTES = 256 << 10;

  private record Place(StoragePath file, long offset) {}

  private record Pin(byte[] block, long charged) {}

  private final MemoryMeter meter;
  private volatile boolean mayWait;
  private volatile boolean pinsCells;
  private volatile boolean beginsAgain;

  // The reading thread's own.
  private long moves;
  private long briefMoves = Long.MAX_VALUE;
  private long briefBytes = Long.MAX_VALUE;
  private boolean wasNotBrief;
  private long deadCells;
  private long cellsExamined;
  private long cellsReturned;
  private long valueBytes;
  private @Nullable CompletableFuture<Boolean> horizon;

  // Guarded by this, since files are fetched from side by side.
  private @Nullable Map<Place, byte[]> pinnedCells;
  private @Nullable SequencedMap<Place, Pin> pinnedIndexes;
  private long pinnedIndexBytes;
  private long pinnedBytes;
  private long pinnedCellBytes;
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

  /**
   * For a network thread, which has made so many moves and copied so much already. It also gives up
   * after about a millisecond's work, or at a lock that is taken.
   */
  public static ReadScope brief(MemoryMeter meter, long movesBefore, long bytesBefore) {
    ReadScope scope = immediate(meter);
    scope.briefMoves = MOVES_BETWEEN_PAUSES - movesBefore;
    scope.briefBytes = MOST_BRIEF_BYTES - bytesBefore;
    return scope;
  }

  /** Ends work that must be brief, and is about to take longer. */
  public void requireTime() {
    if (briefMoves != Long.MAX_VALUE) {
      wasNotBrief = true;
      throw new WouldWaitException();
    }
  }

  /** Whether it gave up only because it had to be brief. */
  public boolean wasNotBrief() {
    return wasNotBrief;
  }

  /** For a read that has a thread to itself. */
  public static ReadScope waiting(MemoryMeter meter) {
    return new ReadScope(meter, true);
  }

  public boolean mayWait() {
    return mayWait;
  }

  /** For other work that finds that it would have to wait. */
  public static WouldWaitException wouldWait() {
    return new WouldWaitException();
  }

  /** Runs a read that will be made again, and keeps the first blocks that it uses for then. */
  public void rehearse(Runnable read) {
    boolean before = pinsCells;
    pinsCells = true;
    try {
      read.run();
    } finally {
      pinsCells = before;
      dropCursors();
    }
  }

  /**
   * Runs a read that must not wait for memory in its middle. If there is none, the read is ended,
   * and run again once there is more than it had needed. Its cursors end with it.
   */
  public <T> T beginAgainForMemory(Supplier<T> read) {
    long resultBefore = resultBytes();
    while (true) {
      beginsAgain = true;
      try {
        return read.get();
      } catch (ShortOfMemoryException e) {
        meter.awaitRoomFor(
            e.bytes,
            () -> {
              dropResultAbove(resultBefore);
              dropBlocks();
            });
        dropResultAbove(resultBefore);
      } finally {
        beginsAgain = false;
        dropCursors();
      }
    }
  }

  /** Until it is allowed again, the read gives up rather than wait. */
  public void allowWaiting(boolean allowed) {
    mayWait = allowed;
    moves = 0;
  }

  /** Counts the work of passing cells, live or dead, so that no read keeps a processor for long. */
  public void noteMoves(long more) {
    moves += more;
    if (moves > briefMoves) {
      requireTime();
    }
    if (moves >= (mayWait ? MOVES_BETWEEN_PAUSES : MOST_MOVES_AT_ONCE)) {
      requireMayWait();
      moves = 0;
      letOthersRun();
    }
  }

  /** How many there have been, in a read that may not wait. */
  public long moves() {
    return moves;
  }

  /**
   * Counts by how many the dead cells that were passed outnumber those returned, which may be below
   * 0.
   */
  public void noteDeadCells(long more) {
    deadCells += more;
  }

  /** That count, which then begins again. */
  public long takeDeadCells() {
    long count = deadCells;
    deadCells = 0;
    return count;
  }

  /** For the log of slow requests. A seek examines only the cell at which it ends. */
  public void noteCells(long examined, long returned) {
    cellsExamined += examined;
    cellsReturned += returned;
  }

  /** Of the values in a change's outcome, which its reply will carry. */
  public void noteValueBytes(long bytes) {
    valueBytes = bytes;
  }

  public long valueBytes() {
    return valueBytes;
  }

  public long cellsExamined() {
    return cellsExamined;
  }

  public long cellsReturned() {
    return cellsReturned;
  }

  /** Steps aside for a moment, and ends the read if its deadline has passed. */
  public void letOthersRun() {
    meter.pause();
  }

  /** Ends the work if its deadline has passed. */
  public void checkDeadline() {
    meter.checkDeadline();
  }

  /** Waits for other work, and gives back its memory first, which that work may be waiting for. */
  public void awaitEmptyHanded(CompletableFuture<?> other) {
    dropResult();
    dropBlocks();
    meter.trim();
    meter.await(other);
  }

  /** The result leaves out expired cells, and is good only if this becomes true. */
  public void dependOnHorizon(CompletableFuture<Boolean> durable) {
    horizon = durable;
  }

  /** What the last result {@linkplain #dependOnHorizon depends on}, if anything. */
  public @Nullable CompletableFuture<Boolean> horizon() {
    return horizon;
  }

  /** Counts a cell that is about to be copied into the result. */
  public void chargeResult(long bytes) {
    briefBytes -= bytes;
    if (briefBytes < 0) {
      requireTime();
    }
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
      pinnedCellBytes = 0;
      pinnedIndexBytes = 0;
      pinnedCells = null;
      pinnedIndexes = null;
    }
    refund(bytes);
    dropCursors();
  }

  /** The result will not be sent. */
  public void dropResult() {
    dropResultAbove(0);
  }

  private void dropResultAbove(long kept) {
    long bytes;
    synchronized (this) {
      bytes = resultBytes - kept;
      resultBytes = kept;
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

  /**
   * Counts more, or less, of what a cursor or a filter holds. It is given back when the read ends.
   */
  public void adjustCursors(long bytes) {
    if (bytes > 0) {
      charge(bytes);
    } else {
      refund(-bytes);
    }
    synchronized (this) {
      cursorBytes += bytes;
    }
  }

  /** Whether a block is to be pinned. If so, the caller must do that. */
  boolean pins(boolean cells, int bytes) {
    if (!mayWait || !cells || !pinsCells) {
      return mayWait && !cells;
    }
    synchronized (this) {
      pinnedCellBytes += bytes;
      return pinnedCellBytes <= MOST_PINNED_CELL_BYTES;
    }
  }

  synchronized byte @Nullable [] pinned(StoragePath file, long offset) {
    var place = new Place(file, offset);
    Pin index = pinnedIndexes == null ? null : pinnedIndexes.get(place);
    if (index != null) {
      return index.block();
    }
    return pinnedCells == null ? null : pinnedCells.get(place);
  }

  /** Takes over a block from a cursor, with so much of what that was charged. */
  void pin(StoragePath file, long offset, boolean cells, byte[] block, long charged) {
    var place = new Place(file, offset);
    long freed = 0;
    synchronized (this) {
      if (cells) {
        pinnedCells = pinnedCells == null ? new HashMap<>() : pinnedCells;
        pinnedCells.put(place, block);
      } else {
        freed = pinIndex(place, new Pin(block, charged));
      }
      cursorBytes -= charged;
      pinnedBytes += charged - freed;
    }
    refund(freed);
  }

  /** Returns what was charged for the blocks that it lets go. */
  private long pinIndex(Place place, Pin pin) {
    pinnedIndexes =
        pinnedIndexes == null
            ? new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true)
            : pinnedIndexes;
    if (pinnedIndexes.putIfAbsent(place, pin) != null) {
      return pin.charged();
    }
    pinnedIndexBytes += pin.block().length;
    long freed = 0;
    while (pinnedIndexBytes > MOST_PINNED_INDEX_BYTES
        && pinnedIndexes.size() > FEWEST_PINNED_INDEXES) {
      Pin oldest = pinnedIndexes.pollFirstEntry().getValue();
      pinnedIndexBytes -= oldest.block().length;
      freed += oldest.charged();
    }
    return freed;
  }

  private void charge(long bytes) {
    if (mayWait && !beginsAgain) {
      meter.charge(bytes);
    } else if (!meter.tryCharge(bytes)) {
      throw mayWait ? new ShortOfMemoryException(bytes) : new WouldWaitException();
    }
  }

  private void refund(long bytes) {
    if (bytes > 0) {
      meter.refund(bytes);
    }
  }
}
