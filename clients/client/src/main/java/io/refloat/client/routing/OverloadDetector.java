package io.refloat.client.routing;

import java.time.Duration;

/**
 * Tells when a lane's server is overloaded, and how long a new request would then wait.
 *
 * <p>A backlog alone is no sign of that: an outage leaves one, and a burst does, and both are
 * worked off. Nor is silence, which ends with a new owner. Overload is a server that answers all
 * along, and for a whole window answers less than it is offered, though it never runs out of work.
 */
final class OverloadDetector {
  /** Fewer requests than this say nothing of a server: one lost message may be holding them all. */
  private static final int FEWEST = 32;

  /** A request's timeout is this many windows. That is longer than any recovery may take. */
  static final int WINDOWS_PER_TIMEOUT = 4;

  private boolean measuring;
  private long windowStartNanos;
  private long offered;
  private long answered;
  private long replies;
  private long repliesShortOfProcessors;
  private boolean hasNewAnswers;
  private long lastAnswerNanos;

  /** Zero unless the last window showed overload. */
  private double nanosPerAnswer;

  private long overloadedWindowsInARow;
  private boolean inheritedBacklog;
  private long inheritedNanos;

  /** Whether the server was short of processors for much of that window. */
  private boolean byProcessors;

  /**
   * Notes a new request, and returns how long it would wait behind {@code backlog} others if the
   * server is overloaded, or else zero.
   */
  Duration offer(int backlog, long nowNanos, long windowNanos) {
    lastAnswerNanos = hasNewAnswers || !measuring ? nowNanos : lastAnswerNanos;
    hasNewAnswers = false;
    // Once overload has been seen, a stall is one more sign of it.
    boolean stalled = nanosPerAnswer == 0 && nowNanos - lastAnswerNanos > windowNanos / 4;
    long elapsed = nowNanos - windowStartNanos;
    if (!measuring || stalled || backlog < FEWEST || elapsed >= windowNanos) {
      // A window that has run over had no offers at its end, so the overload is not lasting.
      boolean whole = measuring && !stalled && backlog >= FEWEST && elapsed < 2 * windowNanos;
      boolean overloaded = whole && answered >= FEWEST && offered > answered;
      overloadedWindowsInARow = overloaded ? overloadedWindowsInARow + 1 : 0;
      nanosPerAnswer = overloaded ? (double) elapsed / answered : 0;
      byProcessors = repliesShortOfProcessors > replies / 4;
      replies = 0;
      repliesShortOfProcessors = 0;
      measuring = true;
      windowStartNanos = nowNanos;
      offered = 0;
      answered = 0;
    }
    offered++;
    return nanosPerAnswer == 0
        ? Duration.ZERO
        : Duration.ofNanos((long) (nanosPerAnswer * backlog));
  }

  /**
   * The wait behind {@code backlog}, if it is for processors that other lanes need too; or zero.
   */
  long waitForProcessorsNanos(int backlog, long nowNanos, long windowNanos) {
    return byProcessors && isCurrent(nowNanos, windowNanos) ? (long) (nanosPerAnswer * backlog) : 0;
  }

  /** Whether the overload has gone on for a whole timeout. */
  boolean isLasting(long nowNanos, long windowNanos) {
    return isCurrent(nowNanos, windowNanos) && overloadedWindowsInARow >= WINDOWS_PER_TIMEOUT;
  }

  /** Notes a request that comes from a shard's earlier owner, or from waiting for this one. */
  void inherited(long waitedNanos, long nowNanos, long windowNanos) {
    if (waitedNanos > windowNanos / 4 && nanosPerAnswer == 0) {
      inheritedBacklog = true;
      inheritedNanos = nowNanos;
    }
  }

  /** Whether the backlog of an outage came here less than a timeout ago. */
  boolean isRecovering(long nowNanos, long windowNanos) {
    return inheritedBacklog && nowNanos - inheritedNanos < WINDOWS_PER_TIMEOUT * windowNanos;
  }

  private boolean isCurrent(long nowNanos, long windowNanos) {
    return measuring && nowNanos - windowStartNanos < 2 * windowNanos;
  }

  void replied(boolean shortOfProcessors) {
    replies++;
    repliesShortOfProcessors += shortOfProcessors ? 1 : 0;
  }

  void answered() {
    answered++;
    hasNewAnswers = true;
  }

  /** A call has failed, so what was measured says nothing of how much the server can do. */
  void reset() {
    measuring = false;
  }
}
