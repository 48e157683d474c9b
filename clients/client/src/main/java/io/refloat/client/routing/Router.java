package io.refloat.client.routing;

import io.refloat.client.routing.RequestFailure.Reason;
import io.refloat.environment.Environment;
import io.refloat.environment.Reminder;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.RowTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends each request until it is answered or its time is up. It follows each table's map as it
 * changes, and the moment a shard has a new owner sends there what was in flight to the old one.
 *
 * <p>Every event happens in a turn of its {@link CombiningLock}.
 */
public final class Router implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(5);

  private final ActiveCoordinator coordinator;
  private final RetryQueue retries;
  private final RequestEnds ends;
  private final RequestRouting routing;
  private final ClockComparisons clocks;
  private final Receipts receipts;
  private final Dispatcher dispatcher;
  private final DirectReads directReads;
  private final Environment environment;
  final Duration timeout;
  private final long windowNanos;
  final long maxOutstandingBytes;

  private final OutstandingRequests outstanding;
  private final Map<String, ShardMap> maps = new ConcurrentHashMap<>();
  private final ServerBatchers links = new ServerBatchers();
  private final CombiningLock turns = new CombiningLock(this::endTurn);
  private final Reminder ticks;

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
    var watches = new MapWatches(coordinator, environment, clocks, receipts);
    this.windowNanos = timeout.toNanos() / OverloadDetector.WINDOWS_PER_TIMEOUT;
    this.retries = new RetryQueue(environment);
    this.ends = new RequestEnds(outstanding, maps, retries, turns, TICK);
    this.routing =
        new RequestRouting(
            outstanding,
            maps,
            watches,
            links,
            receipts,
            ends,
            turns,
            environment,
            windowNanos,
            maxOutstandingBytes);
    var results = new AttemptResults(outstanding, routing, retries, ends, turns, environment);
    this.dispatcher = new Dispatcher(network, environment, turns, links, clocks, receipts, results);
    this.directReads = new DirectReads(new DirectBooks(), environment, TICK);
    this.ticks = new Reminder(environment, TICK);
    this.environment = environment;
    this.timeout = timeout;
    this.maxOutstandingBytes = maxOutstandingBytes;
  }

  public Receipts receipts() {
    return receipts;
  }

  public RowTransport transport() {
    return new RoutedTransport(this, environment, routing.families, null, false);
  }

  /** See {@code RefloatClient.showCallersClock}. */
  public void showCallersClock(long caller, long wallMicros) {
    clocks.showCallersClock(caller, wallMicros);
  }

  @Override
  public void close() {
    turns.take(
        () -> {
          directReads.close();
          clocks.close();
          receipts.close();
          ends.close();
        });
  }

  /** Sends the requests no more once {@code abandoned} is complete. */
  void submit(String table, List<Request> requests, CompletableFuture<?> abandoned) {
    if (abandoned.isDone()) {
      var unsent = new RequestFailure(Reason.CLOSED, RequestEnds.ABANDONED, false, null);
      requests.forEach(each -> each.result.completeExceptionally(unsent));
    } else {
      submit(table, requests);
      Request.unlessEnded(
          requests, abandoned, () -> turns.take(() -> requests.forEach(ends::abandon)));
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
          requests.forEach(request -> routing.admit(request, now));
        });
  }

  private void endTurn() {
    for (ServerBatcher.Call call :
        links.takeCalls(environment.nanos(), outstanding.countToPaceBy())) {
      call.attempts().forEach(attempt -> attempt.request.inDoubt++);
      dispatcher.send(call, outstanding.batchFor(call.link().server, call.attempts(), timeout));
    }
    if (outstanding.oldest() != null) {
      ticks.set(() -> turns.take(this::tick));
    }
  }

  private void tick() {
    long now = environment.nanos();
    Request first;
    while ((first = outstanding.firstDue()) != null
        && now - first.beganNanos >= timeout.toNanos()) {
      routing.loadOf(first).timedOut();
      routing.keepFollowing(first.table);
      ends.giveUp(
          first,
          Reason.TIMED_OUT,
          "no answer within %d ms: %s"
              .formatted(timeout.toMillis(), coordinator.doubt().orElse(first.lastTrouble)));
    }
    retries.takeDue(now, routing::route);
    links.tick(now);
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
      routing.admit(request, environment.nanos());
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
        if (ends.isClosed()) {
          ends.giveUp(request, Reason.CLOSED, "the client was closed");
        } else if (attempt.route().isReplaced()) {
          routing.route(request);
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
}
