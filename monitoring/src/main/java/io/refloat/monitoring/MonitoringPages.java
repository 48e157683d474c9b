package io.refloat.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the first request of one connection. No page changes anything, or repeats any input. */
final class MonitoringPages extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger log = LoggerFactory.getLogger(MonitoringPages.class);
  private static final String TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private final PrometheusMetrics metrics;
  private boolean answered;

  MonitoringPages(PrometheusMetrics metrics) {
    this.metrics = metrics;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext connection, HttpObject part) {
    if (part instanceof HttpRequest request && !answered) {
      answered = true;
      FullHttpResponse response =
          mayRead(connection)
              ? answer(request)
              : page(HttpResponseStatus.FORBIDDEN, "the certificate has no role\n");
      connection.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext connection, Throwable failure) {
    log.debug("Closing {}", connection.channel(), failure);
    connection.close();
  }

  private static boolean mayRead(ChannelHandlerContext connection) {
    SslHandler tls = connection.pipeline().get(SslHandler.class);
    return tls == null || CertificateHolder.peerOf(tls.engine().getSession()).isPresent();
  }

  private FullHttpResponse answer(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return page(HttpResponseStatus.BAD_REQUEST, "that is not HTTP\n");
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return page(HttpResponseStatus.METHOD_NOT_ALLOWED, "only GET and HEAD are served\n");
    }
    return switch (new QueryStringDecoder(request.uri()).rawPath()) {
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
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, TEXT)
        .set(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    return response;
  }
}
