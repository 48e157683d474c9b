package io.refloat.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import io.refloat.protocol.fairness.Connections;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Moves an accepted connection to the threads for nodes or to those for clients, so that no
 * client's work delays a heartbeat or an append. Its certificate says which, or else its {@link
 * ConnectionMark}. One that is marked as patient goes to the loop of the port's {@link Beat}.
 *
 * <p>It keeps from gRPC the event on which that would begin, until the move is over. gRPC therefore
 * only ever knows the connection on its new thread.
 */
final class ConnectionHandover extends ChannelInboundHandlerAdapter {
  /** Set on each connection of a port that keeps a beat. */
  static final AttributeKey<EventLoopGroup> BEAT_LOOP = AttributeKey.valueOf("beat-loop");

  private final @Nullable SslHandler tls;
  private final Queue<Object> events = new ArrayDeque<>();

  /** No more than the rest of one read, after which the old thread lets the connection go. */
  private final Queue<Object> unread = new ArrayDeque<>();

  private boolean isOfNode;
  private boolean isMoving;

  private ConnectionHandover(@Nullable SslHandler tls) {
    this.tls = tls;
  }

  static ConnectionHandover withoutTls() {
    return new ConnectionHandover(null);
  }

  /** Stands before TLS, which gRPC adds when it sees fit, and puts the handover behind it. */
  static final class Installer extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      ChannelHandlerContext tls = context.pipeline().context(SslHandler.class);
      context
          .pipeline()
          .addAfter(tls.name(), null, new ConnectionHandover((SslHandler) tls.handler()));
      context.pipeline().remove(this);
      context.fireChannelRead(bytes);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (tls == null) {
      events.add(event);
    } else if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      events.add(event);
      isOfNode = isOfNode(tls);
      if (!context.channel().hasAttr(BEAT_LOOP)) {
        move(context, null);
      }
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    unread.add(bytes);
    if (!isMoving) {
      var first = (ByteBuf) bytes;
      isOfNode |= tls == null && ConnectionMark.NODE.isIn(first);
      move(
          context,
          ConnectionMark.PATIENT.isIn(first) ? context.channel().attr(BEAT_LOOP).get() : null);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    while (!unread.isEmpty()) {
      ReferenceCountUtil.release(unread.remove());
    }
  }

  private static boolean isOfNode(SslHandler tls) {
    return CertificateHolder.peerOf(tls.engine().getSession())
        .filter(holder -> holder.role() == AccessRole.NODE)
        .isPresent();
  }

  /**
   * On a port without threads of its own, nodes stay where they are. So do clients that no
   * certificate shows, unless they are patient.
   */
  private void move(ChannelHandlerContext context, @Nullable EventLoopGroup beatLoop) {
    isMoving = true;
    Channel channel = context.channel();
    boolean hasOwnThreads = channel.eventLoop().parent() instanceof EventLoops.Serving;
    boolean stays = !hasOwnThreads && beatLoop == null && (isOfNode || tls == null);
    if (stays || !channel.isActive()) {
      passOn(context);
    } else {
      EventLoopGroup threads = beatLoop != null ? beatLoop : usualThreadsFor(channel);
      channel.deregister().addListener(left -> join(context, threads));
    }
  }

  private EventLoopGroup usualThreadsFor(Channel channel) {
    return isOfNode ? EventLoops.Port.GROUP : EventLoops.Clients.takeOn(channel);
  }

  private void join(ChannelHandlerContext context, EventLoopGroup threads) {
    Channel channel = context.channel();
    if (!channel.isOpen()) {
      return;
    }
    threads
        .register(channel)
        .addListener(
            joined -> {
              if (joined.isSuccess() && channel.isActive()) {
                passOn(context);
                channel.pipeline().fireChannelReadComplete();
              } else {
                Connections.cut(channel);
                // A connection that closes between two threads is not taken apart by either.
                channel.pipeline().fireChannelInactive().fireChannelUnregistered();
              }
            });
  }

  private void passOn(ChannelHandlerContext context) {
    while (!events.isEmpty()) {
      context.fireUserEventTriggered(events.remove());
    }
    while (!unread.isEmpty()) {
      context.fireChannelRead(unread.remove());
    }
    context.pipeline().remove(this);
  }
}
