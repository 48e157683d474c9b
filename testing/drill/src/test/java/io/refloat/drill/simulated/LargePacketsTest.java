package io.refloat.drill.simulated;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A server's link loses large packets and passes small ones, as with a wrong MTU. */
class LargePacketsTest {
  private static final int MTU = 1_500;

  @Test
  void smallWritesGoOn() {
    write(100);
  }

  @Test
  void aLargeWriteIsAnsweredWithinAMinute() {
    write(4_000);
  }

  private static void write(int bytes) {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 1);
          SimulatedNode driver = cluster.simulation.driver();
          Network network = losingLargeCalls(driver, cluster.ownerOf("t").getName());
          cluster.simulation.links().setMtu(cluster.ownerOf("t").getName(), MTU);
          var options = ClientOptions.DEFAULT.withTimeout(PlainCluster.PATIENCE);
          Table table =
              RefloatClient.connect(List.of(PlainCluster.COORDINATOR), options, network, driver)
                  .table("t");

          table.write(RowChange.of("r").put("f", "q", "v".repeat(bytes)));
        });
  }

  private static Network losingLargeCalls(SimulatedNode caller, String host) {
    return new ForwardingNetwork(caller.network()) {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        if (!to.host().equals(host) || ((MessageLite) request).getSerializedSize() <= MTU) {
          return network.call(to, method, request, timeout);
        }
        var lost = new CompletableFuture<R>();
        caller.after(
            timeout, () -> lost.completeExceptionally(Status.UNAVAILABLE.asRuntimeException()));
        return lost;
      }
    };
  }
}
