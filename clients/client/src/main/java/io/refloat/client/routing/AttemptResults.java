package io.refloat.client.routing;

import io.refloat.client.routing.RequestFailure.Reason;
import io.refloat.environment.Environment;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Refusal;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from what became of an attempt, whether its request ends or is sent again. Used only in
 * the router's turns.
 */
final class AttemptResults implements Dispatcher.Listener {
  private static final int MOST_TIMES_BEHIND = 3;

  private static final Map<Refusal.Reason, Reason> FINAL_REFUSALS =
      Map.of(
          Refusal.Reason.INVALID, Reason.INVALID,
          Refusal.Reason.STORAGE_FULL, Reason.STORAGE_FULL,
          Refusal.Reason.FAMILY_DROPPED, Reason.FAMILY_DROPPED);

  private final OutstandingRequests outstanding;
  private final RequestRouting routing;
  private final RetryQueue retries;
  private final RequestEnds ends;
  private final CombiningLock turns;
  private final Environment environment;

  AttemptResults(
      OutstandingRequests outstanding,
      RequestRouting routing,
      RetryQueue retries,
      RequestEnds ends,
      CombiningLock turns,
      Environment environment) {
    this.outstanding = outstanding;
    this.routing = routing;
    this.retries = retries;
    this.ends = ends;
    this.turns = turns;
    this.environment = environment;
  }

  @Override
  public boolean isClosed() {
    return ends.isClosed();
  }

  @Override
  public void taken(Attempt attempt, boolean forLong) {
    // For a moment an heir says the same of a scout that it holds, and may yet refuse.
    ShardRoute route = attempt.request.route;
    if (forLong || route == null || !route.isOpening()) {
      noteServing(attempt);
    }
  }

  @Override
  public void answered(Attempt attempt, RequestKind.Answer answer) {
    takeAnswer(attempt, answer);
    noLongerInFlight(attempt);
  }

  @Override
  public void lost(Attempt attempt, Dispatcher.Loss loss) {
    takeLoss(attempt, loss);
    noLongerInFlight(attempt);
  }

  private void noLongerInFlight(Attempt attempt) {
    Request request = attempt.request;
    if (request.pin != null) {
      request.pin.ended(attempt);
    }
    request.inFlight--;
    ends.failIfAbandoned(request);
  }

  private void takeLoss(Attempt attempt, Dispatcher.Loss loss) {
    Request request = attempt.request;
    request.inDoubt -= loss.mayHaveArrived() ? 0 : 1;
    if (!attempt.counts()) {
      return;
    }
    if (loss.denied()) {
      ends.giveUp(request, Reason.DENIED, RequestEnds.DENIED);
    } else if (loss.invalid()) {
      ends.giveUp(request, Reason.INVALID, loss.trouble());
    } else if (loss.noRoom() && request.laneKey.bulky()) {
      Duration pause = RetryQueue.BACKOFF.after(++request.failures, environment.random());
      attempt.lane().holdBackUntil(environment.nanos() + pause.toNanos());
      retryInItsPlace(request, loss.trouble());
    } else if (loss.mayHaveArrived() || attempt.isOvertaken()) {
      retries.retryLater(request, loss.trouble(), Duration.ZERO);
    } else {
      awaitShard(request, loss.trouble(), Duration.ZERO);
    }
  }

  /** The shard serves, though it may be slow or refuse this request for some other reason. */
  private void noteServing(Attempt attempt) {
    ShardRoute route = attempt.request.route;
    if (route != null && !attempt.request.ended) {
      route
          .foundServing(attempt.request)
          .forEach(heldBack -> routing.attempt(heldBack, route, environment.nanos()));
    }
  }

  private void takeAnswer(Attempt attempt, RequestKind.Answer answer) {
    Request request = attempt.request;
    Refusal refusal = answer.refusal();
    if (refusal.getReason() != Refusal.Reason.NOT_SERVING) {
      noteServing(attempt);
    }
    if (refusal.getReason() == Refusal.Reason.REASON_UNSPECIFIED) {
      attempt.lane().estimate.answered();
      routing.loadOf(request).answered();
      if (request.pin != null && request.pin.isOvertaken(attempt, answer.reply())) {
        if (attempt.counts()) {
          retryInItsPlace(request, "the table's families have changed");
        }
      } else if (request.pin != null && !request.pin.accept(attempt, answer.reply())) {
        ends.tableWasDropped(request);
      } else if (ends.end(request)) {
        turns.afterwards(() -> request.result.complete(answer.reply()));
      }
      return;
    }
    boolean uncertain =
        refusal.getReason() == Refusal.Reason.UNCERTAIN
            || refusal.getReason() == Refusal.Reason.UNRECOGNIZED;
    request.inDoubt -= uncertain ? 0 : 1;
    if (attempt.counts()) {
      refused(attempt, refusal);
    }
  }

  private void refused(Attempt attempt, Refusal refusal) {
    Request request = attempt.request;
    Reason last = reasonToGiveUp(request, refusal);
    if (last != null) {
      ends.giveUp(request, last, refusal.getMessage());
      return;
    }
    if (refusal.getReason() == Refusal.Reason.FAMILIES_CHANGED
        && request.pin != null
        && request.pin.learn(attempt, refusal)) {
      retryInItsPlace(request, refusal.getMessage());
      return;
    }
    if (refusal.getHoldBack()) {
      long hint = Duration.ofMillis(refusal.getRetryAfterMillis()).toNanos();
      attempt.lane().holdBackUntil(environment.nanos() + hint);
    }
    // News that has overtaken a refusal cannot cut a wait short again.
    if (refusal.getHoldBack()
        || (refusal.getReason() == Refusal.Reason.NOT_SERVING && attempt.isOvertaken())) {
      retryInItsPlace(request, refusal.getMessage());
      return;
    }
    if (refusal.getReason() == Refusal.Reason.FORGOTTEN) {
      long stamp = outstanding.stampAbove(refusal.getHorizon());
      Objects.requireNonNull(request.route).lowestStamp = refusal.getHorizon() + 1;
      if (request.mayHaveApplied()) {
        ends.giveUp(
            request, Reason.FORGOTTEN, "the shard no longer remembers whether it was applied");
        return;
      }
      // No attempt can have been applied, so to the shard this may as well be a new change.
      request.stamp = stamp;
    }
    String why = refusal.getMessage().isEmpty() ? refusal.getReason().name() : refusal.getMessage();
    Duration hint = Duration.ofMillis(attempt.wasUnwanted ? 0 : refusal.getRetryAfterMillis());
    if (refusal.getReason() == Refusal.Reason.OVERLOADED && hint.isZero() && !attempt.wasUnwanted) {
      request.timesHeldUp++;
    }
    if (refusal.getReason() == Refusal.Reason.NOT_SERVING) {
      awaitShard(request, why, hint);
    } else {
      retries.retryLater(request, why, hint);
    }
    if (refusal.getAskCaller()) {
      retryOnceCallerAnswers(request);
    }
  }

  /** On a row that is often retried, an answer is too old by the end of a pause. */
  private void retryOnceCallerAnswers(Request request) {
    int failure = request.failures;
    Runnable retry =
        () -> {
          if (request.isBackingOffAfter(failure)) {
            routing.route(request);
          }
        };
    turns.afterwards(() -> request.caller.askAgain(() -> turns.takeTogether(0, retry)));
  }

  private static @Nullable Reason reasonToGiveUp(Request request, Refusal refusal) {
    // One try may have been held up. But only the author can read its clock anew.
    if (refusal.getClockBehind()
        && request.body instanceof Change change
        && (change.getAuthorAheadMicros() < 0 || ++request.timesBehind == MOST_TIMES_BEHIND)) {
      return Reason.AUTHOR_BEHIND;
    }
    // Another client may have sent it, so it cannot be stamped anew.
    if (refusal.getReason() == Refusal.Reason.FORGOTTEN
        && request.body instanceof Change change
        && change.getSharedId().getStamp() != 0) {
      return Reason.FORGOTTEN;
    }
    if (refusal.getBarred() != Refusal.Bar.NOT_BARRED) {
      return refusal.getBarred() == Refusal.Bar.DISABLED ? Reason.TABLE_DISABLED : Reason.READ_ONLY;
    }
    if (refusal.getTooLarge()) {
      return Reason.TOO_LARGE;
    }
    return refusal.getNoSuchFamily()
        ? Reason.NO_SUCH_FAMILY
        : FINAL_REFUSALS.get(refusal.getReason());
  }

  /** Only the shard's scout tries again. */
  private void awaitShard(Request request, String trouble, Duration hint) {
    ShardRoute route = Objects.requireNonNull(request.route);
    route.foundAway(trouble);
    // No scout would ever release it from the route of a table that has been dropped.
    if (route.isReplaced() || route.admits(request)) {
      retries.retryLater(request, trouble, hint);
    } else {
      request.attempt = null;
      request.lastTrouble = trouble;
    }
  }

  /**
   * For when its whole lane waits. Were it to back off alone, newer requests would pass it, the
   * more the longer it had waited.
   */
  private void retryInItsPlace(Request request, String trouble) {
    request.attempt = null;
    request.lastTrouble = trouble;
    routing.route(request);
  }
}
