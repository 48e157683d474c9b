package io.refloat.client.routing;

import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ShardLocation;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One shard as the map last showed it, with the requests that rely on that. */
final class ShardRoute {
  final long tableId;
  final long shardId;
  final long epoch;
  final byte[] start;

  /** Empty for the last shard. */
  final byte[] end;

  final ShardLocation.State state;
  final @Nullable Address server;

  /** Just above the horizon that the shard last told of. */
  long lowestStamp;

  private final RequestList requests = new RequestList();
  private volatile boolean replaced;

  /** Why the shard is thought not to serve, or null if it is thought to. */
  private volatile @Nullable String away;

  private @Nullable Request scout;
  private boolean hasServed;

  ShardRoute(long tableId, ShardLocation location, @Nullable Address server) {
    this.tableId = tableId;
    this.shardId = location.getShardId();
    this.epoch = location.getEpoch();
    this.start = location.getRange().getStart().toByteArray();
    this.end = location.getRange().getEnd().toByteArray();
    this.state = location.getState();
    this.server = server;
  }

  private ShardRoute(ShardRoute earlier, ShardLocation location, @Nullable Address server) {
    this.tableId = earlier.tableId;
    this.shardId = earlier.shardId;
    this.epoch = location.getEpoch();
    this.start = earlier.start;
    this.end = earlier.end;
    this.state = location.getState();
    this.server = server;
  }

  /** The same shard at a location that has no range. */
  ShardRoute movedTo(ShardLocation location, @Nullable Address next) {
    return new ShardRoute(this, location, next);
  }

  /** May be called without the router's lock. */
  boolean endsAfter(byte[] row) {
    return end.length == 0 || Arrays.compareUnsigned(row, end) < 0;
  }

  boolean follows(ShardRoute other) {
    return start.length > 0 && Arrays.equals(start, other.end);
  }

  /** May be called without the router's lock. */
  boolean seemsToServe() {
    return !replaced && away == null;
  }

  boolean isReplaced() {
    return replaced;
  }

  /** Notes that the map no longer shows this, and returns the requests that relied on it. */
  List<Request> replace() {
    replaced = true;
    return requests.toList();
  }

  /** Lists a request here, and nowhere else. */
  void add(Request request) {
    if (!equals(request.route)) {
      if (request.placeInRoute != null) {
        request.placeInRoute.leave();
      }
      request.route = this;
      request.placeInRoute = requests.add(request);
    }
  }

  /**
   * Whether a request may be sent. A shard that is opening, or whose server is away, would refuse
   * its whole backlog again and again, at the cost of the processors that must bring it back. So
   * only one request goes, as a scout. The rest do not simply wait for news from the map, since the
   * coordinator may be slow or away.
   */
  boolean admits(Request request) {
    if (away != null && scout == null) {
      scout = request;
    }
    return away == null || request.equals(scout);
  }

  /** Whether the map calls it opening, and it has answered no request since. */
  boolean isOpening() {
    return state == ShardLocation.State.OPENING && !hasServed;
  }

  /** Why requests are not being sent. */
  String trouble() {
    return away != null ? away : "its shard is " + state.name().toLowerCase(Locale.ROOT);
  }

  /** The shard did not serve a request, and would serve no other. */
  void foundAway(String why) {
    away = why;
  }

  /** The shard has taken a request. If that was the scout, returns those that it held back. */
  List<Request> foundServing(Request request) {
    hasServed = true;
    if (!request.equals(scout)) {
      return List.of();
    }
    scout = null;
    away = null;
    return heldBack();
  }

  /**
   * Unlists a request that has ended. If it was the scout and has found out nothing, returns the
   * next: the newest, which will be last to run out of time.
   */
  @Nullable Request remove(Request request) {
    Objects.requireNonNull(request.placeInRoute).leave();
    if (!request.equals(scout)) {
      return null;
    }
    List<Request> waiting = heldBack();
    scout = waiting.isEmpty() ? null : waiting.get(waiting.size() - 1);
    return scout;
  }

  private List<Request> heldBack() {
    return requests.toList().stream().filter(each -> each.attempt == null).toList();
  }

  /** Whether an attempt made by way of {@code earlier} is already going to the right place. */
  boolean sameOwnerAs(ShardRoute earlier) {
    return shardId == earlier.shardId && epoch == earlier.epoch && server != null;
  }
}
