package io.refloat.drill.hostile;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.relay.RelayGrpc;
import io.refloat.protocol.relay.TunnelChunk;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One hostile client, with connections of its own. It goes round the client library. */
final class Attacker implements AutoCloseable {
  private static final MethodDescriptor.Marshaller<ByteString> AS_IT_IS =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(ByteString bytes) {
          return bytes.newInput();
        }

        @Override
        public ByteString parse(InputStream wire) {
          try {
            return ByteString.readFrom(wire);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  final Victim victim;
  final RandomGenerator random;
  final Duration timeout;
  private final GrpcNetwork network = new GrpcNetwork();
  private final Consumer<Status> onAnswer;

  Attacker(Victim victim, RandomGenerator random, Duration timeout, Consumer<Status> onAnswer) {
    this.timeout = timeout;
    this.victim = victim;
    this.random = random;
    this.onAnswer = onAnswer;
  }

  /** As the client library would send it. */
  <Q, R> Future<R> call(Address to, MethodDescriptor<Q, R> method, Q request) {
    return network.call(to, method, request, timeout);
  }

  /** As a call of its own, whose size is not announced, and which need not be a message at all. */
  Future<ByteString> callPlainly(
      Address to, MethodDescriptor<?, ?> method, ByteString request, CallOptions options) {
    var call =
        network
            .channel(to)
            .newCall(
                method.toBuilder(AS_IT_IS, AS_IT_IS).build(), options.withDeadlineAfter(timeout));
    return ClientCalls.futureUnaryCall(call, request);
  }

  /** Opens a tunnel through {@code relay}, sends it noise, and hangs up once it has connected. */
  Future<ByteString> tunnel(Address relay, String target) {
    var headers = new Metadata();
    headers.put(Metadata.Key.of("refloat-tunnel-to", Metadata.ASCII_STRING_MARSHALLER), target);
    var call =
        network
            .channel(relay)
            .newCall(RelayGrpc.getTunnelMethod(), CallOptions.DEFAULT.withDeadlineAfter(timeout));
    var greeting = new CompletableFuture<ByteString>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(TunnelChunk chunk) {
            greeting.complete(chunk.getData());
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            greeting.completeExceptionally(status.asException());
          }
        },
        headers);
    call.request(1);
    call.sendMessage(TunnelChunk.newBuilder().setData(noise(random.nextInt(40 << 10))).build());
    greeting.thenRun(() -> call.cancel("it has connected", null));
    return greeting;
  }

  /** Waits for each answer, and counts it. */
  void await(List<? extends Future<?>> calls) throws InterruptedException {
    for (Future<?> call : calls) {
      try {
        call.get();
        onAnswer.accept(Status.OK);
      } catch (ExecutionException e) {
        onAnswer.accept(Status.fromThrowable(e));
      }
    }
  }

  ByteString noise(int bytes) {
    var noise = new byte[bytes];
    random.nextBytes(noise);
    return ByteString.copyFrom(noise);
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Override
  public void close() {
    network.close();
  }
}
