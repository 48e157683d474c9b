package io.refloat.client.routing;

import io.refloat.client.routing.RequestState.Troubles;
import io.refloat.protocol.Address;
import io.refloat.protocol.data.DroppedFamilies;
import io.refloat.protocol.data.ScanRequest;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One try of a request on one shard. What changes of it belongs to its {@link ServerQueue}. */
final class Attempt {
  final Request request;
  final ShardRoute route;

  /** The lowest leaves its lane first. */
  final long number;

  final long stamp;

  /** Those of the earlier attempts. */
  final Troubles troubles;

  /** Whether it adds to what its server must do: it is new, or follows a call that was lost. */
  final boolean isOffer;

  /** It was sent with no time left, only because its caller had not shown that it still waits. */
  boolean wasUnwanted;

  /** Where it was queued. */
  @Nullable SendQueue lane;

  /** The token that it was sent with. */
  long familySet;

  /** Belongs to its {@link TablePin}. */
  boolean isGuess;

  Attempt(Request request, RequestState state, long stamp) {
    this.request = request;
    this.route = Objects.requireNonNull(state.route());
    this.number =
        request.body instanceof ScanRequest scan && scan.getFollowsShortPage()
            ? Long.MIN_VALUE + request.number
            : request.number;
    this.stamp = stamp;
    this.troubles = state.troubles();
    isOffer = isNew() || state.copies().inDoubt();
  }

  /** Whether this is its request's first try, which nothing has held up so far. */
  boolean isNew() {
    return troubles.equals(Troubles.NONE);
  }

  /** Whether it was held up, and yet has never been told to back off by its present server. */
  boolean hasWaitedForItsShard() {
    return troubles.hasDetoured() && troubles.pauses() == 0;
  }

  Address server() {
    return Objects.requireNonNull(route.server);
  }

  long tableId() {
    return route.tableId;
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

  /** Whether the request still waits on this try, rather than on a later one or on nothing. */
  boolean counts() {
    return request.state.reliesOn(this);
  }

  /** Whether it counts, though the map no longer shows its shard as the request knows it. */
  boolean isOutdated() {
    RequestState state = request.state;
    return state.reliesOn(this) && Objects.requireNonNull(state.route()).isReplaced();
  }
}
