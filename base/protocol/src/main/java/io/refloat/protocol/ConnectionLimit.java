package io.refloat.protocol;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.ServerCredentials;
import io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2Stream;
import io.refloat.protocol.fairness.Connections;
import io.refloat.protocol.sockets.FileDescriptors;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * Bounds the connections to one port, and their open streams together. Both cost memory before any
 * request has arrived, and gRPC limits only the streams of each connection.
 *
 * <p>Refusing whoever comes last would let one caller keep all others out. So one connection too
 * many closes the one that has been idle for longest, and one stream too many closes the connection
 * that has the most. Either is of the machine that has the most. To its caller that is a broken
 * connection like any other.
 *
 * <p>A closed connection lets go of its streams only once its thread has read from all the others,
 * and they count until then. While they overfill the port, nobody may open more than its part of a
 * small reserve.
 *
 * <p>It also bounds the bytes that lie unread. A caller may send a whole window on a stream that is
 * not being read, and gRPC keeps them where no {@link StreamGuard} sees them.
 *
 * <p>And it bounds the buffers themselves, in the same way as the streams. A call that has been
 * refused or reset is counted by nobody else, but gathers bytes until its thread gets round to it.
 */
final class ConnectionLimit {
  /** Several times what a connection or a stream holds, so that they take a part of the heap. */
  private static final int HEAP_PER_CONNECTION = 64 << 10;

  private static final int HEAP_PER_STREAM = 32 << 10;

  /** The reserve of streams is the limit divided by this. */
  private static final int STREAMS_PER_SPARE = 4;

  /** And that of buffers by this. */
  static final int BUFFER_BYTES_PER_SPARE = 16;

  private final long mostConnections;
  private final long mostStreams;
  private final long mostUnreadBytes;
  private final long mostBufferBytes;

  /** Of closed connections too. */
  private final AtomicLong bufferBytes = new AtomicLong();

  // Guarded by this, as are the connections' counts. All have the least recently used first.
  private final Set<Connection> open = new LinkedHashSet<>();
  private final Set<Connection> idle = new LinkedHashSet<>();

  /** Those that have never had a stream, as no stranger's has. They are the first to go. */
  private final Set<Connection> unused = new LinkedHashSet<>();

  /** No longer open, but their streams are still in memory. */
  private final Set<Connection> closing = new HashSet<>();

  private final Multiset<Object> machines = HashMultiset.create();
  private long streams;
  private long closingStreams;
  private long unreadBytes;

  ConnectionLimit(long mostConnections, long mostStreams) {
    this(mostConnections, mostStreams, BufferShares.UNREAD);
  }

  ConnectionLimit(long mostConnections, long mostStreams, long mostUnreadBytes) {
    this(mostConnections, mostStreams, mostUnreadBytes, BufferShares.INBOUND);
  }

  ConnectionLimit(
      long mostConnections, long mostStreams, long mostUnreadBytes, long mostBufferBytes) {
    this.mostBufferBytes = mostBufferBytes;
    this.mostUnreadBytes = mostUnreadBytes;
    this.mostConnections = mostConnections;
    this.mostStreams = mostStreams;
  }

  /** What suits this process's heap, but never less than one connection may have. */
  static ConnectionLimit forHeap(int streamsOfOne) {
    long heap = Runtime.getRuntime().maxMemory();
    return new ConnectionLimit(
        heap / HEAP_PER_CONNECTION, Math.max(heap / HEAP_PER_STREAM, streamsOfOne));
  }

  ServerCredentials around(ProtocolNegotiator negotiator) {
    return InternalNettyServerCredentials.create(Negotiators.preparing(negotiator, this::watch));
  }

  private void watch(ChannelPipeline pipeline, GrpcHttp2ConnectionHandler http2) {
    var connection = new Connection(pipeline.channel(), http2);
    http2.connection().addListener(connection);
    pipeline.addFirst(
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelReadComplete(ChannelHandlerContext context) {
            context.fireChannelReadComplete();
            long unread = connection.frames.unreadBytes();
            if (unread != connection.unreadBytes) {
              countUnread(connection, unread);
            }
          }

          @Override
          public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (Connections.IN_USE.equals(event)) {
              count(connection, 1);
            }
            context.fireUserEventTriggered(event);
          }

          @Override
          public void channelInactive(ChannelHandlerContext context) {
            context.fireChannelInactive();
            letGo(connection);
          }
        });
    admit(connection);
    pipeline.channel().closeFuture().addListener(closed -> forget(connection));
  }

  private synchronized void admit(Connection connection) {
    open.add(connection);
    idle.add(connection);
    unused.add(connection);
    machines.add(connection.machine);
    // Half of the descriptors are for the node's files, and the connections that it makes itself.
    if (open.size() > mostConnections
        || (open.size() > FileDescriptors.ALWAYS_ALLOWED
            && open.size() > FileDescriptors.limit() / 2)) {
      // With nearly all in use, the idle are newcomers who have not yet had time to call.
      int few = Math.max(open.size() / 8, 1);
      Set<Connection> spare = unused.size() > few ? unused : idle.size() > few ? idle : open;
      var most = Collections.max(machines.entrySet(), comparingInt(Multiset.Entry::getCount));
      evict(
          spare.stream()
              .filter(it -> most.getCount() <= few || it.machine.equals(most.getElement()))
              .filter(it -> !it.equals(connection))
              .findFirst()
              .orElse(spare.iterator().next()));
    }
  }

  private synchronized void count(Connection connection, int change) {
    if (!open.contains(connection)) {
      return;
    }
    if (change > 0) {
      unused.remove(connection);
      open.remove(connection);
      open.add(connection);
    }
    connection.streams += change;
    streams += change;
    if (connection.streams == 0) {
      idle.add(connection);
    } else {
      idle.remove(connection);
    }
    if (streams > mostStreams) {
      evict(greediest(it -> it.streams));
    }
    if (change > 0 && overdraws(connection)) {
      evict(connection);
    }
  }

  private Connection greediest(ToLongFunction<Connection> amount) {
    Map<Object, Long> ofMachines =
        open.stream().collect(groupingBy(it -> it.machine, summingLong(amount)));
    Comparator<Connection> byMachine = comparingLong(it -> ofMachines.getOrDefault(it.machine, 0L));
    return Collections.max(open, byMachine.thenComparingLong(amount));
  }

  private boolean overdraws(Connection connection) {
    long reserve = mostStreams / STREAMS_PER_SPARE;
    return streams + closingStreams > mostStreams + reserve && connection.streams > partOf(reserve);
  }

  private void countBuffer(Connection connection, long change) {
    connection.bufferBytes.addAndGet(change);
    if (bufferBytes.addAndGet(change) > mostBufferBytes && change > 0) {
      makeRoomForBuffers(connection);
    }
  }

  private synchronized void makeRoomForBuffers(Connection reading) {
    if (!open.contains(reading)) {
      return;
    }
    if (open.stream().mapToLong(it -> it.bufferBytes.get()).sum() > mostBufferBytes) {
      evict(greediest(it -> it.bufferBytes.get()));
    }
    long reserve = mostBufferBytes / BUFFER_BYTES_PER_SPARE;
    if (bufferBytes.get() > mostBufferBytes + reserve
        && reading.bufferBytes.get() > partOf(reserve)) {
      evict(reading);
    }
  }

  /** What each connection that is in use may have of a reserve. */
  private long partOf(long reserve) {
    return Math.max(reserve / Math.max(open.size() - idle.size() + closing.size(), 1), 1);
  }

  private synchronized void countUnread(Connection connection, long bytes) {
    if (!open.contains(connection)) {
      return;
    }
    unreadBytes += bytes - connection.unreadBytes;
    connection.unreadBytes = bytes;
    if (unreadBytes > mostUnreadBytes) {
      Connection most = greediest(it -> it.unreadBytes);
      long counted = most.unreadBytes;
      unreadBytes -= counted;
      most.unreadBytes = 0;
      most.channel.eventLoop().execute(() -> evictIfStillUnread(most, counted));
    }
  }

  /** They are counted as they come, and may have been read since. */
  private synchronized void evictIfStillUnread(Connection connection, long counted) {
    long now = connection.frames.unreadBytes();
    if (now >= counted) {
      evict(connection);
    } else {
      countUnread(connection, now);
    }
  }

  /** The closing is a task of its own, since the connection may be in the middle of a frame. */
  private void evict(Connection connection) {
    forget(connection);
    connection.frames.takeNoMore();
    Channel channel = connection.channel;
    channel.eventLoop().execute(() -> Connections.cut(channel));
  }

  private synchronized void forget(Connection connection) {
    if (open.remove(connection)) {
      idle.remove(connection);
      unused.remove(connection);
      machines.remove(connection.machine);
      streams -= connection.streams;
      unreadBytes -= connection.unreadBytes;
      if (connection.streams > 0) {
        closing.add(connection);
        closingStreams += connection.streams;
      }
    }
  }

  private synchronized void letGo(Connection connection) {
    forget(connection);
    if (closing.remove(connection)) {
      closingStreams -= connection.streams;
    }
  }

  private final class Connection extends Http2ConnectionAdapter {
    final Channel channel;
    final Object machine;
    final InboundFrames frames;
    final AtomicLong bufferBytes = new AtomicLong();
    int streams;
    volatile long unreadBytes;

    Connection(Channel channel, GrpcHttp2ConnectionHandler http2) {
      this.channel = channel;
      this.machine =
          channel.remoteAddress() instanceof InetSocketAddress from ? from.getAddress() : channel;
      this.frames = InboundFrames.of(http2, new InboundBuffers(bytes -> countBuffer(this, bytes)));
    }

    @Override
    public void onStreamAdded(Http2Stream stream) {
      count(this, 1);
    }

    @Override
    public void onStreamRemoved(Http2Stream stream) {
      count(this, -1);
    }
  }
}
