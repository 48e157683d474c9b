package io.refloat.console;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.refloat.environment.Environment;
import io.refloat.monitoring.HttpHandler;
import io.refloat.protocol.Network;
import io.refloat.protocol.security.CertificateHolder;
import io.refloat.protocol.security.KeyRedaction;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks each request of a browser, and answers it with a file or from the {@link ConsoleApi}. */
public final class Console implements HttpHandler {
  private static final Logger log = LoggerFactory.getLogger(Console.class);

  /** Most of them only wait for an answer that they share, and must not hold up other questions. */
  private static final int MOST_REQUESTS = 64;

  private final BrowserGuard guard;
  private final ConsoleApi withKeys;

  /** With a cache of its own, in which not even a search finds a key. */
  private final ConsoleApi withoutKeys;

  /**
   * Not virtual threads: the procedure log is written on those, and would wait for a processor
   * while a long answer is encoded. These end when nobody looks.
   */
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          0,
          MOST_REQUESTS,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("console").daemon().factory());

  /**
   * @param activeAddress of the coordinator that was last known to be active, or empty
   */
  public Console(
      ConsoleSettings settings,
      Supplier<String> activeAddress,
      Network network,
      Environment environment) {
    guard = new BrowserGuard(settings.advertised().host());
    Function<Boolean, ConsoleApi> api =
        showsKeys -> {
          var cache = new ReadCache(environment);
          var cluster = new ClusterReader(settings, activeAddress, network, cache, showsKeys);
          return new ConsoleApi(settings, cluster, cache, environment.metrics());
        };
    withKeys = api.apply(true);
    withoutKeys = api.apply(false);
  }

  @Override
  public CompletableFuture<FullHttpResponse> answer(
      HttpRequest request, Optional<CertificateHolder> caller) {
    try {
      return CompletableFuture.supplyAsync(() -> route(request, caller), threads)
          .exceptionally(Console::explain);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.completedFuture(
          Responses.failure(HttpFailure.unavailable("too many requests are waiting already")));
    }
  }

  private FullHttpResponse route(HttpRequest request, Optional<CertificateHolder> peer) {
    guard.requireOwnHost(request.headers(), peer.isPresent());
    var uri = new QueryStringDecoder(request.uri());
    // The coordinator itself hides keys from each viewer of the busiest rows.
    Optional<CertificateHolder> caller =
        uri.rawPath().equals("/api/top") ? peer : peer.map(withKeys::asViewer);
    ConsoleApi api =
        caller.map(it -> it.role().includes(KeyRedaction.SEES_KEYS)).orElse(true)
            ? withKeys
            : withoutKeys;
    if (request.method().equals(HttpMethod.POST)) {
      BrowserGuard.requireNoForeignPage(request.headers());
      BrowserGuard.requireOwnPage(request.headers(), caller.isPresent());
      return Responses.json(api.post(uri, caller));
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      throw new HttpFailure(HttpResponseStatus.METHOD_NOT_ALLOWED, "that method is not served");
    }
    // Any page may link to the console: an alert does, and so does another coordinator's console.
    if (!uri.rawPath().startsWith("/api/")) {
      return Responses.asset(uri.rawPath());
    }
    BrowserGuard.requireNoForeignPage(request.headers());
    return Responses.json(api.get(uri, caller));
  }

  private static FullHttpResponse explain(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return Responses.failure(
        switch (cause) {
          case HttpFailure failure -> failure;
          case IllegalArgumentException _ ->
              new HttpFailure(HttpResponseStatus.BAD_REQUEST, "a parameter is malformed");
          case null, default -> {
            log.warn("The console could not answer", thrown);
            yield new HttpFailure(
                HttpResponseStatus.INTERNAL_SERVER_ERROR, "a bug; see the coordinator's log");
          }
        });
  }
}
