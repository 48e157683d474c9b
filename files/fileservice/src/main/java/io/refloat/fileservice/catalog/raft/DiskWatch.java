package io.refloat.fileservice.catalog.raft;

import java.time.Duration;

/**
 * Judges a leader's own disk. Ratis commits nothing that the leader has not synced, so one whose
 * disk holds the catalog back must fall silent and let itself be deposed. For one thread.
 */
final class DiskWatch {
  private static final long STUCK_NANOS = Duration.ofSeconds(3).toNanos();

  /** Shorter, because a follower has then shown that another leader would do better. */
  private static final long OUTPACED_NANOS = Duration.ofMillis(500).toNanos();

  private long lastFlushed = Long.MIN_VALUE;
  private long lastProgressNanos;
  private long lastLevelNanos;

  /** The last entries that the leader has taken, that it has synced, and that a follower has. */
  record Indexes(long appended, long flushed, long onFollower) {}

  boolean holdsBack(Indexes log, long nowNanos) {
    boolean advanced = log.flushed != lastFlushed;
    lastFlushed = log.flushed;
    if (advanced || log.flushed >= log.appended) {
      lastProgressNanos = nowNanos;
    }
    if (advanced || log.flushed >= log.onFollower) {
      lastLevelNanos = nowNanos;
    }
    return nowNanos - lastProgressNanos > STUCK_NANOS || nowNanos - lastLevelNanos > OUTPACED_NANOS;
  }
}
