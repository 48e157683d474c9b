package io.refloat.client.routing;

import com.google.common.primitives.Longs;
import io.refloat.client.routing.RequestEvent.GivenUp;
import io.refloat.client.routing.RequestEvent.Plain;
import io.refloat.client.routing.RequestFailure.Reason;
import io.refloat.environment.Callbacks;
import io.refloat.environment.Environment;
import io.refloat.environment.Reminder;
import io.refloat.protocol.ActiveCoordinator;
import java.time.Duration;
import java.util.List;

/**
 * Ends requests at their deadlines, and keeps a full heap or stack from stranding any. Such an
 * error can drop any step of any thread, and nothing tries to tell which. Instead all queues are
 * emptied, and each request that is still listed is routed again or its caller told again. That is
 * safe, since a write keeps its number. See journal/bugs/errors-of-the-jvm-strand-requests.md.
 *
 * <p>Its alarms are set only while there are requests, and each of the two sets the other again.
 */
final class Watchdog {
  private static final Duration LONGEST_ROUND = Duration.ofSeconds(1);

  /** Timeouts free memory, so they must need little. */
  private static final int TIMEOUTS_PER_TURN = 256;

  /** A turn has ended in an error. */
  volatile boolean mustStartOver;

  /** Between two looks. A request outlives a few, so that one can still save it. */
  final long roundNanos;

  private final Router router;
  private final ActiveCoordinator coordinator;
  private final Environment environment;
  private final long timeoutNanos;
  private final Reminder nextRound;
  private final Reminder nextDeadline;
  private volatile long shortagesSeen;

  Watchdog(Router router, ActiveCoordinator coordinator) {
    this.router = router;
    this.coordinator = coordinator;
    environment = router.environment;
    timeoutNanos = router.timeout.toNanos();
    roundNanos =
        Longs.constrainToRange(timeoutNanos / 4, Router.TICK.toNanos(), LONGEST_ROUND.toNanos());
    nextRound = new Reminder(environment, this::look);
    nextDeadline = new Reminder(environment, this::look);
    shortagesSeen = environment.memoryShortages();
  }

  /** For a request that is new. Nearly always both alarms are set already. */
  void watch(long nowNanos) {
    nextRound.setBy(nowNanos + roundNanos, nowNanos);
    nextDeadline.setBy(nowNanos + timeoutNanos, nowNanos);
  }

  /** A piece of a large row may have less time left than the requests that are listed before it. */
  void watchIfBegunEarlier(Request request) {
    long earlier = request.admittedNanos - request.beganNanos();
    if (earlier > Router.TICK.toNanos()) {
      Environment.Alarm alarm =
          environment.after(
              Duration.ofNanos(Math.max(timeoutNanos - earlier, 0)),
              () -> router.inTurn(turn -> timeOut(request, turn)));
      Callbacks.whenDone(request.result, (answer, failure) -> alarm.cancel());
    }
  }

  void close() {
    nextRound.cancel();
    nextDeadline.cancel();
  }

  private void look() {
    long now = environment.nanos();
    if (router.outstanding.oldest() != null) {
      nextRound.setBy(now + roundNanos, now);
    }
    router.inTurn(turn -> timeOutAll(now, turn));
    router.inTurn(turn -> mend(now, turn));
    Request oldest = router.outstanding.oldest();
    if (oldest != null) {
      long left = oldest.admittedNanos + timeoutNanos - now;
      nextDeadline.setBy(now + Math.max(left, Router.TICK.toNanos()), now);
    }
  }

  private void timeOutAll(long now, Turn turn) {
    List<Request> due;
    do {
      due =
          router.outstanding.oldest(
              TIMEOUTS_PER_TURN, it -> now - it.admittedNanos >= timeoutNanos);
      due.forEach(request -> timeOut(request, turn));
      turn.finish();
    } while (due.size() == TIMEOUTS_PER_TURN);
  }

  private void timeOut(Request request, Turn turn) {
    router.overload.timedOut(request);
    String trouble = coordinator.doubt().orElse(request.trouble());
    String why = "no answer within " + router.timeout.toMillis() + " ms: " + trouble;
    turn.apply(request, new GivenUp(Reason.TIMED_OUT, why));
  }

  private void mend(long now, Turn turn) {
    // The network may have met the full heap, and dropped an answer that no turn has seen.
    long shortages = environment.memoryShortages();
    if (mustStartOver || shortages != shortagesSeen) {
      mustStartOver = false;
      shortagesSeen = shortages;
      startOver(turn);
    } else {
      router.queues.lookAround(now);
      router.maps.askAgainIfLost(now);
    }
  }

  /** The queues are emptied first, so that all that they drop is among the requests found here. */
  private void startOver(Turn turn) {
    router.queues.empty();
    List<Request> requests = router.outstanding.all();
    for (Request request : requests) {
      ShardRoute route = request.state.route();
      if (route != null) {
        route.forgetScout();
      }
    }
    for (Request request : requests) {
      turn.apply(request, Plain.START_OVER);
    }
    turn.later(coordinator::searchAfresh);
    turn.later(router.maps::askAgain);
    turn.later(router.receipts()::reportAgain);
  }
}
