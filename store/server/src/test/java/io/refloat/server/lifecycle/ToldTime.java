package io.refloat.server.lifecycle;

import static java.util.Objects.requireNonNull;

import io.refloat.environment.TimeSteps;
import io.refloat.environment.clock.Anchor;
import io.refloat.environment.clock.Bounds;
import io.refloat.protocol.TimeWire;
import io.refloat.protocol.clock.Clocks;
import io.refloat.protocol.control.ClusterTime;

/** What a coordinator answers once it has read a server's clock at some running time. */
public final class ToldTime {
  private ToldTime() {}

  /** As when another machine has agreed with the server's clock. */
  public static void confirm(ServerClock server) {
    server.confirm(server.steps().coldStarts(), requireNonNull(server.anchored().now().offset()));
  }

  public static ClusterTime of(ServerClock server, long runningMicros, TimeSteps steps) {
    Clocks clocks = server.report().getClocks();
    long now = clocks.getMonotonicMicros();
    var anchor =
        new Anchor(
            clocks.getProcess(),
            "server",
            "machine",
            false,
            Bounds.exactly(runningMicros - now),
            now);
    return ClusterTime.newBuilder()
        .setSteps(TimeWire.encode(steps))
        .addAnchors(TimeWire.encode(anchor))
        .build();
  }
}
