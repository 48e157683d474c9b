package io.refloat.client;

import static io.refloat.protocol.GrpcNetwork.MAX_MESSAGE_BYTES;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.client.RefloatException.Code;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OversizedOperationTest {
  private static final int KEY_BYTES = 4_000;

  @Test
  @KnownBug(id = "LM5", failsWith = "but was: OVERLOADED")
  void anOperationThatFitsInNoMessageIsInvalid() {
    // The keys share their bytes, so they take little memory.
    ByteString padding = ByteString.copyFrom(new byte[KEY_BYTES]);
    List<ByteString> splits =
        IntStream.rangeClosed(0, MAX_MESSAGE_BYTES / KEY_BYTES)
            .mapToObj(i -> ByteString.copyFromUtf8("%06d".formatted(i)).concat(padding))
            .toList();
    Simulation.run(
        1,
        simulation -> {
          Admin admin =
              new ScriptedCluster(simulation).connect(ClientOptions.DEFAULT, Bounded::new).admin();

          RefloatException failure =
              catchThrowableOfType(
                  RefloatException.class,
                  () ->
                      admin.submit(
                          OperationRequest.createTable("t", List.of(Family.named("f")), splits)));

          assertThat(failure.code()).isEqualTo(Code.INVALID);
        });
  }

  /** Refuses what gRPC would, with no need to copy it. */
  private record Bounded(Network network) implements Network {
    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      return ((Message) request).getSerializedSize() > MAX_MESSAGE_BYTES
          ? failedFuture(Status.RESOURCE_EXHAUSTED.asRuntimeException())
          : network.call(to, method, request, timeout);
    }

    @Override
    public Listener listen(Address address, Routes routes) {
      return network.listen(address, routes);
    }

    @Override
    public void close() {
      network.close();
    }
  }
}
