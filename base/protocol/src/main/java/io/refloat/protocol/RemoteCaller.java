package io.refloat.protocol;

import java.util.OptionalLong;

/**
 * One for whom a client writes, and who may have left unnoticed to try again elsewhere. No method
 * blocks. The times are on the client's monotonic clock.
 */
@FunctionalInterface
public interface RemoteCaller {
  /** For a caller whose leaving is known at once. */
  RemoteCaller PRESENT = () -> true;

  /** No copy that is sent while this says no is applied. */
  boolean isWaiting();

  /** A moment at which it was still waiting. No copy is applied after a retry that came later. */
  default OptionalLong waitedAtNanos() {
    return OptionalLong.empty();
  }

  /** Moves {@link #waitedAtNanos} up to now, and then runs {@code onAnswer}, if it still waits. */
  default void askAgain(Runnable onAnswer) {}

  /** If its call is a retry, a moment by which it had given up the earlier attempts. */
  default OptionalLong retriedAtNanos() {
    return OptionalLong.empty();
  }
}
