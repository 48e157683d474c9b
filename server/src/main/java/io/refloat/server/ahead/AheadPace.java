package io.refloat.server.ahead;

import java.time.Duration;

/**
 * How often a server splits its log ahead. A round costs a file and a record, however little it
 * holds, while the tail that it leaves costs time after a death. So a round is due when the tail's
 * size times its age reaches {@code bytes} times {@code interval}: a server with a quarter of the
 * writes has half as many rounds, and half the tail.
 *
 * @param bytes of log that are worth a round after one interval; 0 for no splitting ahead
 * @param interval the least time between two rounds
 */
public record AheadPace(long bytes, Duration interval) {
  public static final AheadPace DEFAULT = new AheadPace(8 << 20, Duration.ofSeconds(1));
  public static final AheadPace OFF = new AheadPace(0, DEFAULT.interval);

  /** Even an idle server looks this often, so that it lets go of runs that it has flushed. */
  private static final int MOST_INTERVALS = 60;

  public AheadPace {
    if (bytes < 0) {
      throw new IllegalArgumentException("the size at which to split ahead cannot be negative");
    }
    if (!interval.isPositive() || interval.compareTo(Duration.ofHours(1)) > 0) {
      throw new IllegalArgumentException(
          "the time between rounds of splitting ahead is above zero and at most an hour");
    }
  }

  boolean isOff() {
    return bytes == 0;
  }

  boolean isDue(long tailBytes, long intervalsWaited) {
    return intervalsWaited >= MOST_INTERVALS || tailBytes * intervalsWaited >= bytes;
  }
}
