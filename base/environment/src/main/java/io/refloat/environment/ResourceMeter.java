package io.refloat.environment;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Reads {@link ResourceUse} from {@code /proc}, in about a millisecond. Thread-safe. */
final class ResourceMeter {
  private static final long MICROS_PER_TICK = 10_000;

  // Guarded by this. A thread takes its account with it when it ends, so gains are added up here.
  private final byte[] buffer = new byte[256];
  private Map<String, long[]> byThread = Map.of();
  private long runningNanos;
  private long queuedNanos;

  synchronized ResourceUse read() {
    String[] threads = new File("/proc/self/task").list();
    long[] ticks = numbersIn("/proc/stat", 1, 8);
    if (threads == null || ticks.length == 0) {
      return ResourceUse.UNKNOWN;
    }
    var now = new HashMap<String, long[]>();
    for (String thread : threads) {
      long[] nanos = numbersIn("/proc/self/task/" + thread + "/schedstat", 0, 2);
      if (nanos.length > 0) {
        long[] known = byThread.getOrDefault(thread, new long[2]);
        runningNanos += Math.max(nanos[0] - known[0], 0);
        queuedNanos += Math.max(nanos[1] - known[1], 0);
        now.put(thread, nanos);
      }
    }
    byThread = now;
    // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
    return new ResourceUse(
        runningNanos / 1_000,
        queuedNanos / 1_000,
        (ticks[0] + ticks[1]) * MICROS_PER_TICK,
        (ticks[2] + ticks[5] + ticks[6]) * MICROS_PER_TICK,
        ticks[4] * MICROS_PER_TICK,
        ticks[7] * MICROS_PER_TICK,
        ticks[3] * MICROS_PER_TICK);
  }

  /** So many words of a file's beginning, or none if it does not have them. */
  private long[] numbersIn(String file, int skipped, int count) {
    try (var in = new FileInputStream(file)) {
      long[] numbers =
          Arrays.stream(new String(buffer, 0, in.read(buffer), US_ASCII).split(" ", -1))
              .filter(word -> !word.isEmpty())
              .skip(skipped)
              .limit(count)
              .mapToLong(Long::parseLong)
              .toArray();
      return numbers.length == count ? numbers : new long[0];
    } catch (IOException | RuntimeException unknown) {
      return new long[0];
    }
  }
}
