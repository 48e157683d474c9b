package io.refloat.client.routing;

import io.refloat.client.routing.RequestState.Troubles;
import java.time.Duration;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a new request that would spend most of its time behind a backlog. Were it queued, the
 * backlog would grow until every request ran out of time just as its turn came. This is the only
 * reader of {@link OverloadDetector} and {@link PeakThroughput}, and nothing else depends on its
 * verdict. For any thread, with the lanes that the thread owns.
 */
final class OverloadGuess {
  private final long windowNanos;
  private final ShardMaps maps;

  OverloadGuess(Duration timeout, ShardMaps maps) {
    this.windowNanos = timeout.toNanos() / OverloadDetector.WINDOWS_PER_TIMEOUT;
    this.maps = maps;
  }

  /** Notes an attempt that is about to join {@code own}. Returns null if it may. */
  @Nullable RequestEvent refusalOf(
      Attempt attempt, SendQueue own, Collection<SendQueue> lanes, long nowNanos) {
    Request request = attempt.request;
    ShardRoute triedOn = request.triedOn;
    request.triedOn = attempt.route;
    if (triedOn != null || !attempt.troubles.equals(Troubles.NONE)) {
      if (!attempt.route.equals(triedOn)) {
        own.estimate.inherited(nowNanos - request.admittedNanos, nowNanos, windowNanos);
      }
      return null;
    }
    PeakThroughput load = loadOf(own, request);
    load.offered(nowNanos, windowNanos);
    long wait = waitNanos(own, lanes, nowNanos);
    return isTooLong(wait, own, lanes, load, nowNanos)
        ? Router.shed("its server is offered more than it can do, and has a backlog", wait)
        : null;
  }

  void answered(Attempt attempt) {
    attempt.lane().estimate.answered();
    loadOf(attempt.lane(), attempt.request).answered();
  }

  void timedOut(Request request) {
    maps.loadOf(request).timedOut();
  }

  private PeakThroughput loadOf(SendQueue lane, Request request) {
    if (lane.load == null) {
      lane.load = maps.loadOf(request);
    }
    return lane.load;
  }

  /**
   * How long a new request would wait if the server is overloaded. When that is for want of
   * processors, a table's lanes all share the longest wait. Otherwise its few scans would all get
   * in, however many times the usual there were, at the cost of far more puts.
   */
  private long waitNanos(SendQueue own, Collection<SendQueue> lanes, long nowNanos) {
    long wait = own.estimate.offer(own.backlog(), nowNanos, windowNanos).toNanos();
    for (SendQueue lane : lanes) {
      long ofLane = lane.estimate.waitForProcessorsNanos(lane.backlog(), nowNanos, windowNanos);
      wait = ofLane > wait && lane.key.table().equals(own.key.table()) ? ofLane : wait;
    }
    return wait;
  }

  /**
   * Whether a request should be refused rather than wait so long. Usually it may wait for half of
   * its timeout. But a queue that stands adds nothing to what gets done, and must be worked off
   * afterwards. And a server that is just back from an outage is cold, and will soon be faster. So
   * will one that fails at a {@linkplain PeakThroughput load that has not grown}, unless that
   * lasts.
   */
  private boolean isTooLong(
      long wait, SendQueue own, Collection<SendQueue> lanes, PeakThroughput load, long nowNanos) {
    long timeoutNanos = OverloadDetector.WINDOWS_PER_TIMEOUT * windowNanos;
    if (wait <= timeoutNanos / 8) {
      return false;
    }
    boolean recovering = false;
    for (SendQueue lane : lanes) {
      if (lane.estimate.isLasting(nowNanos, windowNanos)
          && lane.key.table().equals(own.key.table())) {
        return true;
      }
      recovering |= lane.estimate.isRecovering(nowNanos, windowNanos);
    }
    return load.hasGrown() && wait > (recovering ? timeoutNanos : timeoutNanos / 2);
  }
}
