package io.refloat.client.routing;

import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.WatchMapReply;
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
import org.jspecify.annotations.Nullable;

/** This client's copy of one table's shards. */
final class ShardMap {
  final String table;

  /** Requests that came before the first copy did. */
  final Set<Request> waiting = new LinkedHashSet<>();

  private final NavigableMap<byte[], Route> byStart =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private long tableId;
  private long version;

  ShardMap(String table) {
    this.table = table;
  }

  @Nullable Route routeFor(byte[] row) {
    Map.Entry<byte[], Route> entry = byStart.floorEntry(row);
    return entry == null ? null : entry.getValue();
  }

  /** The same without the router's lock. The result holds the row, but may have been replaced. */
  @Nullable Route foresee(byte[] row) {
    Route route = routeFor(row);
    return route != null && route.endsAfter(row) ? route : null;
  }

  WatchMapRequest.Builder whatIsKnown() {
    return WatchMapRequest.newBuilder()
        .setTable(table)
        .setKnownTableId(tableId)
        .setKnownVersion(version);
  }

  /** Takes in news, and returns the requests that must be routed again, oldest first per shard. */
  List<Request> update(WatchMapReply news, long nowNanos) {
    long coldUntilNanos = nowNanos + (news.getWhole() ? 0 : Route.COLD_FOR.toNanos());
    var displaced = news.getWhole() || byStart.isEmpty() ? forget() : new ArrayList<Request>();
    tableId = news.getSchema().getId();
    version = news.getVersion();
    var servers = new HashMap<Long, Address>();
    for (ServerLocation server : news.getServersList()) {
      servers.put(server.getIncarnation(), Address.parse(server.getAddress()));
    }
    for (ShardLocation shard : news.getShardsList()) {
      var route = new Route(tableId, shard, servers.get(shard.getIncarnation()), coldUntilNanos);
      remove(
          route.end.length == 0
              ? byStart.tailMap(route.start)
              : byStart.subMap(route.start, route.end),
          displaced);
      byStart.put(route.start, route);
    }
    return displaced;
  }

  /** Drops the whole copy, and returns every request. */
  List<Request> forget() {
    var displaced = new ArrayList<>(waiting);
    waiting.clear();
    remove(byStart, displaced);
    tableId = 0;
    version = 0;
    return displaced;
  }

  private static void remove(Map<byte[], Route> routes, List<Request> displaced) {
    routes.values().forEach(route -> displaced.addAll(route.replace()));
    routes.clear();
  }
}
