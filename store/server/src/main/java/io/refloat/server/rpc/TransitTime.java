package io.refloat.server.rpc;

import io.refloat.environment.Environment;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.ClockReading;
import io.refloat.protocol.data.WriteRequest;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Counts against a write's timeouts the time that it spent in the network, or unread while this
 * process was paused. A gateway asks for that, since its caller writes again after the deadline.
 */
record TransitTime(long incarnation, Environment environment) {
  ClockReading now() {
    return ClockReading.newBuilder()
        .setIncarnation(incarnation)
        .setNanos(environment.nanos())
        .build();
  }

  /**
   * The request with the timeouts that are left. Null if none is, if that cannot be told, or if it
   * took so long that its sender must say again that it is wanted.
   */
  @Nullable WriteRequest takenOff(WriteRequest request) {
    if (!request.hasSentAt()) {
      return request;
    }
    if (request.getSentAt().getIncarnation() != incarnation) {
      return null;
    }
    long nanos = Math.max(environment.nanos() - request.getSentAt().getNanos(), 0);
    long most = Integer.toUnsignedLong(request.getMostTransitMillis());
    if (most != 0 && TimeUnit.NANOSECONDS.toMillis(nanos) > most) {
      return null;
    }
    WriteRequest.Builder shortened = request.toBuilder();
    boolean anyLeft = false;
    for (Change.Builder change : shortened.getChangesBuilderList()) {
      long left =
          Integer.toUnsignedLong(change.getTimeoutMillis())
              - TimeUnit.NANOSECONDS.toMillis(nanos)
              - 1;
      change.setTimeoutMillis(Math.clamp(left, 1, Integer.MAX_VALUE));
      anyLeft |= left > 1;
    }
    return anyLeft ? shortened.build() : null;
  }
}
