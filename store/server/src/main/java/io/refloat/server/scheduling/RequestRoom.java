package io.refloat.server.scheduling;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.refloat.protocol.data.Refusal;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryBudget.Reservation;
import io.refloat.shard.budget.MemoryBudget.Use;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory of admitted calls. A flow may hold as much as is left free, so the busiest is refused
 * first, and a quiet one last. Thread-safe.
 */
final class RequestRoom {
  /** What one call holds. Its flows have equal parts of that. */
  record Held(List<Flow> flows, long bytesEach, boolean isOversized, Reservation reservation) {}

  private static final long LONGEST_PAUSE_MILLIS = 1_000;

  private final MemoryBudget budget;

  /** As the last call that asked for room found it. */
  private volatile long freeBytes;

  // Guarded by this.
  private boolean hasOversizedCall;

  RequestRoom(MemoryBudget budget) {
    this.budget = budget;
    freeBytes = budget.available(Use.REQUEST);
  }

  /** Null if there is no room, or none for any of those flows. */
  synchronized @Nullable Held tryTake(List<Flow> flows, long bytes, boolean goesFirst) {
    long free = budget.available(Use.REQUEST);
    freeBytes = free;
    boolean anyHasRoom = false;
    for (int i = 0; i < flows.size(); i++) {
      anyHasRoom |= !isFullFor(flows.get(i), 0, goesFirst);
    }
    boolean oversized = isOversized(bytes, free);
    if (!anyHasRoom || (oversized && hasOversizedCall)) {
      return null;
    }
    long counted = oversized ? countedOfOversized() : bytes;
    Reservation reservation = budget.tryReserve(Use.REQUEST, counted);
    if (reservation == null) {
      return null;
    }
    hasOversizedCall |= oversized;
    var held = new Held(flows, counted / flows.size(), oversized, reservation);
    count(held, 1);
    return held;
  }

  /**
   * Each try costs the server the parsing of a whole call, so callers who came back every few
   * milliseconds would take the processors from the very queue that they wait for.
   */
  static Refusal refusalFor(Flow flow) {
    long pause = Math.min(NANOSECONDS.toMillis(flow.queueNanos()) / 4, LONGEST_PAUSE_MILLIS);
    return pause <= Admission.NO_ROOM.getRetryAfterMillis()
        ? Admission.NO_ROOM
        : Admission.NO_ROOM.toBuilder().setRetryAfterMillis((int) pause).build();
  }

  void giveBack(Held held) {
    synchronized (this) {
      hasOversizedCall &= !held.isOversized;
      count(held, -1);
    }
    held.reservation.close();
  }

  /**
   * Whether the flow held its share already, before a call took so much for it. For a call that
   * goes first, the share is two thirds of the room and not half.
   */
  boolean isFullFor(Flow flow, long takenBytes, boolean goesFirst) {
    long before = flow.heldBytes - takenBytes;
    return before > 0 && before >= (goesFirst ? 2 : 1) * freeBytes;
  }

  /** How much more the flow may hold, about. Takes no lock. */
  long roomFor(Flow flow) {
    return freeBytes - flow.heldBytes;
  }

  /** Whether other calls may be refused while one that was admitted with so much is held. */
  boolean mayKeepOthersOut(Flow flow, long bytes) {
    return bytes > countedOfOversized() || flow.heldBytes >= budget.available(Use.REQUEST);
  }

  /** Whether a call of this size might be admitted, and so is worth parsing. */
  boolean hasRoomFor(long bytes) {
    if (bytes <= countedOfOversized()) {
      return true;
    }
    synchronized (this) {
      return !(hasOversizedCall && isOversized(bytes, budget.available(Use.REQUEST)));
    }
  }

  /**
   * A large call must get in without waiting for the server to be idle. So if the budget has no
   * room for it, it takes most of its memory from the heap's slack, which has room for one.
   */
  private boolean isOversized(long bytes, long free) {
    return bytes > countedOfOversized() && bytes > Math.min(budget.capacity() / 4, free);
  }

  /** Within the part of the budget that reads can never take from requests. */
  private long countedOfOversized() {
    return budget.capacity() / 16;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // under the lock
  private static void count(Held held, int sign) {
    for (int i = 0; i < held.flows.size(); i++) {
      held.flows.get(i).heldBytes += sign * held.bytesEach;
    }
  }
}
