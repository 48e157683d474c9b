package io.refloat.drill.standin;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.refloat.environment.Environment;
import io.refloat.protocol.Routes;
import io.refloat.protocol.wave.WaveRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the calls that some ports get, by method. For any thread. */
public final class CallCounts {
  private final Map<String, Tally> byMethod = new ConcurrentHashMap<>();

  /** The calls of one method, and when by the wall clock the first and the last arrived. */
  public record Tally(long calls, long bytes, long firstMicros, long lastMicros) {
    public Tally plus(Tally other) {
      return new Tally(
          calls + other.calls,
          bytes + other.bytes,
          Math.min(firstMicros, other.firstMicros),
          Math.max(lastMicros, other.lastMicros));
    }
  }

  /** The same handlers, each of which first counts its request. */
  public Routes around(Routes routes) {
    return RouteWrapper.wrap(
        routes,
        new RouteWrapper() {
          @Override
          public <Q, R> CompletableFuture<R> answer(Routes.Route<Q, R> route, Q request) {
            long now = Environment.system().wallMicros();
            int bytes = request instanceof MessageLite message ? message.getSerializedSize() : 0;
            String name =
                request instanceof WaveRequest wave && wave.getSharedCount() == 0
                    ? "passed on within racks"
                    : requireNonNull(route.method().getBareMethodName());
            byMethod.merge(name, new Tally(1, bytes, now, now), Tally::plus);
            return route.handler().apply(request);
          }
        });
  }

  /** Those since the last call. */
  public Map<String, Tally> take() {
    var taken = new TreeMap<String, Tally>();
    List.copyOf(byMethod.keySet()).forEach(name -> taken.put(name, byMethod.remove(name)));
    return taken;
  }
}
