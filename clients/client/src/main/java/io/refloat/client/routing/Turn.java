package io.refloat.client.routing;

import io.refloat.client.routing.RequestEvent.ChosenAsScout;
import io.refloat.client.routing.RequestEvent.HeldBack;
import io.refloat.client.routing.RequestEvent.LetThrough;
import io.refloat.client.routing.RequestEvent.Located;
import io.refloat.client.routing.RequestEvent.PauseOver;
import io.refloat.client.routing.RequestEvent.Plain;
import io.refloat.client.routing.RequestEvent.TurnedAway;
import io.refloat.client.routing.RequestMachine.Action;
import io.refloat.client.routing.RequestMachine.Step;
import io.refloat.environment.Backoff;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One thread's work on some requests: it gives events to the {@link RequestMachine}, and carries
 * out the actions. Any number of turns run at once, since a request changes under its own lock.
 * What goes beyond the request waits for {@link #finish}, and is then done once for all of them.
 */
final class Turn {
  /** It can grow long, because news of the shard cuts the wait short. */
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(4), Duration.ofSeconds(1));

  private final Router router;
  private final List<Runnable> later = new ArrayList<>();
  private final Map<Address, List<Attempt>> queued = new LinkedHashMap<>();
  private final List<Request> released = new ArrayList<>();
  private final List<Request> ended = new ArrayList<>();

  Turn(Router router) {
    this.router = router;
  }

  /**
   * Takes the request through this event and those that follow from it. Returns the last action.
   */
  Action apply(Request request, RequestEvent first) {
    synchronized (request) {
      RequestEvent event = first;
      Step step;
      do {
        RequestState before = request.state;
        step = RequestMachine.next(request, before, event);
        request.state = step.state();
        event = perform(request, before, step);
      } while (event != null);
      return step.action();
    }
  }

  void route(List<Request> requests) {
    requests.forEach(request -> apply(request, Plain.ROUTE));
  }

  /** Runs {@code work} in this turn, but under no lock. */
  void later(Runnable work) {
    later.add(work);
  }

  /** The turn may go on afterwards. */
  void finish() {
    passOn();
    tellCallers();
  }

  /** Does all of {@link #finish}, but for telling callers. */
  void passOn() {
    for (int i = 0; i < later.size(); i++) {
      later.get(i).run();
    }
    later.clear();
    if (!released.isEmpty()) {
      // First, so that a caller who has its answer finds the memory free.
      router.outstanding.release(released);
      released.clear();
    }
    if (!queued.isEmpty()) {
      router.queues.add(queued);
      queued.clear();
    }
  }

  private void tellCallers() {
    if (!ended.isEmpty()) {
      for (Request request : ended) {
        request.tellCaller();
      }
      router.outstanding.unlist(ended);
      ended.clear();
    }
  }

  /** Returns the event that the action gives at once, if any. */
  private @Nullable RequestEvent perform(Request request, RequestState before, Step step) {
    RequestState state = step.state();
    return switch (step.action()) {
      case NONE, SEND -> null;
      case LOCATE -> locate(request, state);
      case ASK_SHARD -> askShard(request, routeOf(state));
      case REPORT_SHARD -> reportShard(request, step);
      case AWAIT_NEWS -> routeOf(state).keep(request) ? null : Plain.ROUTE;
      case ENQUEUE -> enqueue(Objects.requireNonNull(state.attempt()));
      case PAUSE, PAUSE_AND_ASK_CALLER -> pause(request, step);
      case PAUSE_LANE -> pauseLane(Objects.requireNonNull(before.attempt()), step);
      case RELEASE, COMPLETE -> release(request, before, step);
    };
  }

  private RequestEvent locate(Request request, RequestState state) {
    if (state.route() != null) {
      state.route().unlist(request);
    }
    ShardRoute route = router.maps.locate(request, this);
    if (route == null) {
      return Plain.NO_ROUTE;
    }
    TablePin.Fit fit = request.pin == null ? TablePin.Fit.ALLOWED : request.pin.fit(route.tableId);
    return new Located(route, fit, router.receipts().lossIn(request.table));
  }

  private static RequestEvent askShard(Request request, ShardRoute route) {
    return switch (route.enter(request)) {
      case GO -> new LetThrough(route.lowestStamp);
      case WAIT -> new HeldBack(route.trouble());
      case REPLACED -> Plain.ROUTE;
    };
  }

  private static @Nullable RequestEvent reportShard(Request request, Step step) {
    String trouble = Objects.requireNonNull(step.state().troubles().last());
    return switch (routeOf(step.state()).foundAway(request, trouble)) {
      case GO -> new ChosenAsScout(step.hint());
      case WAIT -> null;
      case REPLACED -> Plain.ROUTE;
    };
  }

  private @Nullable RequestEvent enqueue(Attempt attempt) {
    Setback refusal = router.queues.refusalOf(attempt);
    if (refusal != null) {
      return new TurnedAway(attempt, refusal);
    }
    queued.computeIfAbsent(attempt.server(), server -> new ArrayList<>()).add(attempt);
    return null;
  }

  private @Nullable RequestEvent pause(Request request, Step step) {
    if (!routeOf(step.state()).keep(request)) {
      return Plain.ROUTE;
    }
    var over = new PauseOver(step.state().troubles().pauses());
    Runnable retry = () -> router.inTurn(turn -> turn.apply(request, over));
    long nanos = Math.max(step.hint().toNanos(), backoffNanos(step));
    later(() -> router.environment.after(router.untilTickAfter(nanos), retry));
    if (step.action() == Action.PAUSE_AND_ASK_CALLER) {
      later(() -> request.caller.askAgain(retry));
    }
    return null;
  }

  /**
   * Only the queue that sent an attempt hears that it was refused, so the lane is this thread's.
   */
  private RequestEvent pauseLane(Attempt refused, Step step) {
    long nanos = step.hint().isZero() ? backoffNanos(step) : step.hint().toNanos();
    refused.lane().holdBackUntil(router.environment.nanos() + nanos);
    return Plain.ROUTE;
  }

  private long backoffNanos(Step step) {
    return BACKOFF.after(step.state().troubles().pauses(), router.environment.random()).toNanos();
  }

  private @Nullable RequestEvent release(Request request, RequestState before, Step step) {
    released.add(request);
    if (step.action() == Action.COMPLETE) {
      ended.add(request);
    }
    request.stopWaitingForMap();
    ShardRoute route = before.route();
    Request nextScout = route == null ? null : route.leave(request);
    if (nextScout != null) {
      later(() -> apply(nextScout, new ChosenAsScout(Duration.ZERO)));
    }
    return null;
  }

  private static ShardRoute routeOf(RequestState state) {
    return Objects.requireNonNull(state.route());
  }
}
