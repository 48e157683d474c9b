package io.refloat.protocol.lanes;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.refloat.protocol.fairness.Connections;
import io.refloat.protocol.greeting.LaneEnd;
import io.refloat.protocol.greeting.LaneGreeting;
import io.refloat.protocol.paths.SideTraffic;
import io.refloat.protocol.sockets.DirectSocket;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The caller's end of a lane. It connects on one thread, so that no handshake delays a request, and
 * then lives on another. Its listener runs there, and a message that is sent there wakes nobody.
 */
final class LaneCall<Q, R> extends ClientCall<Q, R> {
  private static final Status BROKEN = Status.UNAVAILABLE.withDescription("the lane has broken");

  private final MethodDescriptor<Q, R> method;
  private final LaneGreeting greeting;
  private final EventLoop home;
  private final SideTraffic traffic;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  /** Steps that other threads have left for the lane's, which must not overtake them. */
  private final AtomicInteger queued = new AtomicInteger();

  private volatile @Nullable Frames frames;
  private volatile boolean stands;

  // Used only on the lane's thread.
  private @Nullable Listener<R> listener;
  private Status ending = BROKEN;

  LaneCall(
      MethodDescriptor<Q, R> method, LaneGreeting greeting, EventLoop home, SideTraffic traffic) {
    this.method = method;
    this.greeting = greeting;
    this.home = home;
    this.traffic = traffic;
  }

  /** Takes over a connection that has yet to be made. */
  void use(Channel channel) {
    DirectSocket.of(channel).prepare();
    var made = new Frames(channel);
    frames = made;
    channel.pipeline().addLast(made);
    channel.closeFuture().addListener(done -> closed.complete(true));
    if (closed.isDone()) {
      Connections.cut(channel);
    }
  }

  boolean carries(MethodDescriptor<?, ?> other) {
    return method.getFullMethodName().equals(other.getFullMethodName());
  }

  /** Whether the port has taken it, and it is still open. Only then may it be started. */
  boolean stands() {
    return stands && !closed.isDone();
  }

  CompletableFuture<Boolean> closed() {
    return closed;
  }

  /** To its listener this is a broken connection. Safe at any time. */
  void cut() {
    closed.complete(true);
    Frames now = frames;
    if (now != null) {
      Connections.cut(now.channel);
    }
  }

  @Override
  public void start(Listener<R> responses, Metadata headers) {
    inOrder(
        () -> {
          listener = responses;
          closed.thenRunAsync(() -> responses.onClose(ending, new Metadata()), home);
        });
  }

  /** Answers are small and never more than the requests, so all are passed on as they come. */
  @Override
  public void request(int messages) {}

  @Override
  public void sendMessage(Q message) {
    traffic.noteAsked();
    if (isInOrderHere()) {
      send(LaneFrames.MESSAGE, (MessageLite) message);
    } else {
      inOrder(() -> send(LaneFrames.MESSAGE, (MessageLite) message));
    }
  }

  @Override
  public void halfClose() {
    inOrder(() -> send(LaneFrames.END, Empty.getDefaultInstance()));
    var lastResort = home.schedule(this::cut, LaneFrames.PATIENCE.toSeconds(), TimeUnit.SECONDS);
    closed.thenRun(() -> lastResort.cancel(false));
  }

  @Override
  public void cancel(@Nullable String why, @Nullable Throwable cause) {
    inOrder(() -> end(Status.CANCELLED.withDescription(why).withCause(cause)));
  }

  private void end(Status status) {
    if (!closed.isDone()) {
      ending = status;
      cut();
    }
  }

  private void send(byte kind, MessageLite message) {
    Frames now = frames;
    if (now != null) {
      now.send(kind, message);
    }
  }

  private boolean isInOrderHere() {
    return home.inEventLoop() && queued.get() == 0;
  }

  private void inOrder(Runnable step) {
    if (isInOrderHere()) {
      step.run();
      return;
    }
    queued.incrementAndGet();
    home.execute(
        () -> {
          queued.decrementAndGet();
          step.run();
        });
  }

  private final class Frames extends LaneFrames {
    private final Parser<R> parser = parserOf(method.getResponseMarshaller());

    Frames(Channel channel) {
      super(channel);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      watchPeer();
      send(GREETING, greeting);
    }

    @Override
    void admit(byte kind, int bytes) throws IOException {
      require(bytes <= SMALL_BYTES && (kind == GREETING) != stands, "this port has no such lane");
    }

    @Override
    void onFrame(byte kind, ByteString payload) throws IOException {
      if (kind == GREETING) {
        moveTo(
            home,
            () -> {
              settle();
              stands = true;
            });
      } else if (kind == MESSAGE && listener != null) {
        traffic.noteAnswered();
        listener.onMessage(parse(parser, payload));
      } else {
        require(kind == END, "a frame is out of place");
        LaneEnd end = LaneEnd.parseFrom(payload);
        end(Status.fromCodeValue(end.getCode()).withDescription(end.getDescription()));
      }
    }
  }
}
