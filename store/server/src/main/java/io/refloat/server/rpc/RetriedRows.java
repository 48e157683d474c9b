package io.refloat.server.rpc;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.refloat.protocol.data.Change;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an attempt that a gateway's caller has given up from landing after its retry. Nothing says
 * which attempt a retry repeats, so each change to that row must show that its caller was still
 * waiting when the retry was made. See journal/bugs/paused-gateway-sent-a-stale-write.md.
 */
final class RetriedRows {
  /** Under 3 MB. */
  static final int MOST_ROWS = 32_768;

  /** By which two machines' clocks may have run apart since a gateway last read this one's. */
  private static final long DRIFT_NANOS = MILLISECONDS.toNanos(10);

  // Guarded by this. Rows go by their hashes.
  private final SequencedMap<Long, Long> retriedNanos = new LinkedHashMap<>();
  private final Multiset<Long> beginning = HashMultiset.create();

  /** No earlier than any retry that is no longer listed. */
  private @Nullable Long forgottenNanos;

  /**
   * What bounds a change's times, on this server's monotonic clock.
   *
   * @param sentNanos no later than when it was sent
   * @param arrivedNanos no earlier than that
   * @param openedNanos until when another server may have taken its shard's retries
   */
  record Times(long sentNanos, long arrivedNanos, long openedNanos) {}

  /** Whether it has come through a gateway. No other change is ever held back. */
  static boolean concerns(Change change) {
    return change.hasWaitedMicrosAgo();
  }

  /** Runs {@code begin}, or returns null if the change's sender must ask its caller again. */
  <T> @Nullable T unlessOvertaken(Change change, Times times, Supplier<T> begin) {
    if (!concerns(change)) {
      return begin.get();
    }
    long row =
        Hashing.murmur3_128().hashBytes(change.getRow().asReadOnlyByteBuffer()).asLong()
            + change.getShardId();
    if (!enter(row, change, times)) {
      return null;
    }
    try {
      return begin.get();
    } finally {
      synchronized (this) {
        beginning.remove(row);
      }
    }
  }

  private synchronized boolean enter(long row, Change change, Times times) {
    long waited = times.sentNanos - nanosOf(change.getWaitedMicrosAgo());
    Long retried = retriedNanos.get(row);
    if (waited - latest(latest(times.openedNanos, retried), forgottenNanos) < 0) {
      return false;
    }
    if (change.hasRetriedMicrosAgo()) {
      if (beginning.contains(row)) {
        return false; // that may be the first attempt, on a thread that is held up
      }
      long made = times.arrivedNanos - nanosOf(change.getRetriedMicrosAgo()) + DRIFT_NANOS;
      retriedNanos.putLast(row, latest(made, retried));
      if (retriedNanos.size() > MOST_ROWS) {
        forgottenNanos = latest(retriedNanos.pollFirstEntry().getValue(), forgottenNanos);
      }
    }
    beginning.add(row);
    return true;
  }

  private static long latest(long nanos, @Nullable Long other) {
    return other == null || nanos - other > 0 ? nanos : other;
  }

  private static long nanosOf(int micros) {
    return MICROSECONDS.toNanos(Integer.toUnsignedLong(micros));
  }
}
