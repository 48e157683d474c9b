package io.refloat.gateway;

import com.google.protobuf.MessageLite;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.refloat.gateway.calls.CallDispatcher;
import io.refloat.protocol.CallerPings;
import java.io.ByteArrayInputStream;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The network's side of one call to a gateway. Its parts travel only when a test says so. */
final class HeldStream<Q> extends ServerCall<Q, Object> {
  /** What the gateway has ended the call with, which its caller has yet to read. */
  final CompletableFuture<Status> status = new CompletableFuture<>();

  final List<Object> responses = new ArrayList<>();
  final Metadata trailers = new Metadata();

  private final ServerStreamTracer tracer;
  private final Context context;
  private final Attributes connection;
  private final MethodDescriptor<Q, Object> method;
  private final Listener<Q> listener;

  private HeldStream(
      CallDispatcher gateway,
      ServerMethodDefinition<Q, Object> method,
      Attributes connection,
      Metadata headers) {
    this.connection = connection;
    this.method = method.getMethodDescriptor();
    tracer = gateway.tracers().newServerStreamTracer("", headers);
    context = tracer.filterContext(Context.ROOT);
    Context before = context.attach();
    listener = method.getServerCallHandler().startCall(this, headers);
    context.detach(before);
  }

  static HeldStream<?> begin(
      CallDispatcher gateway, MethodDescriptor<?, ?> method, MessageLite request) {
    return begin(gateway, method, request, "client");
  }

  /** Everything arrives but the last frame. */
  static HeldStream<?> begin(
      CallDispatcher gateway, MethodDescriptor<?, ?> method, MessageLite request, String machine) {
    return begin(gateway, method, request, machine, new Metadata());
  }

  static HeldStream<?> begin(
      CallDispatcher gateway,
      MethodDescriptor<?, ?> method,
      MessageLite request,
      String machine,
      Metadata headers) {
    return open(gateway, method, machine, headers).receive(request);
  }

  static HeldStream<?> begin(
      CallDispatcher gateway,
      MethodDescriptor<?, ?> method,
      MessageLite request,
      Attributes connection,
      Metadata headers) {
    return open(gateway, method, connection, headers).receive(request);
  }

  /** A connection that several calls can share. */
  static Attributes connect(CallDispatcher gateway, String machine) {
    return connect(gateway, machine, () -> CompletableFuture.completedFuture(true));
  }

  static Attributes connect(CallDispatcher gateway, String machine, CallerPings pings) {
    var from = InetSocketAddress.createUnresolved(machine, 1);
    return gateway
        .connections()
        .transportReady(
            Attributes.newBuilder()
                .set(Grpc.TRANSPORT_ATTR_REMOTE_ADDR, from)
                .set(CallerPings.OF_CONNECTION, pings)
                .build());
  }

  /** Only the headers arrive. */
  static HeldStream<?> open(
      CallDispatcher gateway, MethodDescriptor<?, ?> method, String machine, Metadata headers) {
    return open(gateway, method, connect(gateway, machine), headers);
  }

  @SuppressWarnings("unchecked") // only its handler sends on a call
  private static HeldStream<?> open(
      CallDispatcher gateway,
      MethodDescriptor<?, ?> method,
      Attributes connection,
      Metadata headers) {
    var served =
        gateway.services().stream()
            .filter(it -> it.getServiceDescriptor().getName().equals(method.getServiceName()))
            .findAny()
            .orElseThrow()
            .getMethod(method.getFullMethodName());
    return new HeldStream<>(
        gateway, (ServerMethodDefinition<?, Object>) served, connection, headers);
  }

  /** A part of the request, which stays in the network's buffers. */
  HeldStream<Q> receiveBytes(int count) {
    tracer.inboundWireSize(count);
    return this;
  }

  private HeldStream<Q> receive(MessageLite request) {
    receiveBytes(request.getSerializedSize());
    context.run(() -> listener.onMessage(method.parseRequest(new Wire(request.toByteArray()))));
    return this;
  }

  HeldStream<Q> arrive() {
    context.run(listener::onHalfClose);
    return this;
  }

  /** The caller cancels, or its deadline passes. */
  void hangUp() {
    tracer.streamClosed(Status.CANCELLED);
    listener.onCancel();
  }

  /** Whether the gateway has reset the stream, so that its status never leaves. */
  @Override
  public boolean isCancelled() {
    return context.isCancelled();
  }

  @Override
  public void close(Status given, Metadata trailers) {
    this.trailers.merge(trailers);
    status.complete(given);
  }

  @Override
  public Attributes getAttributes() {
    return connection;
  }

  @Override
  public void request(int messages) {}

  @Override
  public void sendHeaders(Metadata headers) {}

  @Override
  public void sendMessage(Object response) {
    responses.add(response);
  }

  @Override
  public MethodDescriptor<Q, Object> getMethodDescriptor() {
    throw new UnsupportedOperationException();
  }

  private static final class Wire extends ByteArrayInputStream implements KnownLength {
    Wire(byte[] bytes) {
      super(bytes);
    }
  }
}
