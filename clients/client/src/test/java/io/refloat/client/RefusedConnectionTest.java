package io.refloat.client;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusedConnectionTest {
  private boolean refusing = true;
  private int deepestStack;

  /** A stack that overflows inside gRPC leaves that channel useless for good. */
  @ParameterizedTest
  @ValueSource(ints = {500, 5_000})
  void aBacklogOfCallsThatFailAtOnceDoesNotDeepenTheStack(int backlog) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          cluster.assign(1, "", "", cluster.addServer());
          Table table = cluster.connect(ClientOptions.DEFAULT, Refuser::new).table("t");
          List<CompletableFuture<Page>> scans =
              Stream.generate(() -> table.scan(Scan.prefix("a")).firstPageAsync())
                  .limit(backlog)
                  .toList();
          simulation.await("some have failed", ofSeconds(10), () -> deepestStack > 0);

          refusing = false;
          simulation.await(
              "all are answered",
              ofSeconds(30),
              () -> scans.stream().allMatch(CompletableFuture::isDone));

          assertThat(deepestStack).isLessThan(200);
          assertThat(scans).noneMatch(CompletableFuture::isCompletedExceptionally);
        });
  }

  /** Like a channel that knows its peer to be down, it fails a scan before it returns. */
  private final class Refuser implements Network {
    private final Network network;

    Refuser(Network network) {
      this.network = network;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      if (!refusing || !method.equals(DataGrpc.getScanMethod())) {
        return network.call(to, method, request, timeout);
      }
      deepestStack = Math.max(deepestStack, Thread.currentThread().getStackTrace().length);
      return CompletableFuture.failedFuture(Status.UNAVAILABLE.asRuntimeException());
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
