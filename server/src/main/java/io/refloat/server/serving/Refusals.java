package io.refloat.server.serving;

import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.Refusal.Reason;

/** The ways in which a server says no. */
final class Refusals {
  static final Refusal NOT_HERE = of(Reason.NOT_SERVING, "the shard is not served here", 50);
  static final Refusal OPENING = of(Reason.NOT_SERVING, "the shard is being opened", 10);
  static final Refusal OUTSIDE = of(Reason.NOT_SERVING, "the row is outside the shard", 50);
  static final Refusal BUSY = of(Reason.OVERLOADED, "too many requests are in flight", 20);
  static final Refusal OUT_OF_TIME = notReached("batches are taking too long", 20);
  static final Refusal WAITED_TOO_LONG = notReached("reads are queueing up", 20);
  static final Refusal REPLY_FULL = notReached("the reply is full", 0);
  static final Refusal UNCERTAIN =
      of(Reason.UNCERTAIN, "the server lost its log with the change in flight", 50);

  private Refusals() {}

  static Refusal overloaded(String why) {
    return of(Reason.OVERLOADED, why, 100);
  }

  static Refusal invalid(String why) {
    return of(Reason.INVALID, why, 0);
  }

  static Refusal failed(String why) {
    return of(Reason.FAILED, why, 100);
  }

  static Refusal forgotten(long horizon) {
    return of(Reason.FORGOTTEN, "the change is too old to tell whether it was applied", 0)
        .toBuilder()
        .setHorizon(horizon)
        .build();
  }

  private static Refusal notReached(String why, int retryAfterMillis) {
    return of(Reason.OVERLOADED, why, retryAfterMillis).toBuilder().setNotReached(true).build();
  }

  private static Refusal of(Reason reason, String message, int retryAfterMillis) {
    return Refusal.newBuilder()
        .setReason(reason)
        .setMessage(message)
        .setRetryAfterMillis(retryAfterMillis)
        .build();
  }
}
