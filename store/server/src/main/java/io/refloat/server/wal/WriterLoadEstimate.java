package io.refloat.server.wal;

import io.refloat.protocol.LingerPolicy;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The clients that have written of late, and the {@link LingerPolicy} that they would keep if they
 * were one. The busiest is left out: it paces itself, so that a server with one client adds no
 * wait.
 */
final class WriterLoadEstimate {
  /** Each client that keeps a pace calls at least once in this. */
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

  /** More than it takes for the longest gap, with one request each. */
  private static final int MOST_CLIENTS = 4_096;

  private final Map<Long, Long> outstandingByClient = new HashMap<>();
  private long windowStartNanos;
  private volatile LingerPolicy pace = new LingerPolicy(0);

  WriterLoadEstimate(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  synchronized void heard(long clientId, long outstanding, long nowNanos) {
    long age = nowNanos - windowStartNanos;
    if (age >= WINDOW_NANOS) {
      pace = new LingerPolicy(age < 2 * WINDOW_NANOS ? allButTheBusiest() : 0);
      outstandingByClient.clear();
      windowStartNanos = nowNanos;
    }
    if (outstandingByClient.size() < MOST_CLIENTS) {
      outstandingByClient.put(clientId, outstanding);
    }
  }

  LingerPolicy pace() {
    return pace;
  }

  private long allButTheBusiest() {
    var counts = outstandingByClient.values().stream().mapToLong(it -> it).summaryStatistics();
    return counts.getCount() == 0 ? 0 : counts.getSum() - counts.getMax();
  }
}
