package io.refloat.protocol.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.refloat.protocol.fairness.Connections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Keeps one process's connections, in and out, free of the holders who have been revoked. */
final class Revocation {
  private final Predicate<CertificateHolder> revoked;
  private final Map<Channel, CertificateHolder> holders = new ConcurrentHashMap<>();

  Revocation(Predicate<CertificateHolder> revoked) {
    this.revoked = revoked;
  }

  /** Takes in a connection whose handshake has just succeeded, on its thread. */
  void watch(Channel channel, SslHandler tls) {
    CertificateHolder.peerOf(tls.engine().getSession())
        .ifPresent(holder -> watch(channel, tls, holder));
  }

  private void watch(Channel channel, SslHandler tls, CertificateHolder holder) {
    // Noted before the list is read, so that a list that changes meanwhile cannot miss it.
    holders.put(channel, holder);
    channel.closeFuture().addListener(closed -> holders.remove(channel));
    if (revoked.test(holder)) {
      channel.pipeline().addAfter(channel.pipeline().context(tls).name(), null, new Discard());
      Connections.cut(channel);
    }
  }

  /** Called after the list has changed. */
  void cutTheRevoked() {
    holders.forEach(
        (channel, holder) -> {
          if (revoked.test(holder)) {
            Connections.cut(channel);
          }
        });
  }

  /** A request may have come in the same read as the end of the handshake. */
  private static final class Discard extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      ReferenceCountUtil.release(bytes);
    }
  }
}
