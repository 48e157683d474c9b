package io.refloat.protocol.fairness;

import io.netty.channel.Channel;

/** For those who end a connection against its caller's will. */
public final class Connections {
  /** The event by which a connection that has no streams of HTTP/2 says that it is not idle. */
  public static final Object IN_USE = new Object();

  private Connections() {}

  /** Closes it with all its calls. Safe from any thread, also while it changes its own. */
  public static void cut(Channel channel) {
    if (channel.eventLoop().inEventLoop()) {
      // From the head of the pipeline, or gRPC would first wait for the streams to end.
      channel.unsafe().close(channel.voidPromise());
    } else {
      channel.eventLoop().execute(() -> cut(channel));
    }
  }
}
