package io.refloat.drill.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.environment.RetryPatience;
import io.refloat.protocol.Address;
import io.refloat.protocol.Callers;
import io.refloat.protocol.Network;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client whose clock is right puts a value with its own timestamp, which takes 16 s to send. */
class SlowStampedPutTest {
  private static final int BYTES_PER_MILLI = 625;

  @Test
  void aFamilyWithNoLimitOnAgeTakesIt() {
    assertTakenBy(Family.named("f"));
  }

  @Test
  void soDoesOneWithALimit() {
    assertTakenBy(Family.named("f").withMaxAge(Duration.ofDays(1)));
  }

  @Test
  void butTheUploadExcusesNoClockThatIsBehind() {
    Family family = Family.named("f").withMaxAge(Duration.ofDays(1));

    assertThatThrownBy(() -> assertTakenBy(family, Duration.ofSeconds(-12)))
        .hasMessageContaining("this client's clock is 12 s behind");
  }

  private static void assertTakenBy(Family family) {
    assertTakenBy(family, Duration.ZERO);
  }

  private static void assertTakenBy(Family family, Duration clockAhead) {
    Simulation.run(
        1,
        simulation -> {
          var machines = new Machines(simulation, 3);
          machines
              .client
              .admin()
              .run(OperationRequest.createTable("t", List.of(family), List.of()));
          SimulatedNode node = simulation.driver();
          node.jumpClock(clockAhead);
          Table table = machines.clientOn(node, new ThinLink(node)).table("t");
          var value = ByteString.copyFrom(new byte[16_000 * BYTES_PER_MILLI]);

          table.write(RowChange.of("r").put("f", ByteString.EMPTY, node.wallMicros(), value));

          assertThat(machines.client.table("t").get("r")).isPresent();
        });
  }

  /** A large request keeps making progress, so its call is kept for as long as it takes. */
  private static final class ThinLink extends ForwardingNetwork implements Network.Gradual {
    private final SimulatedNode node;

    ThinLink(SimulatedNode node) {
      super(node.network());
      this.node = node;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      return network.call(to, method, request, timeout);
    }

    @Override
    public <Q, R> CompletableFuture<R> transfer(
        Address to, MethodDescriptor<Q, R> method, Q request, RetryPatience patience) {
      var sent = new CompletableFuture<Boolean>();
      int bytes = ((MessageLite) request).getSerializedSize();
      Duration took = Duration.ofMillis(bytes / BYTES_PER_MILLI);
      node.after(took, () -> Callers.afterUpload(took, () -> sent.complete(true)));
      return sent.thenCompose(_ -> call(to, method, request, patience.usual()));
    }
  }
}
