package io.refloat.client.routing;

import io.refloat.protocol.data.ScanRequest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One try of a request on one shard. Its fields may be read without the router's lock. */
final class Attempt {
  final Request request;

  /** The lowest leaves its lane first. */
  final long number;

  final long shardId;
  final long stamp;

  /** Where it was queued. Used only under the router's lock. */
  @Nullable SendQueue lane;

  private final @Nullable ShardRoute route;

  Attempt(Request request, long shardId) {
    this(request, shardId, request.route);
  }

  /** For a request that may not be listed with its route yet. */
  Attempt(Request request, long shardId, @Nullable ShardRoute route) {
    this.request = request;
    this.number =
        request.body instanceof ScanRequest scan && scan.getFollowsShortPage()
            ? Long.MIN_VALUE + request.number
            : request.number;
    this.shardId = shardId;
    this.stamp = request.stamp;
    this.route = route;
  }

  ShardRoute route() {
    return Objects.requireNonNull(route);
  }

  long tableId() {
    return route().tableId;
  }

  SendQueue lane() {
    return Objects.requireNonNull(lane);
  }

  /** Whether there has been news of the shard since this try was made. */
  boolean isOvertaken() {
    return !Objects.equals(route, request.route);
  }

  /** Whether the request still waits on this try, rather than on a later one or on nothing. */
  @SuppressWarnings("ReferenceEquality")
  boolean counts() {
    return request.attempt == this;
  }
}
