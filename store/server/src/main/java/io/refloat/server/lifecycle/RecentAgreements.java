package io.refloat.server.lifecycle;

import io.refloat.environment.clock.Bounds;
import io.refloat.environment.clock.ClockLimits;
import io.refloat.environment.clock.ClockReading;
import java.util.ArrayList;
import java.util.List;

/**
 * The clocks that agreed with this server's a few milliseconds ago. One that has since kept pace
 * with it still agrees. A busy server hears each of its file nodes ten thousand times a second, and
 * need not put every reading before the whole rule. Safe to use from any thread: an update that is
 * lost costs only a comparison.
 */
final class RecentAgreements {
  /** The tolerance of agreement grows by this part of itself. */
  private static final int SLACK_DIVISOR = 32;

  /** Well within how far expiry may run past the last time that the whole rule confirmed. */
  private static final int LIFE_DIVISOR = 4;

  private final long slackMicros;
  private final long goodForMicros;
  private volatile List<ClockReading> readings = List.of();

  RecentAgreements(ClockLimits limits) {
    slackMicros = limits.agreement() / SLACK_DIVISOR;
    goodForMicros = limits.agreement() / LIFE_DIVISOR;
  }

  void add(ClockReading agreed) {
    var kept = new ArrayList<ClockReading>();
    kept.add(agreed);
    for (ClockReading earlier : readings) {
      if (isSoonAfter(earlier, agreed)) {
        kept.add(earlier);
      }
    }
    readings = kept;
  }

  /** {@code evenSince} is this server's last gap or correction, which voids what came before. */
  boolean cover(ClockReading reading, long evenSince) {
    for (ClockReading agreed : readings) {
      long ran = reading.clocks().monotonic() - agreed.clocks().monotonic();
      if (agreed.clocks().process() == reading.clocks().process()) {
        Bounds gained = reading.asked().minus(agreed.asked()).plus(-ran);
        return Math.max(gained.most(), -gained.least()) <= slackMicros
            && isSoonAfter(agreed, reading)
            && evenSince < agreed.asked().least();
      }
    }
    return false;
  }

  private boolean isSoonAfter(ClockReading agreed, ClockReading reading) {
    return reading.asked().most() - agreed.asked().least() <= goodForMicros;
  }
}
