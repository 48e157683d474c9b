package io.refloat.client.routing;

import com.google.common.cache.CacheBuilder;
import io.refloat.client.routing.RequestFailure.Reason;
import io.refloat.environment.Environment;
import io.refloat.protocol.Limits;
import io.refloat.protocol.table.TableSchema;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds each request's shard in its table's map, and queues it for that shard's server. Used only
 * in the router's turns.
 */
final class RequestRouting {
  private static final int TABLES_REMEMBERED = 4_096;

  /** What new work guesses, by the id of the table. Safe to use from any thread. */
  final Map<Long, KnownFamilies> families =
      CacheBuilder.newBuilder().maximumSize(TABLES_REMEMBERED).<Long, KnownFamilies>build().asMap();

  private final OutstandingRequests outstanding;
  private final Map<String, ShardMap> maps;
  private final Map<String, ShardMapWatcher> watchers = new HashMap<>();
  private final MapWatches watches;
  private final ServerBatchers links;
  private final Receipts receipts;
  private final RequestEnds ends;
  private final CombiningLock turns;
  private final Environment environment;
  private final long windowNanos;
  private final long maxOutstandingBytes;

  RequestRouting(
      OutstandingRequests outstanding,
      Map<String, ShardMap> maps,
      MapWatches watches,
      ServerBatchers links,
      Receipts receipts,
      RequestEnds ends,
      CombiningLock turns,
      Environment environment,
      long windowNanos,
      long maxOutstandingBytes) {
    this.outstanding = outstanding;
    this.maps = maps;
    this.watches = watches;
    this.links = links;
    this.receipts = receipts;
    this.ends = ends;
    this.turns = turns;
    this.environment = environment;
    this.windowNanos = windowNanos;
    this.maxOutstandingBytes = maxOutstandingBytes;
  }

  void admit(Request request, long now) {
    outstanding.add(request, now);
    if (ends.isClosed()) {
      ends.giveUp(request, Reason.CLOSED, "the client was closed");
    } else if (request.bytes > Limits.MAX_REQUEST_BYTES) {
      ends.giveUp(
          request, Reason.INVALID, "a request has at most " + Limits.MAX_REQUEST_BYTES + " bytes");
    } else if (outstanding.bytes() > maxOutstandingBytes) {
      Request oldest = Objects.requireNonNull(outstanding.oldest());
      Duration hint = Duration.ofNanos(now - oldest.admittedNanos);
      ends.shed(request, "too many requests are waiting for an answer", hint);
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
        ends.shed(request, "its server is offered more than it can do, and has a backlog", wait);
        return;
      }
    }
    attempt(request, route, now);
  }

  PeakThroughput loadOf(Request request) {
    ShardMap map = maps.get(request.table);
    return map == null ? new PeakThroughput() : map.loadOf(request.laneKey);
  }

  /** Lists a request with its shard and, unless it is already on its way there, sends it. */
  void route(Request request) {
    ShardMap map = maps.computeIfAbsent(request.table, this::startFollowing);
    keepFollowing(request.table);
    ShardRoute before = request.route;
    ShardRoute route = map.routeFor(request.row);
    if (route == null) {
      request.lastTrouble = "no coordinator said where the table is";
      map.waiting.add(request);
    } else if (before != null && before.tableId != route.tableId && request.mayHaveApplied()) {
      // It must not reach both the dropped table and its namesake. A refusal may yet clear it.
      if (request.attempt == null) {
        ends.tableWasReplaced(request, route.tableId);
      }
    } else {
      request.failures = route.equals(before) ? request.failures : 0;
      route.add(request);
      if (request.attempt == null || before == null || !route.sameOwnerAs(before)) {
        attempt(request, route, environment.nanos());
      }
    }
  }

  void attempt(Request request, ShardRoute route, long now) {
    String loss = receipts.lossIn(request.table);
    if (loss != null) {
      ends.giveUp(request, Reason.WRITES_LOST, loss);
      return;
    }
    if (request.pin != null && !request.pin.allows(route.tableId)) {
      request.attempt = null;
      request.lastTrouble = "no coordinator said where the table is";
      if (!request.pin.isNewerThan(route.tableId)) {
        ends.tableWasDropped(request);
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

  /** For a request that is in trouble, in case the watch of its table's map was lost. */
  void keepFollowing(String table) {
    ShardMapWatcher watcher = watchers.get(table);
    if (watcher != null) {
      watcher.askAgainIfLost();
    }
  }

  private void stopFollowing(String table) {
    maps.remove(table);
    watchers.remove(table);
  }

  private ShardMap startFollowing(String table) {
    var map = new ShardMap(table);
    var watcher = new ShardMapWatcher(map, watches, environment, turns, new MapListener());
    watchers.put(table, watcher);
    watcher.ask();
    return map;
  }

  private final class MapListener implements ShardMapWatcher.Listener {
    @Override
    public boolean isClosed() {
      return ends.isClosed();
    }

    @Override
    public long nextNumber() {
      return outstanding.nextNumber();
    }

    @Override
    public void displaced(List<Request> requests) {
      requests.forEach(RequestRouting.this::route);
    }

    @Override
    public void heard(TableSchema schema) {
      KnownFamilies known = families.get(schema.getId());
      if (known != null && known.isOutdatedBy(schema)) {
        families.remove(schema.getId(), known);
      }
    }

    @Override
    public void denied(ShardMap map) {
      stopFollowing(map.table);
      map.forget().forEach(request -> ends.giveUp(request, Reason.DENIED, RequestEnds.DENIED));
    }

    @Override
    public void notFound(ShardMap map, long askedBelow) {
      stopFollowing(map.table);
      for (Request request : map.forget()) {
        if (request.number < askedBelow) {
          ends.giveUp(request, Reason.NO_SUCH_TABLE, "there is no table '" + map.table + "'");
        } else {
          // It came after the question did, perhaps for a table that has been created since.
          route(request);
        }
      }
    }
  }
}
