package io.refloat.server.wal;

import io.refloat.environment.Environment;
import java.time.Duration;

/**
 * When the log next appends the small writes that have gathered. No client can batch another's
 * writes, so twenty clients would otherwise cost twenty times the appends of one with their load.
 * Answers tell clients of the next beat, and they send in time for it.
 *
 * <p>Without a {@link WriterLoadEstimate} there is no beat, and an append is always due.
 */
public final class GroupCommitTimer {
  private final Environment environment;
  private final Duration longestGap;
  private final WriterLoadEstimate crowd;
  private volatile long nextNanos;

  public GroupCommitTimer(Duration longestGap, Environment environment) {
    this.environment = environment;
    this.longestGap = longestGap;
    this.nextNanos = environment.nanos();
    this.crowd = new WriterLoadEstimate(nextNanos);
  }

  /** Notes a call from a client that has so many unanswered requests, to all servers. */
  public void heard(long clientId, long outstanding) {
    crowd.heard(clientId, outstanding, environment.nanos());
  }

  public boolean isKept() {
    return gapNanos() > 0;
  }

  /** Zero once an append is due. */
  public Duration untilNext() {
    return Duration.ofNanos(Math.max(nextNanos - environment.nanos(), 0));
  }

  /** An append that could not wait leaves the beat where clients have been told that it is. */
  void appended(long nowNanos) {
    if (nowNanos - nextNanos >= 0) {
      nextNanos = nowNanos + gapNanos();
    }
  }

  private long gapNanos() {
    return crowd.pace().gapNanos(longestGap);
  }
}
