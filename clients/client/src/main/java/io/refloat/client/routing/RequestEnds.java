package io.refloat.client.routing;

import io.refloat.client.routing.RequestFailure.Reason;
import java.time.Duration;
import java.util.Map;

/** Ends requests, and tells their callers of failures. Used only in the router's turns. */
final class RequestEnds {
  static final String DENIED = "permission denied: the certificate's role forbids this";
  static final String ABANDONED = "its caller has given it up";

  private final OutstandingRequests outstanding;
  private final Map<String, ShardMap> maps;
  private final RetryQueue retries;
  private final CombiningLock turns;
  private final Duration shortestHint;
  private boolean closed;

  RequestEnds(
      OutstandingRequests outstanding,
      Map<String, ShardMap> maps,
      RetryQueue retries,
      CombiningLock turns,
      Duration shortestHint) {
    this.outstanding = outstanding;
    this.maps = maps;
    this.retries = retries;
    this.turns = turns;
    this.shortestHint = shortestHint;
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    for (Request each = outstanding.oldest(); each != null; each = outstanding.oldest()) {
      giveUp(each, Reason.CLOSED, "the client was closed");
    }
  }

  void abandon(Request request) {
    Attempt attempt = request.attempt;
    if (!end(request)) {
      return;
    }
    request.abandoned = true;
    if (attempt != null) {
      attempt.lane().abandoned(attempt);
    }
    failIfAbandoned(request);
  }

  /** Not while a call holds it: whoever gave it up counts its memory until it has failed. */
  void failIfAbandoned(Request request) {
    if (request.abandoned && request.inFlight == 0) {
      var failure = new RequestFailure(Reason.CLOSED, ABANDONED, request.mayHaveApplied(), null);
      turns.afterwards(() -> request.result.completeExceptionally(failure));
    }
  }

  /** The drop may have come before the request, so only one that is pinned finds no table. */
  void tableWasReplaced(Request request, long namesake) {
    if (request.pin != null && !request.pin.allows(namesake)) {
      tableWasDropped(request);
    } else {
      giveUp(
          request,
          Reason.TABLE_REPLACED,
          "it may have reached an earlier table named '" + request.table + "'");
    }
  }

  void tableWasDropped(Request request) {
    giveUp(request, Reason.NO_SUCH_TABLE, "table '" + request.table + "' was dropped");
  }

  void giveUp(Request request, Reason reason, String message) {
    fail(request, new RequestFailure(reason, message, request.mayHaveApplied(), null));
  }

  /** Refuses a request that has not been sent, and says how long the backlog before it is. */
  void shed(Request request, String why, Duration backlog) {
    Duration hint = backlog.compareTo(shortestHint) > 0 ? backlog : shortestHint;
    fail(request, new RequestFailure(Reason.OVERLOADED, why, false, hint));
  }

  private void fail(Request request, RequestFailure failure) {
    if (end(request)) {
      turns.afterwards(() -> request.result.completeExceptionally(failure));
    }
  }

  /** Returns false if it had ended already. */
  boolean end(Request request) {
    if (request.ended) {
      return false;
    }
    request.ended = true;
    request.attempt = null;
    outstanding.remove(request);
    ShardRoute route = request.route;
    Request nextScout = route == null ? null : route.remove(request);
    if (nextScout != null && !closed) {
      retries.retryLater(nextScout, nextScout.lastTrouble, Duration.ZERO);
    }
    ShardMap map = maps.get(request.table);
    if (map != null && !map.waiting.isEmpty()) {
      map.waiting.remove(request);
    }
    return true;
  }
}
