package io.refloat.protocol;

import io.netty.channel.EventLoopGroup;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.netty.channel.EventLoop;
import io.netty.util.internal.ThreadExecutorMap;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Further connections to peers. A server has them on the loops that serve clients, so that a request
 * that needs a round trip stays on one thread from its arrival to its reply. A busy client has them
 * so that its reads are spread over several threads at both ends.
 *
 * <p>They are only a short cut. One is made in the background, is used once it stands, and is
 * dropped when it breaks or falls idle.
 *
 * @param <P> what makes calls on a connection
 */
final class LoopConnections<P> implements AutoCloseable {
  private record Key(EventLoopGroup loops, int number, Address to) {}

  private final BiFunction<Address, EventLoop, ManagedChannel> open;
  private final Function<ManagedChannel, P> callerOn;
  private final Map<Key, Connection> connections = new ConcurrentHashMap<>();
  private volatile boolean closed;

  LoopConnections(
      BiFunction<Address, EventLoop, ManagedChannel> open, Function<ManagedChannel, P> callerOn) {
    this.open = open;
    this.callerOn = callerOn;
  }

  /** Null unless the calling thread is such a loop, and has a connection that stands. */
  @Nullable P ofThisLoop(Address to) {
    return ThreadExecutorMap.currentExecutor() instanceof EventLoop loop
            && loop.parent() instanceof EventLoops.Serving
        ? standing(new Key(loop, 0, to))
        : null;
  }

  /** The one with that number, on any of those loops. Null unless it stands. */
  @Nullable P numbered(int number, EventLoopGroup loops, Address to, boolean isWorthMaking) {
    var key = new Key(loops, number, to);
    return isWorthMaking || connections.containsKey(key) ? standing(key) : null;
  }

  private @Nullable P standing(Key key) {
    if (closed) {
      return null;
    }
    Connection known = connections.get(key);
    if (known != null) {
      return known.caller;
    }
    var made = new Connection(key);
    if (connections.putIfAbsent(key, made) == null) {
      Environment.system().start("connect-loop", made::connect);
    }
    return null;
  }

  /** For a peer that has fallen silent on any connection. */
  void dropAllTo(Address peer) {
    connections.values().stream().filter(it -> peer.equals(it.key.to())).forEach(Connection::end);
  }

  @Override
  public void close() {
    closed = true;
    connections.values().forEach(Connection::end);
  }

  private final class Connection {
    private final Key key;
    private volatile @Nullable ManagedChannel channel;
    volatile @Nullable P caller;

    Connection(Key key) {
      this.key = key;
    }

    void connect() {
      ManagedChannel made = open.apply(key.to(), key.loops().next());
      channel = made;
      made.notifyWhenStateChanged(made.getState(true), () -> follow(made));
    }

    private void follow(ManagedChannel made) {
      ConnectivityState state = closed ? ConnectivityState.SHUTDOWN : made.getState(false);
      caller = state == ConnectivityState.READY ? callerOn.apply(made) : null;
      if (state == ConnectivityState.READY || state == ConnectivityState.CONNECTING) {
        made.notifyWhenStateChanged(state, () -> follow(made));
      } else {
        // Calls that are under way may still end. A peer that is away is not tried again at once.
        made.shutdown();
        Environment.system().after(Timeouts.DEFAULT.call(), () -> connections.remove(key));
      }
    }

    void end() {
      ManagedChannel made = channel;
      if (made != null) {
        made.shutdownNow();
      }
    }
  }
}
