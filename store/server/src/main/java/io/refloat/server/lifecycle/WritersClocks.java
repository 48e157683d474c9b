package io.refloat.server.lifecycle;

import io.refloat.environment.clock.AnchoredClock;
import io.refloat.environment.clock.ClockGain;
import io.refloat.environment.clock.ClockGain.Source.Kind;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.WriteRequest;

/**
 * Shows {@link ClockGain} the clocks in a write, for writers that cannot be asked for theirs: older
 * clients, and short-lived ones.
 *
 * @param machine this one, as clients on it name it, or 0 if that is unknown
 */
record WritersClocks(AnchoredClock clock, long machine) {
  /** A higher stamp has jumped over a horizon that no clock could explain. */
  private static final long HIGHEST_STAMP = 1L << 50;

  void compare(WriteRequest request) {
    if (request.getChangesCount() == 0) {
      return;
    }
    Change last = request.getChanges(request.getChangesCount() - 1);
    long wall = request.getWallMicros();
    boolean isElsewhere = request.getMachine() != machine || machine == 0;
    boolean followsAClock = last.getStamp() > 0 && last.getStamp() < HIGHEST_STAMP;
    if (isElsewhere && followsAClock && compareStamp(request, last)) {
      // A new client may not live to show a rate, but its machine's next one will.
      compare(
          Kind.WALL_OF_MACHINE, request.getMachine(), wall != 0 ? wall : 1_000 * last.getStamp());
    }
  }

  /**
   * In every release a stamp follows its client's monotonic clock. The timeout has lost what the
   * change has waited since, which is of use unless each change began with a timeout of its own.
   */
  private boolean compareStamp(WriteRequest request, Change change) {
    Kind kind = request.hasSentAt() ? Kind.CLIENT_AT_ADMISSION : Kind.CLIENT_AT_SENDING;
    long millis = change.getStamp() - (request.hasSentAt() ? 0 : change.getTimeoutMillis());
    return compare(kind, request.getClientId(), 1_000 * millis);
  }

  private boolean compare(Kind kind, long id, long micros) {
    return clock.gain().compareInPassing(new ClockGain.Source(kind, id), micros, clock.isAlone());
  }
}
