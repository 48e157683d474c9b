package io.refloat.client.routing;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import io.refloat.protocol.Address;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.UnpackedPage;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.WatchMapRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This client's copy of one table's shards. Any thread may look a row up, and needs this lock only
 * if it comes upon a step of an update.
 */
final class ShardMap {
  /** About a millisecond's work, for which the requests of those shards wait. */
  private static final int ROUTES_PER_STEP = 256;

  /** Each request looks its server up several times, and one object stays in the caches. */
  private static final Interner<Address> ADDRESSES = Interners.newWeakInterner();

  final String table;

  // Changed under this lock.
  private volatile RouteIndex routes = new RouteIndex();
  private volatile boolean isForgotten;

  /** Requests whose rows have no route, as before the first copy has come. */
  private final Set<Request> waiting = new LinkedHashSet<>();

  // Used by one update at a time, and between updates to ask for the next.
  private volatile long tableId;
  private volatile long version;
  private volatile long hintNumber;

  /**
   * Who relied on the routes that were replaced.
   *
   * @param requests those that have no attempt, oldest first for each shard
   * @param servers whose queues may hold the others
   */
  record Displaced(List<Request> requests, Set<Address> servers) {
    Displaced() {
      this(new ArrayList<>(), new LinkedHashSet<>());
    }
  }

  /** A part of an update, after which every row has a route again. */
  interface Step {
    Displaced take();
  }

  ShardMap(String table) {
    this.table = table;
  }

  /** Null if the row has no route, or a step is changing it. */
  @Nullable ShardRoute routeFor(byte[] row) {
    ShardRoute route = routes.atOrBelow(row);
    return route != null && route.endsAfter(row) && !route.isReplaced() ? route : null;
  }

  /** How many shards start strictly between these keys. An empty end is the table's. */
  int startsWithin(byte[] start, byte[] end) {
    return routes.startsWithin(start, end);
  }

  /**
   * Keeps a request for the next step, unless its row has a route by now or no step will come.
   * Called under the request's lock.
   */
  synchronized boolean keepUnlessRouted(Request request) {
    if (isForgotten || routeFor(request.row) != null) {
      return false;
    }
    request.waitsForMap = this;
    waiting.add(request);
    return true;
  }

  synchronized void unlist(Request request) {
    waiting.remove(request);
  }

  boolean isForgotten() {
    return isForgotten;
  }

  WatchMapRequest.Builder whatIsKnown() {
    return WatchMapRequest.newBuilder()
        .setTable(table)
        .setKnownTableId(tableId)
        .setKnownVersion(version)
        .setAcceptsColumns(true)
        .setHintNumber(hintNumber);
  }

  /**
   * Takes in news. It does all that it can without the lock, and gives the rest to {@code steps} in
   * short steps.
   */
  void update(MapUpdate news, Consumer<Step> steps) {
    version = 0; // if this throws half way, only a whole map will mend the copy
    boolean isComplete = true;
    if (news.whole() || routes.isEmpty()) {
      tableId = news.schema().getId();
      hintNumber = 0;
      var whole = new RouteIndex();
      var servers = new HashMap<Long, Address>();
      for (ByteString packed : news.pages()) {
        UnpackedPage page = MapPages.read(packed);
        if (page.isById()) {
          return;
        }
        whole.put(routesIn(page, servers), new Displaced());
      }
      steps.accept(() -> replaceAll(whole));
    } else {
      isComplete = updateInSlices(news, steps) || news.hintNumber() != 0;
    }
    hintNumber = Math.max(hintNumber, news.hintNumber());
    version = isComplete ? news.version() : 0;
  }

  /** Drops the whole copy for good. */
  synchronized Displaced forget() {
    isForgotten = true;
    return replaceAll(new RouteIndex());
  }

  /**
   * Neighbours stay in one slice, since it may take both to cover a shard that they replace.
   *
   * @return false if it named a shard by an id that is not known here
   */
  private boolean updateInSlices(MapUpdate news, Consumer<Step> steps) {
    var slice = new ArrayList<ShardRoute>();
    var servers = new HashMap<Long, Address>();
    boolean knewAll = true;
    for (ByteString packed : news.pages()) {
      UnpackedPage page = MapPages.read(packed);
      if (page.isById()) {
        put(slice, steps);
        knewAll &= move(page, servers, news.hintNumber() != 0, steps);
        continue;
      }
      for (ShardRoute route : routesIn(page, servers)) {
        if (slice.size() >= ROUTES_PER_STEP && !route.follows(slice.get(slice.size() - 1))) {
          put(slice, steps);
        }
        slice.add(route);
      }
    }
    put(slice, steps);
    return knewAll;
  }

  private void put(List<ShardRoute> slice, Consumer<Step> steps) {
    if (!slice.isEmpty()) {
      steps.accept(() -> change(displaced -> routes.put(slice, displaced)));
      slice.clear();
    }
  }

  /** False if one of them is unknown. */
  private boolean move(
      UnpackedPage page, Map<Long, Address> servers, boolean isHint, Consumer<Step> steps) {
    addServers(page, servers);
    var knewAll = new AtomicBoolean(true);
    for (int first = 0; first < page.size(); first += ROUTES_PER_STEP) {
      int from = first;
      int to = Math.min(from + ROUTES_PER_STEP, page.size());
      steps.accept(
          () ->
              change(
                  displaced -> {
                    for (int at = from; at < to; at++) {
                      ShardRoute known = routes.routeOf(page.shardId(at));
                      if (known == null) {
                        knewAll.set(false);
                      } else if (!isHint || page.epoch(at) > known.epoch) {
                        Address server = servers.get(page.incarnation(at));
                        routes.update(known, known.movedTo(page, at, server), displaced);
                      }
                    }
                  }));
    }
    return knewAll.get();
  }

  private List<ShardRoute> routesIn(UnpackedPage page, Map<Long, Address> servers) {
    addServers(page, servers);
    var found = new ArrayList<ShardRoute>(page.size());
    for (int at = 0; at < page.size(); at++) {
      found.add(new ShardRoute(tableId, page, at, servers.get(page.incarnation(at))));
    }
    return found;
  }

  /** By incarnation. Most pages name the same ones. */
  private static void addServers(UnpackedPage page, Map<Long, Address> servers) {
    for (ServerLocation server : page.servers()) {
      if (!servers.containsKey(server.getIncarnation())) {
        servers.put(server.getIncarnation(), ADDRESSES.intern(Address.parse(server.getAddress())));
      }
    }
  }

  private Displaced replaceAll(RouteIndex next) {
    return change(
        displaced -> {
          routes.abandon(displaced);
          routes = next;
        });
  }

  private synchronized Displaced change(Consumer<Displaced> step) {
    var displaced = new Displaced();
    displaced.requests.addAll(waiting);
    waiting.clear();
    step.accept(displaced);
    return displaced;
  }
}
