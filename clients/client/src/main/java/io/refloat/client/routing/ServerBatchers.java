package io.refloat.client.routing;

import io.refloat.protocol.Address;
import io.refloat.protocol.LingerPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A {@link ServerBatcher} to each server that was called of late, and the pace that they all keep.
 */
final class ServerBatchers {
  /**
   * Callers who add nothing for this long are probably waiting for their answers. One link cannot
   * tell: with hundreds of servers, each often gets nothing for longer even from a busy client.
   */
  private static final long LULL_NANOS = Duration.ofMillis(5).toNanos();

  private static final LingerPolicy UNPACED = new LingerPolicy(0);

  private final Map<Address, ServerBatcher> byServer = new LinkedHashMap<>();
  private final Set<ServerBatcher> withNews = new LinkedHashSet<>();
  private long lastArrivalNanos;

  /** The lane in which to queue a request now. */
  SendQueue laneFor(Address server, Request request, long nowNanos) {
    ServerBatcher link = byServer.computeIfAbsent(server, ServerBatcher::new);
    withNews.add(link);
    lastArrivalNanos = nowNanos;
    return link.laneFor(request);
  }

  /** Notes a new request. Returns the wait before it if that is too long, or else zero. */
  Duration hopelessWait(
      Address server, Request request, boolean loadHasGrown, long nowNanos, long windowNanos) {
    ServerBatcher link = byServer.computeIfAbsent(server, ServerBatcher::new);
    Duration wait = link.offer(request, nowNanos, windowNanos);
    return link.isTooLong(wait, request.table, loadHasGrown, nowNanos, windowNanos)
        ? wait
        : Duration.ZERO;
  }

  /** Counts a call that was made past the lanes, all of whose attempts belong in one. */
  ServerBatcher.Call adopt(Address server, List<Attempt> attempts, long nowNanos) {
    ServerBatcher link = byServer.computeIfAbsent(server, ServerBatcher::new);
    SendQueue lane = link.laneFor(attempts.get(0).request);
    lane.adopt(attempts, nowNanos);
    return new ServerBatcher.Call(link, lane.key.kind(), List.of(lane), attempts);
  }

  /** As {@link SendQueue#isHeldUp}. */
  boolean isHeldUp(Address server, SendQueue.Key lane, long sinceNanos, long nowNanos) {
    ServerBatcher link = byServer.get(server);
    return link != null && link.isHeldUp(lane, sinceNanos, nowNanos);
  }

  /** A reply, or its loss, may have made room in the lanes of {@code call}. */
  void heardOf(ServerBatcher.Call call) {
    withNews.add(call.link());
  }

  /** Time has passed, which may be all that a link was waiting for. */
  void tick(long nowNanos) {
    byServer.values().removeIf(link -> link.isForgettable(nowNanos));
    byServer.values().forEach(ServerBatcher::forgetIdleLanes);
    withNews.addAll(byServer.values());
  }

  /** The calls to make now. A client that has had all its answers starts afresh, and at once. */
  List<ServerBatcher.Call> takeCalls(long nowNanos, int outstanding) {
    LingerPolicy pace =
        nowNanos - lastArrivalNanos >= LULL_NANOS ? UNPACED : new LingerPolicy(outstanding);
    var calls = new ArrayList<ServerBatcher.Call>();
    withNews.forEach(link -> calls.addAll(link.takeCalls(nowNanos, pace)));
    withNews.clear();
    if (outstanding == 0) {
      byServer.values().removeIf(ServerBatcher::isIdle);
    }
    return calls;
  }
}
