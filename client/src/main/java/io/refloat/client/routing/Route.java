package io.refloat.client.routing;

import io.refloat.protocol.Address;
import io.refloat.protocol.admin.ShardLocation;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One shard as the map last showed it, with the requests that rely on that. */
final class Route {
  final long tableId;
  final long shardId;
  final long epoch;
  final byte[] start;

  /** Empty for the last shard. */
  final byte[] end;

  final ShardLocation.State state;
  final @Nullable Address server;

  private final RequestList requests = new RequestList();
  private boolean replaced;
  private boolean onlyScout;
  private @Nullable Request scout;

  Route(long tableId, ShardLocation location, @Nullable Address server) {
    this.tableId = tableId;
    this.shardId = location.getShardId();
    this.epoch = location.getEpoch();
    this.start = location.getRange().getStart().toByteArray();
    this.end = location.getRange().getEnd().toByteArray();
    this.state = location.getState();
    this.server = server;
    this.onlyScout = state == ShardLocation.State.OPENING;
  }

  /** May be called without the router's lock. */
  boolean endsAfter(byte[] row) {
    return end.length == 0 || Arrays.compareUnsigned(row, end) < 0;
  }

  boolean follows(Route other) {
    return start.length > 0 && Arrays.equals(start, other.end);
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
   * Whether a request may be sent. A shard that is opening would refuse its whole backlog again and
   * again, so only the first request goes, as a scout. The rest do not simply wait for the map to
   * say that it is open, since the coordinator may be slow or away.
   */
  boolean admits(Request request) {
    if (onlyScout && scout == null) {
      scout = request;
    }
    return !onlyScout || request.equals(scout);
  }

  /** Unlists a request that has ended. If it was the scout, returns those that it held back. */
  List<Request> remove(Request request) {
    Objects.requireNonNull(request.placeInRoute).leave();
    if (!request.equals(scout)) {
      return List.of();
    }
    scout = null;
    onlyScout = false;
    return requests.toList().stream().filter(each -> each.attempt == null).toList();
  }

  /** Whether an attempt made by way of {@code earlier} is already going to the right place. */
  boolean sameOwnerAs(Route earlier) {
    return shardId == earlier.shardId && epoch == earlier.epoch && server != null;
  }
}
