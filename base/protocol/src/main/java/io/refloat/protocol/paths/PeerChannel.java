package io.refloat.protocol.paths;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.protocol.HeldCall;
import io.refloat.protocol.Network;
import io.refloat.protocol.StandingStream;
import io.refloat.protocol.relay.PingMessage;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.sockets.FileDescriptors;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One connection to a peer, direct or tunnelled, which notes whether anything comes back. */
final class PeerChannel implements AutoCloseable {
  /** What became of a ping. */
  enum Echo {
    /** From a member of this cluster. */
    ANSWERED,
    /** From something else that listens there. */
    STRANGER,
    /** From a relay, which was refused at the ping's target. */
    TARGET_REFUSES,
    /** No connection was made: nobody listens there, or a firewall rejects us. */
    REFUSED,
    NONE;

    /** Whether it shows that the way is open. */
    boolean cameBack() {
      return this != REFUSED && this != NONE;
    }
  }

  /** gRPC's own back-off grows to two minutes, which would hide a node that has come back. */
  private static final Duration RECONNECT_EVERY = Duration.ofMillis(50);

  private final ManagedChannel channel;
  private final @Nullable TunnelEnd tunnel;
  private final AtomicInteger openCalls = new AtomicInteger();
  private final AtomicInteger heldCalls = new AtomicInteger();
  private volatile long holdEndsNanos = System.nanoTime();

  /** Whether a call has been answered since the last hold began. */
  private volatile boolean mayHold;

  private volatile boolean hasConnected;
  private volatile boolean called;
  private volatile boolean heard;
  private volatile long lastReconnectNanos = System.nanoTime();

  PeerChannel(ManagedChannel channel, @Nullable TunnelEnd tunnel) {
    this.channel = channel;
    this.tunnel = tunnel;
    if (tunnel != null) {
      tunnel.ended().thenRun(channel::shutdownNow);
      closeWithItsConnection();
    }
  }

  /**
   * A tunnel carries one connection. Once the peer has asked for another, as it does before a
   * certificate expires, no new call can pass. An old stream would hide that, by being heard.
   */
  private void closeWithItsConnection() {
    ConnectivityState state = channel.getState(false);
    if (state == ConnectivityState.READY) {
      channel.notifyWhenStateChanged(state, this::close);
    } else if (state != ConnectivityState.SHUTDOWN) {
      channel.notifyWhenStateChanged(state, this::closeWithItsConnection);
    }
  }

  boolean isRelayed() {
    return tunnel != null;
  }

  boolean cannotConnect() {
    return channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE;
  }

  /** Whether its first connection is still being made. A call would only wait for that. */
  boolean isBeingMade() {
    return !hasConnected && channel.getState(false) == ConnectivityState.CONNECTING;
  }

  /** The end of its first handshake shows that the way is open, as an answer does. */
  void noteIfJustMade() {
    if (!hasConnected && channel.getState(false) == ConnectivityState.READY) {
      hasConnected = true;
      heard = true;
    }
  }

  boolean isClosed() {
    return channel.isShutdown();
  }

  void noteHeard() {
    // Reading first spares a busy connection a write that other threads would have to see.
    if (!heard) {
      heard = true;
    }
  }

  /** Like {@link #takeHeard}, but forgets nothing. */
  boolean isHeard() {
    return heard;
  }

  /** Whether anything has come from the peer since this was last asked. */
  boolean takeHeard() {
    boolean was = heard;
    if (was) {
      heard = false;
    }
    return was;
  }

  /** Whether any call has been open since this was last asked, but for one that is rightly held. */
  boolean takeWanted(boolean evenIfHeld) {
    boolean was = called;
    called = false;
    return was
        || openCalls.get() > 0
        || (heldCalls.get() > 0 && (evenIfHeld || System.nanoTime() - holdEndsNanos > 0));
  }

  /** From now on only calls that are still counted, or new ones, make it wanted. */
  void forgetCalled() {
    called = false;
  }

  <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    reconnectIfDue();
    return new SimpleForwardingClientCall<>(channel.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        super.start(new Noting<>(listener, count(options)), headers);
      }
    };
  }

  /** Counts a call as open, until the result is run. */
  private Runnable count(CallOptions options) {
    Duration hold = options.getOption(HeldCall.FOR);
    if (hold != null && mayHold) {
      mayHold = false;
      long now = System.nanoTime();
      holdEndsNanos = now + Math.max(hold.toNanos(), holdEndsNanos - now);
    }
    if (hold == null || System.nanoTime() - holdEndsNanos > 0) {
      called = true;
    }
    StandingStream stream = options.getOption(StandingStream.OPTION);
    if (stream != null) {
      stream.countCallsIn(openCalls);
      return () -> {};
    }
    AtomicInteger count = hold == null ? openCalls : heldCalls;
    count.incrementAndGet();
    return count::decrementAndGet;
  }

  /** A ping is no call: it does not make the peer wanted. */
  CompletableFuture<Echo> ping(Duration timeout) {
    return ping(PingMessage.getDefaultInstance(), timeout);
  }

  CompletableFuture<Echo> ping(PingMessage message, Duration timeout) {
    reconnectIfDue();
    var echo = new CompletableFuture<Echo>();
    ClientCall<PingMessage, PingMessage> call =
        channel.newCall(RelayGrpc.getPingMethod(), CallOptions.DEFAULT.withDeadlineAfter(timeout));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            Echo result = echoOf(explained(status));
            if (result.cameBack()) {
              heard = true;
            }
            echo.complete(result);
          }
        },
        new Metadata());
    call.request(1);
    call.sendMessage(message);
    call.halfClose();
    return echo;
  }

  private static Echo echoOf(Status status) {
    return switch (status.getCode()) {
      case OK -> Echo.ANSWERED;
      case PERMISSION_DENIED, UNIMPLEMENTED -> Echo.STRANGER;
      case NOT_FOUND -> Echo.TARGET_REFUSES;
      default -> Network.refused(status.asException()) ? Echo.REFUSED : Echo.NONE;
    };
  }

  /**
   * A tunnel that fails must never look like a refusal by the peer, which is a sign of its death.
   */
  private Status explained(Status status) {
    return isRelayed() && status.getCause() != null && Network.neverSent(status.getCause())
        ? Status.UNAVAILABLE.withDescription("the tunnel has closed")
        : status;
  }

  void reconnectIfDue() {
    if (cannotConnect()
        && !FileDescriptors.haveRunOut()
        && System.nanoTime() - lastReconnectNanos
            > Environment.system().stretched(RECONNECT_EVERY).toNanos()) {
      lastReconnectNanos = System.nanoTime();
      channel.resetConnectBackoff();
    }
  }

  /** Fails every open call with {@code UNAVAILABLE}. */
  @Override
  public void close() {
    channel.shutdownNow();
    if (tunnel != null) {
      tunnel.close();
    }
  }

  private final class Noting<R> extends SimpleForwardingClientCallListener<R> {
    private final Runnable onEnd;

    Noting(ClientCall.Listener<R> listener, Runnable onEnd) {
      super(listener);
      this.onEnd = onEnd;
    }

    @Override
    public void onMessage(R message) {
      noteHeard();
      mayHold = true;
      super.onMessage(message);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      onEnd.run();
      super.onClose(explained(status), trailers);
    }
  }
}
