package io.refloat.client.routing;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.CarriedTime;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ProcessClocks;
import io.refloat.protocol.Address;
import io.refloat.protocol.data.ClockReading;
import io.refloat.protocol.data.WriteRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last reading of each server's clock, by which a write says when it was sent. A reading is
 * taken for as new as its arrival, so the time on the way is never counted too short. It also
 * carries the cluster's time on, for a server whose clocks have stood still.
 */
final class ServerClockReadings {
  /** Over longer, two clocks drift apart by more than a reply takes. */
  private static final long GOOD_FOR_NANOS = Timeouts.DEFAULT.giveUp().toNanos();

  private final Map<Address, Heard> readings = new ConcurrentHashMap<>();
  private final CarriedTime clusterTime = new CarriedTime(ClockLimits.of(Timeouts.DEFAULT));
  private final Environment environment;

  private record Heard(ClockReading reading, long nanos) {}

  ServerClockReadings(Environment environment) {
    this.environment = environment;
  }

  void heardClusterTime(long micros) {
    if (micros != 0) {
      long now = ProcessClocks.monotonicMicros(environment);
      clusterTime.saw(new CarriedTime.Sighting(micros, now));
    }
  }

  void showTimeIn(WriteRequest.Builder request) {
    clusterTime
        .best()
        .ifPresent(
            it ->
                request
                    .setTimeSeenMicros(it.micros())
                    .setSinceSeenMicros(
                        ProcessClocks.monotonicMicros(environment) - it.monotonic()));
  }

  void heard(Address server, ClockReading reading, long nowNanos) {
    if (readings.put(server, new Heard(reading, nowNanos)) == null) {
      readings.values().removeIf(it -> nowNanos - it.nanos > GOOD_FOR_NANOS);
    }
  }

  /** Empty if the server has not been heard lately. */
  ClockReading at(Address server, long nowNanos) {
    Heard last = readings.get(server);
    if (last == null || nowNanos - last.nanos > GOOD_FOR_NANOS) {
      return ClockReading.getDefaultInstance();
    }
    return last.reading.toBuilder()
        .setNanos(last.reading.getNanos() + nowNanos - last.nanos)
        .build();
  }
}
