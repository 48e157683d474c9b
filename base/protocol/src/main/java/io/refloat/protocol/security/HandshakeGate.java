package io.refloat.protocol.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.refloat.protocol.security.HandshakeBudget.Turn;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stands before TLS on one accepted connection until its handshake has succeeded, and lets bytes
 * through as the {@link HandshakeBudget} allows. Used only on the connection's thread.
 */
final class HandshakeGate extends ChannelInboundHandlerAdapter {
  /** Several times a long chain of certificates. TLS libraries would keep far more. */
  static final int MOST_BYTES = 32 << 10;

  private static final Duration DEADLINE = Duration.ofSeconds(10);

  private final HandshakeBudget budget;
  private final Queue<Object> events = new ArrayDeque<>();
  private final Queue<ByteBuf> unread = new ArrayDeque<>();
  private @Nullable Future<?> deadline;
  private @Nullable Turn awaited;
  private Object machine = "";
  private long passedBytes;
  private long chargedNanos;

  HandshakeGate(HandshakeBudget budget) {
    this.budget = budget;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (context.channel().remoteAddress() instanceof InetSocketAddress from) {
      machine = from.getAddress();
    }
    deadline =
        context
            .executor()
            .schedule(() -> context.close(), DEADLINE.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** One of them has gRPC set up TLS, which takes memory. That waits for the first turn. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (passedBytes == 0) {
      events.add(event);
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    unread.add((ByteBuf) bytes);
    if (awaited != null) {
      return;
    }
    var turn = new Turn(context.channel().eventLoop(), passedBytes > 0, () -> resume(context));
    if (budget.mayRunOrQueue(machine, turn)) {
      pass(context);
    } else {
      awaited = turn;
      context.channel().config().setAutoRead(false);
    }
  }

  /** TLS would answer it by reading on. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (awaited == null) {
      context.fireChannelReadComplete();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (deadline != null) {
      deadline.cancel(false);
    }
    if (awaited != null) {
      budget.withdraw(machine, awaited);
    }
    while (!unread.isEmpty()) {
      unread.remove().release();
    }
  }

  private void resume(ChannelHandlerContext context) {
    awaited = null;
    if (context.channel().isActive()) {
      pass(context);
      context.channel().config().setAutoRead(true);
      context.pipeline().fireChannelReadComplete();
    }
  }

  private void pass(ChannelHandlerContext context) {
    long start = System.nanoTime();
    while (!events.isEmpty()) {
      context.fireUserEventTriggered(events.remove());
    }
    while (!unread.isEmpty()) {
      ByteBuf bytes = unread.remove();
      passedBytes += bytes.readableBytes();
      context.fireChannelRead(bytes);
    }
    chargedNanos += budget.charge(System.nanoTime() - start);
    SslHandler tls = context.pipeline().get(SslHandler.class);
    if (tls != null && tls.handshakeFuture().isSuccess() && context.channel().isActive()) {
      budget.refund(chargedNanos);
      context.pipeline().remove(this);
    } else if (passedBytes > MOST_BYTES) {
      context.close();
    }
  }
}
