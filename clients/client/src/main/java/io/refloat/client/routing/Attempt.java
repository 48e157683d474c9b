package io.refloat.client.routing;

import io.refloat.protocol.data.DroppedFamilies;
import io.refloat.protocol.data.ScanRequest;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One try of a request on one shard. Its fields may be read without the router's lock. */
final class Attempt {
  final Request request;

  /** The lowest leaves its lane first. */
  final long number;

  final long shardId;
  final long stamp;

  final int timesHeldUp;

  /** It was sent with no time left, only because its caller had not shown that it still waits. */
  volatile boolean wasUnwanted;

  /** Where it was queued. Used only under the router's lock. */
  @Nullable SendQueue lane;

  /** The token that it was sent with. */
  volatile long familySet;

  /** Belongs to its {@link TablePin}. */
  boolean isGuess;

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
    this.timesHeldUp = request.timesHeldUp;
    this.route = route;
  }

  ShardRoute route() {
    return Objects.requireNonNull(route);
  }

  long tableId() {
    return route().tableId;
  }

  /** Gives its pin's families, as they stand now, to the message that is being built. */
  void putFamilies(LongConsumer token, Consumer<DroppedFamilies> dropped) {
    if (request.pin != null) {
      KnownFamilies known = request.pin.familiesFor(this);
      familySet = known.token();
      token.accept(known.token());
      if (known.dropped() != null) {
        dropped.accept(known.dropped());
      }
    }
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
