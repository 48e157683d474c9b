package io.refloat.environment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Counts the time for which the kernel has slept, which its monotonic clock leaves out. On waking
 * the kernel adds that time to its wall clock and to its uptime. The first is cheap to watch, and
 * the second tells a sleep from a wall clock that was set. Safe to use from any thread.
 */
final class SleepMeter {
  /** The uptime is given in hundredths of a second. */
  private static final long SHORTEST_MILLIS = 20;

  private static final long UNKNOWN = Long.MIN_VALUE;
  private static final int MOST_READS = 5;

  /** How far the other two clocks were ahead of the monotonic one, and the sleep until then. */
  private record Leads(long wall, long uptime, long slept) {}

  private final LongSupplier monotonic;
  private final LongSupplier wall;
  private final LongSupplier uptime;
  private volatile Leads last;

  /** Each clock gives milliseconds. An uptime that cannot be read is 0. */
  SleepMeter(LongSupplier monotonic, LongSupplier wall, LongSupplier uptime) {
    this.monotonic = monotonic;
    this.wall = wall;
    this.uptime = uptime;
    last = read(0);
  }

  static SleepMeter ofThisKernel() {
    return new SleepMeter(
        () -> System.nanoTime() / 1_000_000, System::currentTimeMillis, SleepMeter::uptimeMillis);
  }

  long sleptMillis() {
    Leads known = last;
    long moved = wall.getAsLong() - monotonic.getAsLong() - known.wall();
    return Math.abs(moved) <= SHORTEST_MILLIS ? known.slept() : recount();
  }

  private synchronized long recount() {
    Leads now = read(last.slept());
    long slept =
        now.uptime() == UNKNOWN || last.uptime() == UNKNOWN
            ? 0
            : Math.min(now.wall() - last.wall(), now.uptime() - last.uptime());
    last = slept > SHORTEST_MILLIS ? new Leads(now.wall(), now.uptime(), now.slept() + slept) : now;
    return last.slept();
  }

  /** Reads again if this thread was held up between two clocks. */
  private Leads read(long slept) {
    for (int read = 0; read < MOST_READS; read++) {
      long wallBefore = wall.getAsLong();
      long now = monotonic.getAsLong();
      long up = uptime.getAsLong();
      if (Math.abs(wall.getAsLong() - wallBefore) <= SHORTEST_MILLIS / 2) {
        return new Leads(wallBefore - now, up == 0 ? UNKNOWN : up - now, slept);
      }
    }
    return new Leads(wall.getAsLong() - monotonic.getAsLong(), UNKNOWN, slept);
  }

  /** Linux's {@code CLOCK_BOOTTIME}, which Java 17 has no call for. */
  private static long uptimeMillis() {
    try {
      String text = Files.readString(Path.of("/proc/uptime"));
      return Math.round(Double.parseDouble(text.substring(0, text.indexOf(' '))) * 1_000);
    } catch (IOException | RuntimeException unknown) {
      return 0;
    }
  }
}
