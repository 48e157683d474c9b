package io.refloat.protocol;

import io.grpc.Status;
import io.refloat.environment.Metrics;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Counts and times the calls of one method, from the parsed request to the handler's answer. */
final class CallMeter<Q, R> implements Function<Q, CompletableFuture<R>> {
  private final Routes.Route<Q, R> route;
  private final Metrics metrics;
  private final String method;

  /** Made at the first call: most methods of a standby or a follower are never called. */
  private volatile Metrics.@Nullable Timer timer;

  CallMeter(Routes.Route<Q, R> route, Metrics metrics) {
    String name = route.method().getFullMethodName();
    this.route = route;
    this.metrics = metrics;
    this.method = name.substring(name.lastIndexOf('.') + 1);
  }

  /** The route with its calls counted. Whoever calls the plain one tells {@link #ended} itself. */
  Routes.Route<Q, R> metered() {
    return new Routes.Route<>(route.method(), route.arrivingBytes(), route.hasRoom(), this);
  }

  @Override
  public CompletableFuture<R> apply(Q request) {
    long start = System.nanoTime();
    CompletableFuture<R> reply = route.answer(request);
    reply.whenComplete((value, failure) -> ended(System.nanoTime() - start, failure));
    return reply;
  }

  void ended(long nanos, @Nullable Throwable failure) {
    Metrics.Timer known = timer;
    if (known == null) {
      String help = "How long calls took to answer. Some are held on purpose until there is news.";
      known = metrics.timer("refloat_rpc_seconds", help, "method", method);
      timer = known;
    }
    known.recordNanos(nanos);
    if (failure != null) {
      String code = Status.fromThrowable(failure).getCode().name();
      String help = "Calls that were answered with an error.";
      metrics.counter("refloat_rpc_errors_total", help, "method", method, "code", code).increment();
    }
  }
}
