package io.refloat.protocol;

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
 * Second connections to peers, each on a loop that serves clients. A request that needs a round
 * trip to such a peer stays on one thread from its arrival to its reply.
 *
 * <p>They are only a short cut. One is made in the background, is used once it stands, and is
 * dropped when it breaks or falls idle.
 *
 * @param <P> what makes calls on a connection
 */
final class LoopConnections<P> implements AutoCloseable {
  private record Key(EventLoop loop, Address to) {}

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
    Key key = keyOfThisLoop(to);
    if (key == null || closed) {
      return null;
    }
    Connection known = connections.get(key);
    if (known != null) {
      return known.caller;
    }
    var made = new Connection(key);
    connections.put(key, made);
    Environment.system().start("connect-loop", made::connect);
    return null;
  }

  /** For one that has fallen silent. */
  void drop(P caller) {
    connections.values().stream().filter(it -> caller.equals(it.caller)).forEach(Connection::end);
  }

  @Override
  public void close() {
    closed = true;
    connections.values().forEach(Connection::end);
  }

  private static @Nullable Key keyOfThisLoop(Address to) {
    return ThreadExecutorMap.currentExecutor() instanceof EventLoop loop
            && loop.parent() instanceof EventLoops.Serving
        ? new Key(loop, to)
        : null;
  }

  private final class Connection {
    private final Key key;
    private volatile @Nullable ManagedChannel channel;
    volatile @Nullable P caller;

    Connection(Key key) {
      this.key = key;
    }

    void connect() {
      ManagedChannel made = open.apply(key.to(), key.loop());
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
