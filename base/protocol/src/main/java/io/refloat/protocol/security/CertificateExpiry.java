package io.refloat.protocol.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.refloat.environment.Environment;
import io.refloat.protocol.fairness.Connections;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Ends one connection when the certificate of either end expires. TLS looks at the dates only in a
 * full handshake: neither while a connection lasts, nor when a session is resumed. For the same
 * reason it hands the connection to {@link Revocation}.
 *
 * <p>The end that serves gives notice first. The caller's calls are finished and its next ones make
 * a new connection, so a certificate that has been renewed takes over without a failure.
 *
 * <p>It stands before TLS in the pipeline. It reads the wall clock once, so that a clock that jumps
 * breaks no connection.
 */
final class CertificateExpiry extends ChannelInboundHandlerAdapter {
  /** Notice is given at most this long before the end, and within the last half of the time. */
  private static final Duration LONGEST_NOTICE = Duration.ofMinutes(10);

  /** With less time left, another connection is not worth its handshake. */
  private static final Duration SHORTEST_NOTICE = Duration.ofSeconds(1);

  private final Instant ownExpiry;
  private final boolean givesNotice;
  private final Revocation revocation;

  CertificateExpiry(Instant ownExpiry, boolean givesNotice, Revocation revocation) {
    this.revocation = revocation;
    this.ownExpiry = ownExpiry;
    this.givesNotice = givesNotice;
  }

  /** gRPC adds TLS to the pipeline when it sees fit, but before anything is read. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    SslHandler tls = context.pipeline().get(SslHandler.class);
    Channel channel = context.channel();
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.isSuccess()) {
                Instant peers = CertificateHolder.expiryOf(tls.engine().getSession());
                endAt(channel, peers.isBefore(ownExpiry) ? peers : ownExpiry);
                revocation.watch(channel, tls);
              }
            });
    context.pipeline().remove(this);
    context.fireChannelRead(bytes);
  }

  private void endAt(Channel channel, Instant expiry) {
    long millisLeft = Duration.between(Instant.now(), expiry).toMillis();
    Runnable cut = () -> Connections.cut(channel);
    if (millisLeft <= 0) {
      cut.run();
      return;
    }
    whileOpen(channel, millisLeft, cut);
    long notice = Math.min(millisLeft / 2, LONGEST_NOTICE.toMillis());
    if (givesNotice && notice >= SHORTEST_NOTICE.toMillis()) {
      // Nodes share a certificate, and should not all connect again in one instant.
      long drawn = Environment.system().random().nextLong(notice / 2, notice);
      whileOpen(channel, millisLeft - drawn, channel::close);
    }
  }

  private static void whileOpen(Channel channel, long afterMillis, Runnable action) {
    Future<?> alarm = channel.eventLoop().schedule(action, afterMillis, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(closed -> alarm.cancel(false));
  }
}
