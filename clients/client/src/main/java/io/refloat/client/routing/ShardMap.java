package io.refloat.client.routing;

import com.google.protobuf.ByteString;
import io.refloat.protocol.Address;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.MapPage;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.WatchMapRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This client's copy of one table's shards. */
final class ShardMap {
  /** About a millisecond's work, for which the answers from all other shards wait. */
  private static final int ROUTES_PER_TURN = 256;

  final String table;

  /** Requests that came before the first copy did. */
  final Set<Request> waiting = new LinkedHashSet<>();

  private final Map<SendQueue.Key, PeakThroughput> loads = new HashMap<>();

  private volatile NavigableMap<byte[], ShardRoute> byStart = noRoutes();

  // Used by one update at a time, and between updates to ask for the next.
  private long tableId;
  private long version;

  /** A part of an update, after which every row has a route again. */
  interface Step {
    /** Returns the requests that must be routed again, oldest first per shard. */
    List<Request> take();
  }

  ShardMap(String table) {
    this.table = table;
  }

  /** Only in the router's turns. */
  PeakThroughput loadOf(Request request) {
    return loads.computeIfAbsent(request.laneKey, key -> new PeakThroughput());
  }

  @Nullable ShardRoute routeFor(byte[] row) {
    Map.Entry<byte[], ShardRoute> entry = byStart.floorEntry(row);
    return entry == null ? null : entry.getValue();
  }

  /** The same without the router's lock. The result holds the row, but may have been replaced. */
  @Nullable ShardRoute foresee(byte[] row) {
    ShardRoute route = routeFor(row);
    return route != null && route.endsAfter(row) ? route : null;
  }

  WatchMapRequest.Builder whatIsKnown() {
    return WatchMapRequest.newBuilder()
        .setTable(table)
        .setKnownTableId(tableId)
        .setKnownVersion(version);
  }

  /**
   * Takes in news. Called without the router's lock, it does all that it can so, and gives the rest
   * to {@code inTurn} in short steps.
   */
  void update(MapUpdate news, Consumer<Step> inTurn) {
    version = 0; // if this throws half way, only a whole map will mend the copy
    if (news.whole() || byStart.isEmpty()) {
      tableId = news.schema().getId();
      NavigableMap<byte[], ShardRoute> whole = noRoutes();
      news.pages().forEach(page -> put(routesIn(page), whole));
      inTurn.accept(() -> replaceAll(whole));
    } else {
      updateInSlices(news.pages(), inTurn);
    }
    version = news.version();
  }

  /** Drops the whole copy, and returns every request. */
  List<Request> forget() {
    return replaceAll(noRoutes());
  }

  /** Neighbours stay in one slice, since it may take both to cover a shard that they replace. */
  private void updateInSlices(List<ByteString> pages, Consumer<Step> inTurn) {
    var slice = new ArrayList<ShardRoute>();
    for (ByteString page : pages) {
      for (ShardRoute route : routesIn(page)) {
        if (slice.size() >= ROUTES_PER_TURN && !route.follows(slice.get(slice.size() - 1))) {
          inTurn.accept(() -> put(slice, byStart));
          slice.clear();
        }
        slice.add(route);
      }
    }
    inTurn.accept(() -> put(slice, byStart));
  }

  private List<ShardRoute> routesIn(ByteString packed) {
    MapPage page = MapPages.unpack(packed);
    var servers = new HashMap<Long, Address>();
    for (ServerLocation server : page.getServersList()) {
      servers.put(server.getIncarnation(), Address.parse(server.getAddress()));
    }
    var routes = new ArrayList<ShardRoute>(page.getShardsCount());
    for (ShardLocation shard : page.getShardsList()) {
      routes.add(new ShardRoute(tableId, shard, servers.get(shard.getIncarnation())));
    }
    return routes;
  }

  private List<Request> replaceAll(NavigableMap<byte[], ShardRoute> routes) {
    var displaced = new ArrayList<>(waiting);
    waiting.clear();
    byStart.values().forEach(route -> displaced.addAll(route.replace()));
    byStart = routes;
    return displaced;
  }

  private static List<Request> put(List<ShardRoute> routes, NavigableMap<byte[], ShardRoute> into) {
    var displaced = new ArrayList<Request>();
    for (ShardRoute route : routes) {
      Map<byte[], ShardRoute> overlapped =
          route.end.length == 0 ? into.tailMap(route.start) : into.subMap(route.start, route.end);
      overlapped.values().forEach(old -> displaced.addAll(old.replace()));
      overlapped.clear();
      into.put(route.start, route);
    }
    return displaced;
  }

  private static NavigableMap<byte[], ShardRoute> noRoutes() {
    return new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  }
}
