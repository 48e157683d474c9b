package io.refloat.protocol;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.AnchoredClock;
import io.refloat.environment.clock.ClockGain;
import io.refloat.protocol.clock.CompareRequest;
import io.refloat.protocol.clock.NodeReading;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.security.AccessRole;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Compares a server's or coordinator's clock with those of clients, while it is alone. */
public record ClientClockService(AnchoredClock clock, Environment environment, Timeouts timeouts) {
  /** Holds the call by this clock, so that a fast one is compared the more often. */
  public CompletableFuture<NodeReading> compare(CompareRequest request) {
    if (!clock.isAlone()) {
      return CompletableFuture.completedFuture(NodeReading.getDefaultInstance());
    }
    NodeReading last = request.getLast();
    OptionalLong reading =
        last.getProcess() == clock.process()
            ? OptionalLong.of(last.getMicros())
            : OptionalLong.empty();
    boolean isElsewhere =
        request.getMachine() == 0 || request.getMachine() != environment.machine();
    var reply = new CompletableFuture<NodeReading>();
    // A reader counts only while it stays connected, and brings readings back.
    if (isElsewhere
        && reading.isEmpty()
        && request.getWallMicros() != 0
        && AccessControl.callerHas(AccessRole.READ_WRITE)) {
      var wall = new ClockGain.Source(ClockGain.Source.Kind.WALL_OF_MACHINE, request.getMachine());
      clock.gain().compareInPassing(wall, request.getWallMicros(), true);
    }
    if (isElsewhere) {
      long micros =
          clock.gain().compare(request.getClient(), request.getMonotonicMicros(), reading);
      environment.after(Duration.of(micros, ChronoUnit.MICROS), () -> reply.complete(read()));
    } else {
      environment.after(
          timeouts.clockSkew(), () -> reply.complete(NodeReading.getDefaultInstance()));
    }
    return reply;
  }

  private NodeReading read() {
    return NodeReading.newBuilder()
        .setProcess(clock.process())
        .setMicros(clock.gain().read())
        .build();
  }
}
