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
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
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

  private volatile RouteIndex routes = new RouteIndex();

  // Used by one update at a time, and between updates to ask for the next.
  private long tableId;
  private long version;
  private long hintNumber;

  /** A part of an update, after which every row has a route again. */
  interface Step {
    /** Returns the requests that must be routed again, oldest first per shard. */
    List<Request> take();
  }

  ShardMap(String table) {
    this.table = table;
  }

  /** Only in the router's turns. */
  PeakThroughput loadOf(SendQueue.Key lane) {
    return loads.computeIfAbsent(lane, key -> new PeakThroughput());
  }

  @Nullable ShardRoute routeFor(byte[] row) {
    return routes.atOrBelow(row);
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
        .setKnownVersion(version)
        .setAcceptsColumns(true)
        .setHintNumber(hintNumber);
  }

  /**
   * Takes in news. Called without the router's lock, it does all that it can so, and gives the rest
   * to {@code inTurn} in short steps.
   */
  void update(MapUpdate news, Consumer<Step> inTurn) {
    version = 0; // if this throws half way, only a whole map will mend the copy
    boolean isComplete = true;
    if (news.whole() || routes.isEmpty()) {
      tableId = news.schema().getId();
      hintNumber = 0;
      var whole = new RouteIndex();
      for (ByteString packed : news.pages()) {
        MapPage page = MapPages.unpack(packed);
        if (page.getById()) {
          return;
        }
        whole.put(routesIn(page));
      }
      inTurn.accept(() -> replaceAll(whole));
    } else {
      isComplete = updateInSlices(news, inTurn) || news.hintNumber() != 0;
    }
    hintNumber = Math.max(hintNumber, news.hintNumber());
    version = isComplete ? news.version() : 0;
  }

  /** Drops the whole copy, and returns every request. */
  List<Request> forget() {
    return replaceAll(new RouteIndex());
  }

  /**
   * Neighbours stay in one slice, since it may take both to cover a shard that they replace.
   *
   * @return false if it named a shard by an id that is not known here
   */
  private boolean updateInSlices(MapUpdate news, Consumer<Step> inTurn) {
    var slice = new ArrayList<ShardRoute>();
    boolean knewAll = true;
    for (ByteString packed : news.pages()) {
      MapPage page = MapPages.unpack(packed);
      if (page.getById()) {
        put(slice, inTurn);
        knewAll &= move(page, news.hintNumber() != 0, inTurn);
        continue;
      }
      for (ShardRoute route : routesIn(page)) {
        if (slice.size() >= ROUTES_PER_TURN && !route.follows(slice.get(slice.size() - 1))) {
          put(slice, inTurn);
        }
        slice.add(route);
      }
    }
    put(slice, inTurn);
    return knewAll;
  }

  private void put(List<ShardRoute> slice, Consumer<Step> inTurn) {
    if (!slice.isEmpty()) {
      inTurn.accept(() -> routes.put(slice));
      slice.clear();
    }
  }

  /** False if one of them is unknown. */
  private boolean move(MapPage page, boolean isHint, Consumer<Step> inTurn) {
    Map<Long, Address> servers = serversIn(page);
    var knewAll = new AtomicBoolean(true);
    for (int from = 0; from < page.getShardsCount(); from += ROUTES_PER_TURN) {
      List<ShardLocation> slice =
          page.getShardsList()
              .subList(from, Math.min(from + ROUTES_PER_TURN, page.getShardsCount()));
      inTurn.accept(
          () -> {
            var displaced = new ArrayList<Request>();
            for (ShardLocation shard : slice) {
              RouteIndex.Slot slot = routes.slotOf(shard.getShardId());
              if (slot == null) {
                knewAll.set(false);
              } else if (!isHint || shard.getEpoch() > slot.route().epoch) {
                slot.update(
                    slot.route().movedTo(shard, servers.get(shard.getIncarnation())), displaced);
              }
            }
            return displaced;
          });
    }
    return knewAll.get();
  }

  private List<ShardRoute> routesIn(MapPage page) {
    Map<Long, Address> servers = serversIn(page);
    var found = new ArrayList<ShardRoute>(page.getShardsCount());
    for (ShardLocation shard : page.getShardsList()) {
      found.add(new ShardRoute(tableId, shard, servers.get(shard.getIncarnation())));
    }
    return found;
  }

  private static Map<Long, Address> serversIn(MapPage page) {
    var servers = new HashMap<Long, Address>();
    for (ServerLocation server : page.getServersList()) {
      servers.put(server.getIncarnation(), Address.parse(server.getAddress()));
    }
    return servers;
  }

  private List<Request> replaceAll(RouteIndex next) {
    var displaced = new ArrayList<>(waiting);
    waiting.clear();
    routes.abandon(displaced);
    routes = next;
    return displaced;
  }
}
