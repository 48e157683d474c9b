package io.refloat.drill.rackloss;

import io.refloat.drill.load.Load;
import java.time.Duration;
import java.util.OptionalLong;

/** The live load before the fault. All but its end may run while the log is still being built. */
final class WarmUp {
  /** For the probe's rehearsal, and then the calm seconds with which the aftermath is compared. */
  private static final Duration LEAST_AFTER_THE_FILL = Duration.ofSeconds(10);

  private static final Duration AGAIN = Duration.ofSeconds(15);

  private final Load load;
  private final Duration length;
  private final Duration mostDuringTheFill;
  private OptionalLong beganNanos = OptionalLong.empty();

  WarmUp(Load load, Duration length) {
    this(load, length, length.minus(LEAST_AFTER_THE_FILL));
  }

  private WarmUp(Load load, Duration length, Duration spare) {
    this.load = load;
    this.length = length;
    mostDuringTheFill = spare.isPositive() ? spare : Duration.ZERO;
  }

  /** For warm processes, whose traffic has rested since an earlier loss. None of it overlaps. */
  static WarmUp again(Load load, Duration length) {
    return new WarmUp(load, length.compareTo(AGAIN) < 0 ? length : AGAIN, Duration.ZERO);
  }

  /** Begins, unless the fill will go on for so long that the warm-up would be longer than asked. */
  void beginIfFillEndsIn(Duration time) {
    if (time.compareTo(mostDuringTheFill) < 0) {
      begin();
    }
  }

  /** Begins if it has not, and gives how much of it is left. */
  Duration afterTheFill() {
    Duration done = Duration.ofNanos(load.now() - begin());
    return length.minus(done.compareTo(mostDuringTheFill) < 0 ? done : mostDuringTheFill);
  }

  private long begin() {
    if (beganNanos.isEmpty()) {
      load.startTraffic();
      beganNanos = OptionalLong.of(load.now());
    }
    return beganNanos.getAsLong();
  }
}
