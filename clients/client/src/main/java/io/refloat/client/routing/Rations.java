package io.refloat.client.routing;

import io.refloat.protocol.access.OnBehalfOf;
import io.refloat.protocol.data.Refusal;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What one overloaded server has said that it wants: a share of the new requests of some kind,
 * caller and table, for a while. The rest are refused on their caller's thread, where that costs
 * least.
 */
final class Rations {
  /** A gateway's callers share its client, and a server sheds each by itself. */
  private record Key(RequestKind kind, OnBehalfOf caller, String table) {
    Key(Request request) {
      this(request.kind, request.laneKey.behalf(), request.table);
    }
  }

  private record Ration(int perMille, long untilNanos) {}

  private final Map<Key, Ration> rations = new ConcurrentHashMap<>();

  /** The server has shed this request. Returns when its advice ends. */
  long heard(Request request, Refusal shed, long nowNanos) {
    long until = nowNanos + TimeUnit.MILLISECONDS.toNanos(shed.getRetryAfterMillis());
    rations.values().removeIf(it -> nowNanos - it.untilNanos >= 0);
    rations.put(new Key(request), new Ration(shed.getWantedPerMille(), until));
    return until;
  }

  /** Null if the server wants this new request. Otherwise, how long its ration lasts. */
  @Nullable Duration refusalOf(Request request, long nowNanos, RandomGenerator random) {
    Ration ration = rations.get(new Key(request));
    if (ration == null || nowNanos - ration.untilNanos >= 0) {
      return null;
    }
    return random.nextInt(1_000) < ration.perMille
        ? null
        : Duration.ofNanos(ration.untilNanos - nowNanos);
  }
}
