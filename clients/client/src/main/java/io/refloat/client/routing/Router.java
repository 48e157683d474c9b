package io.refloat.client.routing;

import io.refloat.client.routing.RequestFailure.Reason;
import io.refloat.environment.Backoff;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Network;
import io.refloat.protocol.RowTransport;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Refusal;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request until it is answered or its time is up. It follows each table's map as it
 * changes, and the moment a shard has a new owner sends there what was in flight to the old one.
 *
 * <p>Every event happens in a turn of its {@link CombiningLock}.
 */
public final class Router implements AutoCloseable {
  private static final int MOST_TIMES_BEHIND = 3;
  private static final String DENIED = "permission denied: the certificate's role forbids this";
  private static final String ABANDONED = "its caller has given it up";
  private static final Duration TICK = Duration.ofMillis(5);

  /** It can grow long, because news of the shard cuts the wait short. */
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(4), Duration.ofSeconds(1));

  private static final Map<Refusal.Reason, Reason> FINAL_REFUSALS =
      Map.of(
          Refusal.Reason.INVALID, Reason.INVALID,
          Refusal.Reason.STORAGE_FULL, Reason.STORAGE_FULL,
          Refusal.Reason.FAMILY_DROPPED, Reason.FAMILY_DROPPED);

  private final ActiveCoordinator coordinator;
  private final MapWatches watches;
  private final ClockComparisons clocks;
  private final Receipts receipts;
  private final Dispatcher dispatcher;
  private final DirectReads directReads;
  private final Environment environment;
  private final Duration timeout;
  private final long windowNanos;
  private final long maxOutstandingBytes;

  private final OutstandingRequests outstanding;
  private final Map<String, ShardMap> maps = new ConcurrentHashMap<>();
  private final ServerBatchers links = new ServerBatchers();
  private final Queue<Retry> retries =
      new PriorityQueue<>(Comparator.comparing(Retry::dueNanos, (a, b) -> Long.signum(a - b)));
  private final CombiningLock turns = new CombiningLock(this::endTurn);
  private boolean ticking;
  private boolean closed;

  /** Void if the request has been sent again since its failure number {@code failures}. */
  private record Retry(long dueNanos, Request request, int failures) {}

  public Router(
      ActiveCoordinator coordinator,
      Network network,
      Environment environment,
      Duration timeout,
      long maxOutstandingBytes) {
    this.coordinator = coordinator;
    this.outstanding = new OutstandingRequests(environment);
    this.clocks = new ClockComparisons(coordinator, network, environment, outstanding.clientId());
    this.receipts = new Receipts(coordinator, environment);
    this.watches = new MapWatches(coordinator, environment, clocks, receipts);
    this.dispatcher =
        new Dispatcher(network, environment, turns, links, clocks, receipts, new CallListener());
    this.directReads = new DirectReads(new DirectBooks(), environment, TICK);
    this.environment = environment;
    this.timeout = timeout;
    this.windowNanos = timeout.toNanos() / OverloadDetector.WINDOWS_PER_TIMEOUT;
    this.maxOutstandingBytes = maxOutstandingBytes;
  }

  public Receipts receipts() {
    return receipts;
  }

  public RowTransport transport() {
    return new RoutedTransport(this, environment);
  }

  /** See {@code RefloatClient.showCallersClock}. */
  public void showCallersClock(long caller, long wallMicros) {
    clocks.showCallersClock(caller, wallMicros);
  }

  @Override
  public void close() {
    turns.take(
        () -> {
          closed = true;
          directReads.close();
          clocks.close();
          receipts.close();
          for (Request each = outstanding.oldest(); each != null; each = outstanding.oldest()) {
            giveUp(each, Reason.CLOSED, "the client was closed");
          }
        });
  }

  /** Sends the requests no more once {@code abandoned} is complete. */
  void submit(String table, List<Request> requests, CompletableFuture<?> abandoned) {
    if (abandoned.isDone()) {
      var unsent = new RequestFailure(Reason.CLOSED, ABANDONED, false, null);
      requests.forEach(each -> each.result.completeExceptionally(unsent));
    } else {
      submit(table, requests);
      Request.unlessEnded(
          requests, abandoned, () -> turns.take(() -> requests.forEach(this::abandon)));
    }
  }

  /** Searching a large map is most of what admitting costs, so it is done before the turn. */
  void submit(String table, List<Request> requests) {
    ShardMap map = maps.get(table);
    long bytes = 0;
    for (Request request : requests) {
      request.foreseen = map == null ? null : map.foresee(request.row);
      bytes += request.bytes;
    }
    if (requests.size() == 1 && directReads.trySend(requests.get(0))) {
      return;
    }
    turns.takeOrLeave(
        bytes,
        () -> {
          long now = environment.nanos();
          requests.forEach(request -> admit(request, now));
        });
  }

  private void endTurn() {
    for (ServerBatcher.Call call :
        links.takeCalls(environment.nanos(), outstanding.countToPaceBy())) {
      call.attempts().forEach(attempt -> attempt.request.inDoubt++);
      dispatcher.send(call, outstanding.batchFor(call.link().server, call.attempts(), timeout));
    }
    if (!ticking && outstanding.oldest() != null) {
      ticking = true;
      environment.after(TICK, () -> turns.take(this::tick));
    }
  }

  private void admit(Request request, long now) {
    outstanding.add(request, now);
    if (closed) {
      giveUp(request, Reason.CLOSED, "the client was closed");
    } else if (request.bytes > Limits.MAX_REQUEST_BYTES) {
      giveUp(
          request, Reason.INVALID, "a request has at most " + Limits.MAX_REQUEST_BYTES + " bytes");
    } else if (outstanding.bytes() > maxOutstandingBytes) {
      Request oldest = Objects.requireNonNull(outstanding.oldest());
      Duration hint = Duration.ofNanos(now - oldest.admittedNanos);
      shed(request, "too many requests are waiting for an answer", hint);
    } else if (request.foreseen != null && !request.foreseen.isReplaced()) {
      request.foreseen.add(request);
      attemptUnlessHopeless(request, request.foreseen, now);
    } else {
      route(request);
    }
  }

  /**
   * A request that would spend most of its time behind a backlog is refused at once. Were it
   * queued, the backlog would grow until every request ran out of time just as its turn came.
   */
  private void attemptUnlessHopeless(Request request, ShardRoute route, long now) {
    boolean hasGrown = loadOf(request).offerExceeds(now, windowNanos);
    if (route.server != null) {
      Duration wait = links.hopelessWait(route.server, request, hasGrown, now, windowNanos);
      if (!wait.isZero()) {
        shed(request, "its server is offered more than it can do, and has a backlog", wait);
        return;
      }
    }
    attempt(request, route, now);
  }

  private PeakThroughput loadOf(Request request) {
    ShardMap map = maps.get(request.table);
    return map == null ? new PeakThroughput() : map.loadOf(request.laneKey);
  }

  /** Lists a request with its shard and, unless it is already on its way there, sends it. */
  private void route(Request request) {
    ShardMap map = maps.computeIfAbsent(request.table, this::startFollowing);
    ShardRoute before = request.route;
    ShardRoute route = map.routeFor(request.row);
    if (route == null) {
      request.lastTrouble = "no coordinator said where the table is";
      map.waiting.add(request);
    } else if (before != null && before.tableId != route.tableId && request.mayHaveApplied()) {
      // It must not reach both the dropped table and its namesake. A refusal may yet clear it.
      if (request.attempt == null) {
        tableWasReplaced(request, route.tableId);
      }
    } else {
      request.failures = route.equals(before) ? request.failures : 0;
      route.add(request);
      if (request.attempt == null || before == null || !route.sameOwnerAs(before)) {
        attempt(request, route, environment.nanos());
      }
    }
  }

  private void attempt(Request request, ShardRoute route, long now) {
    String loss = receipts.lossIn(request.table);
    if (loss != null) {
      giveUp(request, Reason.WRITES_LOST, loss);
      return;
    }
    if (request.pin != null && !request.pin.allows(route.tableId)) {
      request.attempt = null;
      request.lastTrouble = "no coordinator said where the table is";
      if (!request.pin.isNewerThan(route.tableId)) {
        tableWasDropped(request);
      }
      return;
    }
    if (route.isOpening()) {
      route.foundAway("its shard is opening");
    }
    if (route.server == null || !route.admits(request)) {
      request.attempt = null;
      request.lastTrouble = route.trouble();
      return;
    }
    if (!request.mayHaveApplied()) {
      request.stamp = Math.max(request.stamp, route.lowestStamp);
    }
    request.attempt = new Attempt(request, route.shardId);
    SendQueue lane = links.laneFor(route.server, request, now);
    lane.add(request.attempt);
    if (!route.equals(request.triedOn)) {
      request.triedOn = route;
      lane.estimate.inherited(now - request.admittedNanos, now, windowNanos);
    }
  }

  private void lost(Attempt attempt, Dispatcher.Loss loss) {
    Request request = attempt.request;
    request.inDoubt -= loss.mayHaveArrived() ? 0 : 1;
    if (!attempt.counts()) {
      return;
    }
    if (loss.denied()) {
      giveUp(request, Reason.DENIED, DENIED);
    } else if (loss.invalid()) {
      giveUp(request, Reason.INVALID, loss.trouble());
    } else if (loss.noRoom() && request.laneKey.bulky()) {
      Duration pause = BACKOFF.after(++request.failures, environment.random());
      attempt.lane().holdBackUntil(environment.nanos() + pause.toNanos());
      retryInItsPlace(request, loss.trouble());
    } else if (loss.mayHaveArrived() || attempt.isOvertaken()) {
      retryLater(request, loss.trouble(), Duration.ZERO);
    } else {
      awaitShard(request, loss.trouble(), Duration.ZERO);
    }
  }

  /** The shard serves, though it may be slow or refuse this request for some other reason. */
  private void taken(Attempt attempt) {
    ShardRoute route = attempt.request.route;
    if (route != null && !attempt.request.ended) {
      route
          .foundServing(attempt.request)
          .forEach(heldBack -> attempt(heldBack, route, environment.nanos()));
    }
  }

  private void answered(Attempt attempt, RequestKind.Answer answer) {
    Request request = attempt.request;
    Refusal refusal = answer.refusal();
    if (refusal.getReason() != Refusal.Reason.NOT_SERVING) {
      taken(attempt);
    }
    if (refusal.getReason() == Refusal.Reason.REASON_UNSPECIFIED) {
      attempt.lane().estimate.answered();
      loadOf(request).answered();
      if (request.pin != null && request.pin.isOvertaken(attempt, answer.reply())) {
        if (attempt.counts()) {
          retryInItsPlace(request, "the table's families have changed");
        }
      } else if (request.pin != null && !request.pin.accept(attempt, answer.reply())) {
        tableWasDropped(request);
      } else if (end(request)) {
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
      giveUp(request, last, refusal.getMessage());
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
        giveUp(request, Reason.FORGOTTEN, "the shard no longer remembers whether it was applied");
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
      retryLater(request, why, hint);
    }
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
      retryLater(request, trouble, hint);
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
    route(request);
  }

  private void retryLater(Request request, String trouble, Duration hint) {
    request.attempt = null;
    request.lastTrouble = trouble;
    request.failures++;
    long delay =
        Math.max(hint.toNanos(), BACKOFF.after(request.failures, environment.random()).toNanos());
    retries.add(new Retry(environment.nanos() + delay, request, request.failures));
  }

  private void tick() {
    ticking = false;
    long now = environment.nanos();
    Request first;
    while ((first = outstanding.firstDue()) != null
        && now - first.beganNanos >= timeout.toNanos()) {
      loadOf(first).timedOut();
      giveUp(
          first,
          Reason.TIMED_OUT,
          "no answer within %d ms: %s"
              .formatted(timeout.toMillis(), coordinator.doubt().orElse(first.lastTrouble)));
    }
    while (!retries.isEmpty() && retries.element().dueNanos() - now <= 0) {
      Retry retry = retries.remove();
      Request request = retry.request();
      if (!request.ended && request.attempt == null && request.failures == retry.failures()) {
        route(request);
      }
    }
    links.tick(now);
  }

  private void abandon(Request request) {
    Attempt attempt = request.attempt;
    if (!end(request)) {
      return;
    }
    request.abandoned = true;
    if (attempt != null) {
      attempt.lane().abandoned(attempt);
    }
    failIfAbandoned(request);
  }

  /** Not while a call holds it: whoever gave it up counts its memory until it has failed. */
  private void failIfAbandoned(Request request) {
    if (request.abandoned && request.inFlight == 0) {
      var failure = new RequestFailure(Reason.CLOSED, ABANDONED, request.mayHaveApplied(), null);
      turns.afterwards(() -> request.result.completeExceptionally(failure));
    }
  }

  /** The drop may have come before the request, so only one that is pinned finds no table. */
  private void tableWasReplaced(Request request, long namesake) {
    if (request.pin != null && !request.pin.allows(namesake)) {
      tableWasDropped(request);
    } else {
      giveUp(
          request,
          Reason.TABLE_REPLACED,
          "it may have reached an earlier table named '" + request.table + "'");
    }
  }

  private void tableWasDropped(Request request) {
    giveUp(request, Reason.NO_SUCH_TABLE, "table '" + request.table + "' was dropped");
  }

  private void giveUp(Request request, Reason reason, String message) {
    fail(request, new RequestFailure(reason, message, request.mayHaveApplied(), null));
  }

  /** Refuses a request that has not been sent, and says how long the backlog before it is. */
  private void shed(Request request, String why, Duration backlog) {
    Duration hint = backlog.compareTo(TICK) > 0 ? backlog : TICK;
    fail(request, new RequestFailure(Reason.OVERLOADED, why, false, hint));
  }

  private void fail(Request request, RequestFailure failure) {
    if (end(request)) {
      turns.afterwards(() -> request.result.completeExceptionally(failure));
    }
  }

  /** Returns false if it had ended already. */
  private boolean end(Request request) {
    if (request.ended) {
      return false;
    }
    request.ended = true;
    request.attempt = null;
    outstanding.remove(request);
    ShardRoute route = request.route;
    Request nextScout = route == null ? null : route.remove(request);
    if (nextScout != null && !closed) {
      retryLater(nextScout, nextScout.lastTrouble, Duration.ZERO);
    }
    ShardMap map = maps.get(request.table);
    if (map != null && !map.waiting.isEmpty()) {
      map.waiting.remove(request);
    }
    return true;
  }

  private ShardMap startFollowing(String table) {
    var map = new ShardMap(table);
    new ShardMapWatcher(map, watches, environment, turns, new MapListener()).ask();
    return map;
  }

  private final class CallListener implements Dispatcher.Listener {
    @Override
    public boolean isClosed() {
      return closed;
    }

    @Override
    public void taken(Attempt attempt, boolean forLong) {
      // For a moment an heir says the same of a scout that it holds, and may yet refuse.
      ShardRoute route = attempt.request.route;
      if (forLong || route == null || !route.isOpening()) {
        Router.this.taken(attempt);
      }
    }

    @Override
    public void answered(Attempt attempt, RequestKind.Answer answer) {
      Router.this.answered(attempt, answer);
      noLongerInFlight(attempt);
    }

    @Override
    public void lost(Attempt attempt, Dispatcher.Loss loss) {
      Router.this.lost(attempt, loss);
      noLongerInFlight(attempt);
    }

    private void noLongerInFlight(Attempt attempt) {
      Request request = attempt.request;
      if (request.pin != null) {
        request.pin.ended(attempt);
      }
      request.inFlight--;
      failIfAbandoned(request);
    }
  }

  private final class DirectBooks implements DirectReads.Books {
    @Override
    public void inTurn(Runnable event) {
      turns.take(event);
    }

    @Override
    public CompletableFuture<RequestKind.Reply> send(Address server, List<Attempt> attempts) {
      return dispatcher.sendUnlisted(
          new RequestKind.Batch(server, 0, 0, 0, 0, 0, environment.nanos(), timeout, attempts));
    }

    @Override
    public void admit(Request request) {
      Router.this.admit(request, environment.nanos());
    }

    @Override
    public void adopt(
        Address server, List<Attempt> attempts, CompletableFuture<RequestKind.Reply> reply) {
      long now = environment.nanos();
      dispatcher.adopt(links.adopt(server, attempts, now), reply);
      for (Attempt attempt : attempts) {
        Request request = attempt.request;
        outstanding.add(request, now);
        attempt.route().add(request);
        request.attempt = attempt;
        request.inDoubt++;
        if (closed) {
          giveUp(request, Reason.CLOSED, "the client was closed");
        } else if (attempt.route().isReplaced()) {
          route(request);
        }
      }
    }

    @Override
    public void countAnswered(SendQueue.Key lane, int requests) {
      ShardMap map = maps.get(lane.table());
      if (map != null) {
        map.loadOf(lane).borne(requests, environment.nanos(), windowNanos);
      }
    }

    @Override
    public boolean isHeldUp(Address server, SendQueue.Key lane) {
      long now = environment.nanos();
      return links.isHeldUp(server, lane, now - TICK.toNanos(), now);
    }
  }

  private final class MapListener implements ShardMapWatcher.Listener {
    @Override
    public boolean isClosed() {
      return closed;
    }

    @Override
    public long nextNumber() {
      return outstanding.nextNumber();
    }

    @Override
    public void displaced(List<Request> requests) {
      requests.forEach(Router.this::route);
    }

    @Override
    public void denied(ShardMap map) {
      maps.remove(map.table);
      map.forget().forEach(request -> giveUp(request, Reason.DENIED, DENIED));
    }

    @Override
    public void notFound(ShardMap map, long askedBelow) {
      maps.remove(map.table);
      for (Request request : map.forget()) {
        if (request.number < askedBelow) {
          giveUp(request, Reason.NO_SUCH_TABLE, "there is no table '" + map.table + "'");
        } else {
          // It came after the question did, perhaps for a table that has been created since.
          route(request);
        }
      }
    }
  }
}
