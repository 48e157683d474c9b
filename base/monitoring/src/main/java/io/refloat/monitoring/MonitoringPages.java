package io.refloat.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.refloat.protocol.security.CertificateHolder;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the first request of one connection. No page of its own changes anything, or repeats any
 * input.
 */
final class MonitoringPages extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger log = LoggerFactory.getLogger(MonitoringPages.class);
  private static final String TEXT = "text/plain; version=0.0.4; charset=utf-8";
  private static final Set<String> OWN_PATHS = Set.of("/metrics", "/health", "/ready");

  private final PrometheusMetrics metrics;
  private final Optional<HttpHandler> otherPaths;
  private boolean answered;

  MonitoringPages(PrometheusMetrics metrics, Optional<HttpHandler> otherPaths) {
    this.metrics = metrics;
    this.otherPaths = otherPaths;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext connection, HttpObject part) {
    if (part instanceof HttpRequest request && !answered) {
      answered = true;
      answer(connection, request)
          .whenComplete(
              (response, failure) -> {
                if (failure == null) {
                  send(connection, response);
                } else {
                  exceptionCaught(connection, failure);
                }
              });
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext connection, Throwable failure) {
    log.debug("Closing {}", connection.channel(), failure);
    connection.close();
  }

  private CompletableFuture<FullHttpResponse> answer(
      ChannelHandlerContext connection, HttpRequest request) {
    Optional<SslHandler> tls = Optional.ofNullable(connection.pipeline().get(SslHandler.class));
    Optional<CertificateHolder> caller =
        tls.flatMap(it -> CertificateHolder.peerOf(it.engine().getSession()));
    if (tls.isPresent() && caller.isEmpty()) {
      return completedFuture(page(HttpResponseStatus.FORBIDDEN, "the certificate has no role\n"));
    }
    if (request.decoderResult().isFailure()) {
      return completedFuture(page(HttpResponseStatus.BAD_REQUEST, "that is not HTTP\n"));
    }
    String path = new QueryStringDecoder(request.uri()).rawPath();
    return otherPaths.isPresent() && !OWN_PATHS.contains(path)
        ? otherPaths.get().answer(request, caller)
        : completedFuture(ownPage(request, path));
  }

  private FullHttpResponse ownPage(HttpRequest request, String path) {
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return page(HttpResponseStatus.METHOD_NOT_ALLOWED, "only GET and HEAD are served\n");
    }
    return switch (path) {
      case "/metrics" -> page(HttpResponseStatus.OK, metrics.scrape());
      case "/health" -> page(HttpResponseStatus.OK, "alive\n");
      case "/ready" ->
          metrics.isReady()
              ? page(HttpResponseStatus.OK, "ready\n")
              : page(HttpResponseStatus.SERVICE_UNAVAILABLE, "not ready\n");
      default -> page(HttpResponseStatus.NOT_FOUND, "there are /metrics, /health and /ready\n");
    };
  }

  private static FullHttpResponse page(HttpResponseStatus status, String text) {
    byte[] body = text.getBytes(UTF_8);
    var response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, TEXT);
    return response;
  }

  private static void send(ChannelHandlerContext connection, FullHttpResponse response) {
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes())
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    connection.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }
}
