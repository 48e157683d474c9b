package io.refloat.client.routing;

import java.time.Duration;

/**
 * Tells when a lane's server is overloaded, and how long a new request would then wait.
 *
 * <p>A backlog alone is no sign of that: an outage leaves one, and a burst does, and both are
 * worked off. Nor is silence, which ends with a new owner. Overload is a server that answers all
 * along, and for a whole window answers less than it is offered, though it never runs out of work.
 */
final class WaitEstimate {
  private boolean measuring;
  private long windowStartNanos;
  private long offered;
  private long answered;

  /** Zero unless the last window showed overload. */
  private double nanosPerAnswer;

  /**
   * Notes a new request, and returns how long it would wait behind {@code backlog} others if the
   * server is overloaded, or else zero.
   */
  Duration offer(int backlog, long nowNanos, long windowNanos) {
    long elapsed = nowNanos - windowStartNanos;
    if (!measuring || backlog == 0 || elapsed >= windowNanos) {
      boolean overloaded = measuring && backlog > 0 && answered > 0 && offered > answered;
      nanosPerAnswer = overloaded ? (double) elapsed / answered : 0;
      measuring = true;
      windowStartNanos = nowNanos;
      offered = 0;
      answered = 0;
    }
    offered++;
    return Duration.ofNanos((long) (nanosPerAnswer * backlog));
  }

  void answered() {
    answered++;
  }

  /** A call has failed, so what was measured says nothing of how much the server can do. */
  void reset() {
    measuring = false;
  }
}
