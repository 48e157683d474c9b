package io.refloat.server.tenants;

import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.tenants.CallerLimit;
import org.jspecify.annotations.Nullable;

/** One caller's limits on this server. A bucket is null if there is no such limit. */
public record LimitedCaller(
    CallerLimit limit, @Nullable RateBucket written, @Nullable RateBucket examined) {

  public @Nullable RateBucket bucketFor(boolean isWrite) {
    return isWrite ? written : examined;
  }

  /** Null unless it is paused. */
  public @Nullable Refusal pauseOf(boolean isWrite) {
    if (!(isWrite ? limit.getWritesPaused() : limit.getReadsPaused())) {
      return null;
    }
    return Refusal.newBuilder()
        .setReason(Refusal.Reason.INVALID)
        .setLimit(Refusal.Limit.PAUSE)
        .setMessage(
            "an operator has paused the "
                + (isWrite ? "writes of " : "reads of ")
                + name()
                + ": see 'refloat limit list'")
        .build();
  }

  /** Clients that know nothing of limits hold back for it too. */
  public Refusal overItsRate(boolean isWrite, int millisToWait) {
    String rate =
        isWrite
            ? limit.getWriteBytesPerSecond() + " bytes written"
            : limit.getExaminedCellsPerSecond() + " cells examined";
    return Refusal.newBuilder()
        .setReason(Refusal.Reason.OVERLOADED)
        .setLimit(Refusal.Limit.RATE)
        .setHoldBack(true)
        .setRetryAfterMillis(millisToWait)
        .setMessage(name() + " is at its limit of " + rate + " a second")
        .build();
  }

  private String name() {
    return limit.getCaller().isEmpty()
        ? "the caller with no name"
        : "caller '" + limit.getCaller() + "'";
  }
}
