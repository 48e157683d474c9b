package io.refloat.monitoring;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.refloat.protocol.security.CertificateHolder;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Answers the paths that an {@link HttpPort} does not serve itself. */
public interface HttpHandler {
  /**
   * Called on the port's thread, which must not be blocked. A request's body is never read.
   *
   * @param caller empty only where the port has no TLS
   */
  CompletableFuture<FullHttpResponse> answer(
      HttpRequest request, Optional<CertificateHolder> caller);
}
