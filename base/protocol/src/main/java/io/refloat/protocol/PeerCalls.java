package io.refloat.protocol;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Makes the calls on one channel, alone or on shared streams. Safe to use from any thread. */
final class PeerCalls {
  final Channel channel;
  private final Map<String, ClientCallMux> streamsByMethod = new ConcurrentHashMap<>();
  private final Map<Long, CallFrames.Receiver> streams;
  private final Runnable onFrame;

  /** {@code onFrame} is told of the answers that the channel does not see. */
  PeerCalls(Channel channel, Map<Long, CallFrames.Receiver> streams, Runnable onFrame) {
    this.streams = streams;
    this.onFrame = onFrame;
    this.channel = channel;
  }

  <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    // A call made while answering another must not inherit its deadline or end with it.
    Context answering = Context.ROOT.attach();
    try {
      return channel.newCall(method, options);
    } finally {
      Context.ROOT.detach(answering);
    }
  }

  CompletableFuture<ByteString> ask(
      MethodDescriptor<?, ?> method, ByteString request, Duration timeout) {
    ClientCallMux current = streamsByMethod.get(method.getFullMethodName());
    CompletableFuture<ByteString> reply = current == null ? null : current.tryAsk(request, timeout);
    return reply == null ? askOnNewStream(method, request, timeout) : reply;
  }

  private CompletableFuture<ByteString> askOnNewStream(
      MethodDescriptor<?, ?> method, ByteString request, Duration timeout) {
    Deadline deadline = ClientCallMux.deadlineFor(timeout);
    var options = CallOptions.DEFAULT.withDeadline(deadline);
    var stream =
        ClientCallMux.open(
            newCall(CallStreams.twinOf(method), options), deadline, streams, onFrame);
    CompletableFuture<ByteString> reply = stream.ask(request);
    ClientCallMux replaced = streamsByMethod.put(method.getFullMethodName(), stream);
    if (replaced != null) {
      replaced.retire();
    }
    return reply;
  }

  <Q, R> CompletableFuture<R> callAlone(
      MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    ClientCall<Q, R> call = newCall(method, CallOptions.DEFAULT.withDeadlineAfter(timeout));
    var reply = new CompletableFuture<R>();
    call.start(new ReplyListener<>(reply), LargeRequestAdmission.announce(request));
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
    reply.whenComplete(
        (value, failure) -> {
          // gRPC would go on sending a request that has been refused, with its retries queued
          // behind.
          if (reply.isCancelled() || (failure != null && LargeRequestAdmission.isLarge(request))) {
            call.cancel("abandoned by the caller", null);
          }
        });
    return reply;
  }

  private static final class ReplyListener<R> extends ClientCall.Listener<R> {
    private final CompletableFuture<R> reply;
    private @Nullable R message;

    ReplyListener(CompletableFuture<R> reply) {
      this.reply = reply;
    }

    @Override
    public void onMessage(R message) {
      this.message = message;
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (status.isOk() && message != null) {
        reply.complete(message);
      } else {
        reply.completeExceptionally(GrpcNetwork.failureOf(status).asRuntimeException());
      }
    }
  }
}
