package io.refloat.server.rpc;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Whose calls have items that wait. That tells a caller who holds up others, by not reading its
 * replies, from one on a slow link who holds up only itself. Thread-safe.
 */
final class WaitingCallers {
  private final BooleanSupplier areReadsWaitingForMemory;
  private final Set<Call> waiting = ConcurrentHashMap.newKeySet();

  WaitingCallers(BooleanSupplier areReadsWaitingForMemory) {
    this.areReadsWaitingForMemory = areReadsWaitingForMemory;
  }

  /**
   * @param connection equal for the calls of one caller
   * @param isRoomWanted whether other requests may be refused for the memory that this one holds
   * @param keepsPace whether the caller is taking its replies steadily
   */
  Call callOf(Object connection, BooleanSupplier isRoomWanted, BooleanSupplier keepsPace) {
    return new Call(connection, isRoomWanted, keepsPace);
  }

  /** For a call whose request holds no memory. */
  Call callOf(Object connection) {
    return callOf(connection, () -> false, () -> false);
  }

  /** One call's standing among the others. */
  final class Call {
    private final Object connection;
    private final BooleanSupplier isRoomWanted;
    private final BooleanSupplier keepsPace;
    private volatile boolean hasWaited;
    private volatile boolean followsUnreadReply;

    private Call(Object connection, BooleanSupplier isRoomWanted, BooleanSupplier keepsPace) {
      this.keepsPace = keepsPace;
      this.isRoomWanted = isRoomWanted;
      this.connection = connection;
    }

    void beginsToWait() {
      hasWaited = true;
      waiting.add(this);
    }

    void waitsNoMore() {
      if (hasWaited) {
        waiting.remove(this);
      }
    }

    boolean keepsPace() {
      return keepsPace.getAsBoolean();
    }

    boolean isRoomWanted() {
      return isRoomWanted.getAsBoolean();
    }

    /** Whether reads are waiting for the memory that answers hold. */
    boolean isMemoryWanted() {
      return areReadsWaitingForMemory.getAsBoolean();
    }

    /** Whether some of those may be another caller's. */
    boolean isMemoryWantedByOthers() {
      return isMemoryWanted() && waiting.stream().anyMatch(it -> !it.connection.equals(connection));
    }

    /**
     * Its reply was given up, which counts against the calls that its caller has waiting now. Later
     * ones start afresh, so a caller that was only paused gets through with its retries.
     */
    void wasLeftUnread() {
      if (!followsUnreadReply) {
        waiting.stream()
            .filter(it -> it.connection.equals(connection))
            .forEach(it -> it.followsUnreadReply = true);
      }
    }

    boolean followsUnreadReply() {
      return followsUnreadReply;
    }
  }
}
