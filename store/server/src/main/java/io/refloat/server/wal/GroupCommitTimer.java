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
  /** Clients that follow the beat have sent their writes by so long before it. */
  private static final long LONGEST_LEAD_NANOS = Duration.ofMillis(3).toNanos();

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

  /** Runs what writes need before an append, as late as still lets them share the next one. */
  void runInTimeForNext(Runnable work) {
    long wait = nextNanos - environment.nanos() - Math.min(gapNanos() / 3, LONGEST_LEAD_NANOS);
    if (wait > 0) {
      environment.after(Duration.ofNanos(wait), work);
    } else {
      work.run();
    }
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
