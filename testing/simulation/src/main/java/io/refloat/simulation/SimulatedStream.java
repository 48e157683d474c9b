package io.refloat.simulation;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.refloat.protocol.Address;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A gRPC call over a pipe each way, with the real listeners at both of its ends. */
final class SimulatedStream<Q, R> extends ClientCall<Q, R> {
  private final String from;
  private final Address to;
  private final MethodDescriptor<Q, R> method;
  private final Links links;
  private final StreamPipe requests;
  private final StreamPipe replies;
  private final StreamInbox inbox;
  private final Runnable onEnded;
  private Listener<R> listener = new Listener<>() {};
  private @Nullable ServerEnd server;

  SimulatedStream(
      SimulatedNode caller,
      Address to,
      MethodDescriptor<Q, R> method,
      Scheduler scheduler,
      Links links,
      Runnable onEnded) {
    this.from = caller.host();
    this.to = to;
    this.method = method;
    this.links = links;
    this.requests = new StreamPipe(caller.host(), to.host(), scheduler, links, this::timeOut);
    this.replies = new StreamPipe(to.host(), caller.host(), scheduler, links, this::timeOut);
    this.inbox = new StreamInbox(caller);
    this.onEnded = onEnded;
  }

  @Override
  public void start(Listener<R> responses, Metadata headers) {
    listener = responses;
    requests.send(this::connect);
  }

  @Override
  public void request(int messages) {
    inbox.request(messages);
  }

  @Override
  public void sendMessage(Q message) {
    requests.send(
        () -> {
          if (server != null) {
            server.inbox.message(() -> serverListener().onMessage(message));
          }
        });
  }

  @Override
  public void halfClose() {
    requests.send(
        () -> {
          if (server != null) {
            server.inbox.signal(() -> serverListener().onHalfClose());
          }
        });
  }

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    inbox.abort(() -> closed(Status.CANCELLED.withDescription(message)));
    requests.send(this::cancelAtServer);
  }

  private void connect() {
    SimulatedNetwork.Port port = links.rejects(from, to.host()) ? null : links.ports.get(to);
    ServerCallHandler<Q, R> handler = port == null ? null : port.handlerOf(method);
    if (port == null || handler == null) {
      closeAtCaller(port == null ? SimulatedNetwork.REFUSED : Status.UNIMPLEMENTED);
      return;
    }
    var end = new ServerEnd(port);
    server = end;
    port.streams.add(end.reset);
    end.inbox.signal(() -> end.listener = handler.startCall(end, new Metadata()));
  }

  private void timeOut() {
    inbox.abort(() -> closed(Status.UNAVAILABLE.withDescription("connection timed out")));
    cancelAtServer();
  }

  private void cancelAtServer() {
    if (server != null) {
      server.port.streams.remove(server.reset);
      server.inbox.abort(() -> serverListener().onCancel());
    }
  }

  private void closeAtCaller(Status status) {
    replies.send(() -> inbox.end(() -> closed(status)));
  }

  private void closed(Status status) {
    onEnded.run();
    listener.onClose(status, new Metadata());
  }

  private ServerCall.Listener<Q> serverListener() {
    return Objects.requireNonNull(server).listener;
  }

  private final class ServerEnd extends ServerCall<Q, R> {
    final SimulatedNetwork.Port port;
    final StreamInbox inbox;
    final Runnable reset = () -> close(SimulatedNetwork.RESET, new Metadata());
    ServerCall.Listener<Q> listener = new ServerCall.Listener<>() {};

    ServerEnd(SimulatedNetwork.Port port) {
      this.port = port;
      this.inbox = new StreamInbox(port.node());
    }

    @Override
    public void request(int messages) {
      inbox.request(messages);
    }

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(R message) {
      SimulatedStream<Q, R> caller = SimulatedStream.this;
      replies.send(() -> caller.inbox.message(() -> caller.listener.onMessage(message)));
    }

    @Override
    public void close(Status status, Metadata trailers) {
      port.streams.remove(reset);
      inbox.abort(() -> listener.onComplete());
      closeAtCaller(status.withCause(null));
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public MethodDescriptor<Q, R> getMethodDescriptor() {
      return method;
    }
  }
}
