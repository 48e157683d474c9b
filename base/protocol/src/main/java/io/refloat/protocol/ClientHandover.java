package io.refloat.protocol;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.refloat.protocol.fairness.Connections;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Moves an accepted connection to {@link EventLoops.Clients} once its certificate has shown that it
 * is no node's, so that no client's work delays a heartbeat or an append.
 *
 * <p>It stands behind TLS, and keeps the end of the handshake from gRPC until the move is over.
 * gRPC therefore only ever knows the connection on its new thread.
 */
final class ClientHandover extends ChannelInboundHandlerAdapter {
  private final SslHandler tls;

  /** No more than the rest of one read, after which the old thread lets the connection go. */
  private final Queue<Object> unread = new ArrayDeque<>();

  private ClientHandover(SslHandler tls) {
    this.tls = tls;
  }

  /** Stands before TLS, which gRPC adds when it sees fit, and puts the handover behind it. */
  static final class Installer extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      ChannelHandlerContext tls = context.pipeline().context(SslHandler.class);
      context.pipeline().addAfter(tls.name(), null, new ClientHandover((SslHandler) tls.handler()));
      context.pipeline().remove(this);
      context.fireChannelRead(bytes);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess())) {
      context.fireUserEventTriggered(event);
    } else if (isOfNode() || !context.channel().isActive()) {
      passOn(context, event);
    } else {
      context.channel().deregister().addListener(left -> join(context, event));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    unread.add(bytes);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    while (!unread.isEmpty()) {
      ReferenceCountUtil.release(unread.remove());
    }
  }

  private boolean isOfNode() {
    return CertificateHolder.peerOf(tls.engine().getSession())
        .filter(holder -> holder.role() == AccessRole.NODE)
        .isPresent();
  }

  private void join(ChannelHandlerContext context, Object handshake) {
    Channel channel = context.channel();
    if (!channel.isOpen()) {
      return;
    }
    EventLoops.Clients.GROUP
        .register(channel)
        .addListener(
            joined -> {
              if (joined.isSuccess() && channel.isActive()) {
                passOn(context, handshake);
                channel.pipeline().fireChannelReadComplete();
              } else {
                Connections.cut(channel);
                // A connection that closes between two threads is not taken apart by either.
                channel.pipeline().fireChannelInactive().fireChannelUnregistered();
              }
            });
  }

  private void passOn(ChannelHandlerContext context, Object handshake) {
    context.fireUserEventTriggered(handshake);
    while (!unread.isEmpty()) {
      context.fireChannelRead(unread.remove());
    }
    context.pipeline().remove(this);
  }
}
