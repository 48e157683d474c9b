package io.refloat.protocol;

import io.grpc.Attributes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells a caller who takes its replies over a slow link from one who has stopped, or only drips.
 * HTTP/2 writes no more than the socket and the caller have room for, so what is written is
 * leaving.
 */
public final class ReplyPace extends ChannelOutboundHandlerAdapter {
  static final Attributes.Key<ReplyPace> OF_CONNECTION = Attributes.Key.create("reply pace");

  /** 2 Mbit/s, at which the largest value leaves well within the timeout of one who waits. */
  private static final long NANOS_PER_BYTE = 4_000;

  /** A socket makes room in bursts. And its buffers take megabytes that nobody has read. */
  private static final long MOST_NANOS_AHEAD = Duration.ofSeconds(4).toNanos();

  private final LongSupplier nanos;

  /** Changed only on the connection's thread. */
  private volatile long keptUntilNanos;

  ReplyPace(LongSupplier nanos) {
    this.nanos = nanos;
    keptUntilNanos = nanos.getAsLong();
  }

  /** For a port's end of a connection that has yet to begin. */
  static void watch(ChannelPipeline pipeline) {
    var pace = new ReplyPace(System::nanoTime);
    Negotiators.attach(pipeline.addFirst(pace), OF_CONNECTION, pace);
  }

  /** How long so much takes at the slowest pace that counts. */
  public static Duration timeFor(long bytes) {
    return Duration.ofNanos(bytes * NANOS_PER_BYTE);
  }

  boolean isKept() {
    return keptUntilNanos - nanos.getAsLong() > 0;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    if (message instanceof ByteBuf bytes) {
      long now = nanos.getAsLong();
      long ahead = Math.max(keptUntilNanos - now, 0) + bytes.readableBytes() * NANOS_PER_BYTE;
      keptUntilNanos = now + Math.min(ahead, MOST_NANOS_AHEAD);
    }
    super.write(context, message, promise);
  }
}
