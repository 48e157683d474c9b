package io.refloat.protocol;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which connection's bulky request goes next, where there is room for only a few at a time. A
 * caller that is refused backs off, while one that is answered sends its next at once, and would
 * take the room again and again. So newcomers make way for whoever has been refused for longest.
 *
 * <p>Being refused costs a caller nothing, and it may have any number of connections. So whoever
 * waits, way is made only at the beginning of each round, and the rest is open to all. Thread-safe.
 */
final class LargeRequestFairness {
  /** A shorter lead does not count, since the room stands empty until its owner tries again. */
  private static final long LEAD_NANOS = Duration.ofSeconds(2).toNanos();

  /** Our client tries again within a second. */
  private static final long AWAITED_NANOS = Duration.ofMillis(1_500).toNanos();

  private static final long MOST_YIELDED_NANOS = Limits.CALL_TIMEOUT.toNanos();

  /** Long enough for whoever is awaited to try again. */
  private static final long RESERVED_NANOS = AWAITED_NANOS;

  /** Leaves two seconds even to one who has backed off for as long as our client does. */
  private static final long ROUND_NANOS = RESERVED_NANOS + Duration.ofSeconds(3).toNanos();

  private record Wait(Object connection, long sinceNanos, long refusedNanos) {}

  /** The one that was refused longest ago comes first. */
  private final Map<Object, Wait> waits = new LinkedHashMap<>();

  private @Nullable Wait longest;
  private @Nullable Long roundBeganNanos;

  synchronized boolean mustMakeWay(Object connection, long nowNanos) {
    long since = waitingSince(connection, nowNanos);
    Wait awaited = awaited(nowNanos);
    return awaited != null
        && since - awaited.sinceNanos > LEAD_NANOS
        && nowNanos - since < MOST_YIELDED_NANOS
        && isReserved(nowNanos);
  }

  private boolean isReserved(long nowNanos) {
    if (roundBeganNanos == null || nowNanos - roundBeganNanos >= ROUND_NANOS) {
      roundBeganNanos = nowNanos;
    }
    return nowNanos - roundBeganNanos < RESERVED_NANOS;
  }

  synchronized void refused(Object connection, long nowNanos) {
    var wait = new Wait(connection, waitingSince(connection, nowNanos), nowNanos);
    waits.remove(connection);
    waits.put(connection, wait);
    Wait awaited = awaited(nowNanos);
    if (awaited == null || wait.sinceNanos - awaited.sinceNanos <= 0) {
      longest = wait;
    }
  }

  synchronized void admitted(Object connection) {
    waits.remove(connection);
    if (longest != null && longest.connection.equals(connection)) {
      longest = null;
    }
  }

  private @Nullable Wait awaited(long nowNanos) {
    return longest != null && nowNanos - longest.refusedNanos <= AWAITED_NANOS ? longest : null;
  }

  private long waitingSince(Object connection, long nowNanos) {
    Iterator<Wait> stalest = waits.values().iterator();
    while (stalest.hasNext() && nowNanos - stalest.next().refusedNanos > MOST_YIELDED_NANOS) {
      stalest.remove();
    }
    Wait own = waits.get(connection);
    return own == null ? nowNanos : own.sinceNanos;
  }
}
