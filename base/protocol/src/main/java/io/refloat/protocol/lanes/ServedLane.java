package io.refloat.protocol.lanes;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.LaneMethod;
import io.refloat.protocol.fairness.Connections;
import io.refloat.protocol.greeting.LaneGreeting;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The port's end of a lane. Its call begins with the first message, so one that is only prepared
 * takes no thread. Used only on the connection's thread, and so is the call.
 */
final class ServedLane extends LaneFrames {
  private static final int READ_BYTES = 64 << 10;

  private final LanePort port;
  private @Nullable LaneMethod<?, ?> method;
  private boolean isUnary;
  private @Nullable Call<?, ?> call;

  /** Gives back the memory of the large message that is arriving. */
  private @Nullable Runnable release;

  ServedLane(Channel channel, LanePort port) {
    super(channel);
    this.port = port;
    channel.closeFuture().addListener(done -> onClosed());
  }

  @Override
  void admit(byte kind, int bytes) throws IOException {
    require((kind == GREETING) == (method == null), "a frame is out of place");
    boolean isOfStream = kind == MESSAGE && !isUnary;
    require(bytes <= (isOfStream ? GrpcNetwork.MAX_MESSAGE_BYTES : SMALL_BYTES), "too large");
    if (isOfStream && call == null) {
      EventLoop own = port.threads.takeFor(channel);
      require(own != null, "the port has closed");
      channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES));
      moveTo(requireNonNull(own), this::begin);
    } else if (bytes > READ_BYTES) {
      release = port.memory.apply(bytes);
      require(release != null, "too many large messages are arriving");
    }
  }

  @Override
  void onFrame(byte kind, ByteString payload) throws IOException {
    giveBack();
    require(!port.isClosed(), "the port has closed");
    if (kind == GREETING) {
      greet(LaneGreeting.parseFrom(payload));
      return;
    }
    require(kind == MESSAGE || kind == END, "a frame of an unknown kind");
    if (call == null && isUnary) {
      begin();
    }
    require(call != null, "the lane has ended before it began");
    requireNonNull(call).hear(kind, payload);
  }

  private void greet(LaneGreeting greeting) throws IOException {
    method = port.take(channel, greeting).orElseThrow(() -> new IOException("it is refused"));
    isUnary = method.served().getMethodDescriptor().getType().clientSendsOneMessage();
    watchPeer();
    channel.pipeline().addAfter(channel.pipeline().context(this).name(), null, new DeafToGrpc());
    channel.pipeline().fireUserEventTriggered(Connections.IN_USE);
    send(GREETING, Empty.getDefaultInstance());
  }

  private void begin() {
    call = new Call<>(requireNonNull(method));
    settle();
  }

  private void giveBack() {
    if (release != null) {
      release.run();
      release = null;
    }
  }

  private void onClosed() {
    giveBack();
    if (call != null && !call.isOver) {
      call.listener.onCancel();
    }
  }

  private final class Call<Q, R> extends ServerCall<Q, R> {
    private final MethodDescriptor<Q, R> descriptor;
    private final Parser<Q> parser;
    private final Consumer<ByteString> screen;
    final Listener<Q> listener;
    boolean isOver;

    Call(LaneMethod<Q, R> method) {
      descriptor = method.served().getMethodDescriptor();
      parser = parserOf(descriptor.getRequestMarshaller());
      screen = method.screen();
      listener = method.served().getServerCallHandler().startCall(this, new Metadata());
    }

    void hear(byte kind, ByteString payload) throws IOException {
      if (isOver) {
        return;
      }
      if (kind == MESSAGE) {
        screen.accept(payload);
        listener.onMessage(parse(parser, payload));
      } else {
        listener.onHalfClose();
      }
    }

    /** What holds the caller back is that the thread reads nothing while it works. */
    @Override
    public void request(int messages) {}

    @Override
    public void sendHeaders(Metadata headers) {}

    /** Answers are tiny, so only a caller that has long stopped reading has a backlog. */
    @Override
    public void sendMessage(R message) {
      send(MESSAGE, (MessageLite) message);
      if (!channel.isWritable()) {
        Connections.cut(channel);
      }
    }

    /** To close a connection that has unread bytes could destroy the status on its way. */
    @Override
    public void close(Status status, Metadata trailers) {
      isOver = true;
      send(END, endOf(status));
      if (channel.isOpen()) {
        Runnable cut = () -> Connections.cut(channel);
        var lastResort = channel.eventLoop().schedule(cut, PATIENCE.toSeconds(), TimeUnit.SECONDS);
        channel.closeFuture().addListener(done -> lastResort.cancel(false));
      }
    }

    @Override
    public boolean isCancelled() {
      return !channel.isOpen();
    }

    @Override
    public Attributes getAttributes() {
      return isUnary
          ? Attributes.EMPTY
          : Attributes.newBuilder().set(LanePort.THREAD, channel.eventLoop()).build();
    }

    @Override
    public MethodDescriptor<Q, R> getMethodDescriptor() {
      return descriptor;
    }
  }

  /** To gRPC a lane is a handshake that never ends, which it would close after two minutes. */
  private static final class DeafToGrpc extends ChannelOutboundHandlerAdapter {
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      context.channel().closeFuture().addListener(done -> promise.trySuccess());
    }
  }
}
