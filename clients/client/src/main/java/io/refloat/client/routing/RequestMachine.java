package io.refloat.client.routing;

import io.refloat.client.routing.RequestEvent.Answered;
import io.refloat.client.routing.RequestEvent.ChosenAsScout;
import io.refloat.client.routing.RequestEvent.GivenUp;
import io.refloat.client.routing.RequestEvent.HeldBack;
import io.refloat.client.routing.RequestEvent.Leaving;
import io.refloat.client.routing.RequestEvent.LetThrough;
import io.refloat.client.routing.RequestEvent.Located;
import io.refloat.client.routing.RequestEvent.PauseOver;
import io.refloat.client.routing.RequestEvent.Plain;
import io.refloat.client.routing.RequestEvent.SetBack;
import io.refloat.client.routing.RequestEvent.TurnedAway;
import io.refloat.client.routing.RequestFailure.Reason;
import io.refloat.client.routing.RequestState.Ending;
import io.refloat.client.routing.RequestState.Phase;
import io.refloat.client.routing.RequestState.Troubles;
import java.time.Duration;
import java.util.Objects;

/**
 * What becomes of a request: a pure function from its state and an event to its next state and one
 * action. It reads only what never changes of the request and its routes.
 *
 * <pre>
 * UNROUTED -> QUEUED -> SENT -> ENDED
 *    ^                   |
 *    +--- BACKING_OFF <--+
 * </pre>
 *
 * News of its shard takes a request back to UNROUTED from any of these, and its deadline ends it.
 * Events may come late or twice, so one that no longer fits changes nothing.
 */
final class RequestMachine {
  static final String ABANDONED = "its caller has given it up";

  private static final String NO_MAP = "no coordinator said where the table is";
  private static final int MOST_TIMES_BEHIND = 3;

  /** What a {@link Turn} must do next. */
  enum Action {
    NONE,
    /** Look its row up, which gives {@link Located} or {@link Plain#NO_ROUTE}. */
    LOCATE,
    /** Ask its route, which gives {@link LetThrough} or {@link HeldBack}. */
    ASK_SHARD,
    /** Tell its route of the trouble, which may give {@link ChosenAsScout}. */
    REPORT_SHARD,
    /** Keep it until its route is replaced. */
    AWAIT_NEWS,
    ENQUEUE,
    SEND,
    /** Give {@link PauseOver} after the hint, or a backoff if that is longer. */
    PAUSE,
    /** The same, or as soon as its caller has shown that it still waits. */
    PAUSE_AND_ASK_CALLER,
    /** Stop its lane for the hint or else a backoff, and then {@link #LOCATE} it. */
    PAUSE_LANE,
    /** Stop counting it as unanswered. */
    RELEASE,
    /** The same, and tell its caller. */
    COMPLETE
  }

  record Step(RequestState state, Action action, Duration hint) {
    Step(RequestState state, Action action) {
      this(state, action, Duration.ZERO);
    }
  }

  private RequestMachine() {}

  static Step next(Request request, RequestState state, RequestEvent event) {
    if (!state.isLive()) {
      return whenOver(request, state, event);
    } else if (event instanceof Plain plain) {
      return next(request, state, plain);
    } else if (event instanceof Located located) {
      return located(request, state, located);
    } else if (event instanceof LetThrough go) {
      // A change keeps its stamp once a shard may remember it by that.
      long stamp =
          mayHaveApplied(request, state)
              ? state.stamp()
              : Math.max(state.stamp(), go.lowestStamp());
      return new Step(state.queued(new Attempt(request, state, stamp)), Action.ENQUEUE);
    } else if (event instanceof Leaving leaving) {
      return state.reliesOn(leaving.attempt()) ? new Step(state.sent(), Action.SEND) : stay(state);
    } else if (event instanceof Answered answered) {
      return new Step(state.ended(new Ending(answered.answer(), null)), Action.COMPLETE);
    } else if (event instanceof SetBack it) {
      RequestState heard = heard(state, it.setback().effect());
      return state.reliesOn(it.attempt()) ? setBack(request, heard, it) : stay(heard);
    } else if (event instanceof TurnedAway it) {
      return state.reliesOn(it.attempt())
          ? setBack(request, state, new SetBack(it.attempt(), it.setback()))
          : stay(state);
    } else if (event instanceof HeldBack held) {
      return stay(unrouted(state, held.trouble()));
    } else if (event instanceof ChosenAsScout scout) {
      return state.attempt() != null
          ? stay(state)
          : pause(state, state.troubles(), Action.PAUSE, scout.hint());
    } else if (event instanceof PauseOver over) {
      boolean isDue =
          state.phase() == Phase.BACKING_OFF && state.troubles().pauses() == over.pause();
      return isDue ? new Step(state, Action.LOCATE) : stay(state);
    }
    return fail(request, state, (GivenUp) event);
  }

  private static Step next(Request request, RequestState state, Plain event) {
    return switch (event) {
      case ROUTE -> new Step(state, Action.LOCATE);
      case NO_ROUTE -> stay(state.attempt() == null ? unrouted(state, NO_MAP) : state);
      case ABANDON -> abandoned(request, state.in(Phase.ABANDONED, state.troubles()));
      case START_OVER ->
          new Step(state.in(Phase.UNROUTED, state.troubles().detoured()), Action.LOCATE);
    };
  }

  private static Step whenOver(Request request, RequestState state, RequestEvent event) {
    if (state.phase() == Phase.ENDED) {
      boolean mayBeUntold = event == Plain.START_OVER || event instanceof GivenUp;
      return mayBeUntold ? new Step(state, Action.COMPLETE) : stay(state);
    } else if (event instanceof Answered) {
      return abandoned(request, heard(state, Setback.Effect.UNKNOWN));
    } else if (event instanceof SetBack it) {
      return abandoned(request, heard(state, it.setback().effect()));
    } else if (event instanceof GivenUp || event == Plain.START_OVER) {
      return fail(request, state, new GivenUp(Reason.CLOSED, ABANDONED));
    }
    return stay(state);
  }

  private static Step abandoned(Request request, RequestState state) {
    return state.copies().inFlight() > 0
        ? new Step(state, Action.RELEASE)
        : fail(request, state, new GivenUp(Reason.CLOSED, ABANDONED));
  }

  private static Step located(Request request, RequestState state, Located found) {
    ShardRoute before = state.route();
    ShardRoute route = found.route();
    if (before != null && before.tableId != route.tableId && mayHaveApplied(request, state)) {
      // It must not reach both the dropped table and its namesake. A refusal may yet clear it.
      return state.attempt() != null ? stay(state) : fail(request, state, replaced(request, found));
    }
    RequestState there = state.at(route);
    if (state.attempt() != null && route.sameOwnerAs(Objects.requireNonNull(before))) {
      return stay(there);
    }
    if (found.loss() != null) {
      return fail(request, there, new GivenUp(Reason.WRITES_LOST, found.loss()));
    }
    return switch (found.fit()) {
      case ALLOWED -> {
        boolean hasMoved = before != null && !before.equals(route);
        Troubles troubles = hasMoved ? there.troubles().detoured() : there.troubles();
        yield new Step(there.in(Phase.UNROUTED, troubles), Action.ASK_SHARD);
      }
      case MAP_IS_OLDER -> new Step(unrouted(there, NO_MAP), Action.AWAIT_NEWS);
      case TABLE_IS_GONE -> fail(request, there, dropped(request));
    };
  }

  /** The drop may have come before the request, so only one that is pinned finds no table. */
  private static GivenUp replaced(Request request, Located namesake) {
    return namesake.fit() == TablePin.Fit.ALLOWED
        ? new GivenUp(
            Reason.TABLE_REPLACED,
            "it may have reached an earlier table named '" + request.table + "'")
        : dropped(request);
  }

  static GivenUp dropped(Request request) {
    return new GivenUp(Reason.NO_SUCH_TABLE, "table '" + request.table + "' was dropped");
  }

  private static Step setBack(Request request, RequestState state, SetBack event) {
    Setback setback = event.setback();
    Troubles troubles = state.troubles().plus(setback);
    if (troubles.timesBehind() == MOST_TIMES_BEHIND) {
      return fail(request, state, new GivenUp(Reason.AUTHOR_BEHIND, setback.message()));
    }
    RequestState unrouted = state.in(Phase.UNROUTED, troubles);
    Duration hint = setback.hint();
    return switch (setback.next()) {
      case GIVE_UP ->
          fail(
              request,
              state,
              new GivenUp(Objects.requireNonNull(setback.reason()), setback.message()));
      case RETRY_AT_ONCE, AWAIT_SERVER -> new Step(unrouted, Action.LOCATE);
      case BACK_OFF -> pause(state, troubles, Action.PAUSE, hint);
      case ASK_CALLER -> pause(state, troubles, Action.PAUSE_AND_ASK_CALLER, hint);
      // Were it to back off alone, newer requests would pass it, the more the longer it had waited.
      case PAUSE_LANE -> {
        Troubles counted = troubles.withPauses(troubles.pauses() + (hint.isZero() ? 1 : 0));
        yield new Step(state.in(Phase.UNROUTED, counted), Action.PAUSE_LANE, hint);
      }
      // News that has overtaken the attempt cannot cut a wait short again.
      case AWAIT_SHARD ->
          event.attempt().route.equals(state.route())
              ? new Step(unrouted, Action.REPORT_SHARD, hint)
              : new Step(unrouted, Action.LOCATE);
      case SHED ->
          request.manner == Manner.BULK || mayHaveApplied(request, state)
              ? pause(state, troubles, Action.PAUSE, hint)
              : fail(request, state, new GivenUp(Reason.OVERLOADED, setback.message(), hint));
      case STAMP_ANEW -> stampedAnew(request, state, troubles, setback);
    };
  }

  /** If no attempt can have been applied, then to the shard this may as well be a new change. */
  private static Step stampedAnew(
      Request request, RequestState state, Troubles troubles, Setback setback) {
    if (mayHaveApplied(request, state)) {
      var why = "the shard no longer remembers whether it was applied";
      return fail(request, state, new GivenUp(Reason.FORGOTTEN, why));
    }
    return pause(state.stamped(setback.stamp()), troubles, Action.PAUSE, setback.hint());
  }

  private static Step pause(RequestState state, Troubles troubles, Action action, Duration hint) {
    Troubles counted = troubles.withPauses(troubles.pauses() + 1);
    return new Step(state.in(Phase.BACKING_OFF, counted), action, hint);
  }

  private static Step fail(Request request, RequestState state, GivenUp why) {
    boolean inDoubt = mayHaveApplied(request, state);
    // A hint tells the caller that nothing has happened.
    Duration hint = inDoubt ? null : why.retryAfter();
    var failure = new RequestFailure(why.reason(), why.message(), inDoubt, hint);
    return new Step(state.ended(new Ending(null, failure)), Action.COMPLETE);
  }

  private static RequestState heard(RequestState state, Setback.Effect effect) {
    return state.withCopies(state.copies().lessOne(effect == Setback.Effect.UNKNOWN));
  }

  private static RequestState unrouted(RequestState state, String trouble) {
    return state.in(Phase.UNROUTED, state.troubles().saying(trouble));
  }

  private static Step stay(RequestState state) {
    return new Step(state, Action.NONE);
  }

  private static boolean mayHaveApplied(Request request, RequestState state) {
    return request.kind == RequestKind.WRITE && state.copies().mayHaveApplied();
  }
}
