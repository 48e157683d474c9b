package io.refloat.protocol.lanes;

import io.grpc.Attributes;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import io.refloat.protocol.LaneMethod;
import io.refloat.protocol.fairness.Connections;
import io.refloat.protocol.greeting.LaneGreeting;
import io.refloat.protocol.security.AccessRole;
import io.refloat.protocol.security.CertificateHolder;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes lanes on a port that gRPC serves, from other nodes only. The lane of a stream gets a
 * {@linkplain #THREAD thread} that may block. That of a unary method stays on the network's, so it
 * never waits for a disk. Safe to use from any thread.
 */
public final class LanePort implements AutoCloseable {
  /**
   * Among the attributes of a stream that is on a lane: the thread that reads it. Its handler may
   * block in tasks there, and nothing more is read meanwhile. A task that is given from a callback
   * runs once all that had arrived has been read.
   */
  public static final Attributes.Key<Executor> THREAD = Attributes.Key.create("lane-thread");

  final LaneThreads threads = new LaneThreads();
  final LongFunction<@Nullable Runnable> memory;

  private final List<LaneMethod<?, ?>> methods;
  private final boolean hasTls;
  private final Predicate<LaneGreeting> isOfOurs;
  private final Set<Channel> open = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /**
   * Serves {@code methods}. The handler of a unary one is given all of a lane's requests.
   *
   * @param memory sets bytes aside and returns what gives them back, or null if there is no room
   */
  public LanePort(
      List<LaneMethod<?, ?>> methods,
      boolean hasTls,
      Predicate<LaneGreeting> isOfOurs,
      LongFunction<@Nullable Runnable> memory) {
    this.methods = methods;
    this.hasTls = hasTls;
    this.isOfOurs = isOfOurs;
    this.memory = memory;
  }

  /** Prepares the pipeline of a connection that has just been accepted, before TLS is added. */
  public void watch(ChannelPipeline pipeline) {
    if (!methods.isEmpty()) {
      pipeline.addFirst(hasTls ? new LaneDoor.BehindTls(this) : new LaneDoor(this));
    }
  }

  /** What the lane may call, if anything. */
  Optional<LaneMethod<?, ?>> take(Channel channel, LaneGreeting greeting) {
    open.add(channel);
    channel.closeFuture().addListener(done -> open.remove(channel));
    if (closed || (hasTls && !isOfNode(channel)) || !isOfOurs.test(greeting)) {
      return Optional.empty();
    }
    return methods.stream()
        .filter(
            it ->
                it.served().getMethodDescriptor().getFullMethodName().equals(greeting.getMethod()))
        .findFirst();
  }

  /** Its lanes are cut on their own threads, which may read once more before they get to that. */
  boolean isClosed() {
    return closed;
  }

  private static boolean isOfNode(Channel channel) {
    return CertificateHolder.peerOf(channel.pipeline().get(SslHandler.class).engine().getSession())
        .filter(holder -> holder.role() == AccessRole.NODE)
        .isPresent();
  }

  @Override
  public void close() {
    closed = true;
    open.forEach(Connections::cut);
    try {
      threads.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
