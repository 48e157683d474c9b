package io.refloat.client;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RefloatException.Effect;
import io.refloat.client.ScriptedCluster.Server;
import io.refloat.protocol.Address;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that can be answered or refused does not wait for its timeout, let alone for ever. */
class NoHangTest {
  private static final RowChange PUT = RowChange.of("row").put("f", "q", "v");

  @ParameterizedTest
  @ValueSource(strings = {"Write", "WatchMap", "Locate"})
  void sendsThatThrowAreTriedAgain(String method) {
    run(
        (simulation, cluster, _) -> {
          Table table =
              cluster.connect(ClientOptions.DEFAULT, it -> new Throwing(it, method)).table("t");

          awaitAll(simulation, List.of(table.writeAsync(PUT)));
        });
  }

  /** Changes since the version of a dropped table would be only a part of its namesake's map. */
  @Test
  void aMapWhoseUpdateThrowsIsAskedForAgainWhole() {
    run(
        (simulation, cluster, _) -> {
          Table table = cluster.table();
          table.write(PUT);
          simulation.driver().sleep(ofMillis(200));
          cluster.watches.clear();

          Server heir = cluster.addServer();
          cluster.damagesNextNews = true;
          cluster.dropAndCreateTable();
          cluster.assign(2, "", "", heir);
          simulation.driver().sleep(ofMillis(200));
          table.write(PUT);

          assertThat(heir.changes()).hasSize(1);
          assertThat(cluster.watches.getFirst().getKnownVersion()).isZero();
        });
  }

  @Test
  void aTimeoutMayBeEndless() {
    run(
        (simulation, cluster, _) -> {
          var endless = ClientOptions.DEFAULT.withTimeout(ChronoUnit.FOREVER.getDuration());

          awaitAll(simulation, List.of(cluster.connect(endless).table("t").writeAsync(PUT)));
        });
  }

  @Test
  void allWritesThatADroppedTableRefusesLateGoOnToItsNamesake() {
    run(
        (simulation, cluster, server) -> {
          Table table = cluster.table();
          table.write(PUT);
          var refusal = Refusal.newBuilder().setReason(Refusal.Reason.NOT_SERVING);
          server.onChange = _ -> Outcome.newBuilder().setRefusal(refusal).build();
          server.answers = new CompletableFuture<>();
          var writes = IntStream.range(0, 10).mapToObj(_ -> table.writeAsync(PUT)).toList();
          simulation.driver().sleep(ofMillis(200));

          Server heir = cluster.addServer();
          cluster.dropAndCreateTable();
          cluster.assign(2, "", "", heir);
          simulation.driver().sleep(ofMillis(200));
          server.answers.complete(true);

          awaitAll(simulation, writes);
        });
  }

  @Test
  void aReadThatItsServerWillNotEvenParseIsInvalid() {
    run(
        (simulation, cluster, server) -> {
          server.onScan =
              _ -> {
                throw Status.INVALID_ARGUMENT
                    .withDescription("too many parts")
                    .asRuntimeException();
              };

          assertThat(failureOf(simulation, cluster.table().scan(Scan.all()).firstPageAsync()))
              .hasMessageContaining("too many parts")
              .returns(Code.INVALID, RefloatException::code);
        });
  }

  @Test
  void aReadThatIsTooLargeForAnyServerIsNotSent() {
    run(
        (simulation, cluster, _) -> {
          ByteString qualifier = ByteString.copyFrom(new byte[Limits.MAX_QUALIFIER_BYTES]);
          Cells cells = Cells.NEWEST;
          for (int i = 0; i < Limits.MAX_REQUEST_BYTES / qualifier.size(); i++) {
            cells = cells.column("f", qualifier);
          }

          assertThat(failureOf(simulation, cluster.table().getAsync(PUT.row(), cells)))
              .returns(Code.INVALID, RefloatException::code);
        });
  }

  @Test
  void closingTheClientEndsItsCallsToTheCoordinator() {
    run(
        (simulation, cluster, _) -> {
          RefloatClient client = cluster.connect(ClientOptions.DEFAULT);
          var before = client.admin().submitAsync(OperationRequest.dropTable("t"));
          simulation.driver().sleep(ofMillis(200));

          client.close();

          var after = client.admin().submitAsync(OperationRequest.dropTable("t"));
          assertThat(failureOf(simulation, before))
              .returns(Code.ABORTED, RefloatException::code)
              .returns(Effect.UNKNOWN, RefloatException::effect);
          assertThat(failureOf(simulation, after).code()).isEqualTo(Code.ABORTED);
        });
  }

  private static void awaitAll(Simulation simulation, List<? extends CompletableFuture<?>> requests)
      throws Exception {
    for (CompletableFuture<?> request : requests) {
      simulation.driver().await(request, ofSeconds(2));
    }
  }

  private static RefloatException failureOf(Simulation simulation, CompletableFuture<?> request)
      throws Exception {
    simulation.await("it fails", ofSeconds(2), request::isCompletedExceptionally);
    return (RefloatException) request.exceptionNow();
  }

  /** As gRPC does while there is no memory for its buffers, but only three times. */
  private static final class Throwing implements Network {
    private final Network network;
    private final String failing;
    private int throwsLeft = 3;

    Throwing(Network network, String failing) {
      this.network = network;
      this.failing = failing;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      if (failing.equals(method.getBareMethodName()) && throwsLeft-- > 0) {
        throw new OutOfMemoryError("Cannot reserve direct buffer memory");
      }
      return network.call(to, method, request, timeout);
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

  private static void run(Script script) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = cluster.addServer();
          cluster.assign(1, "", "", server);
          script.run(simulation, cluster, server);
        });
  }

  private interface Script {
    void run(Simulation simulation, ScriptedCluster cluster, Server server) throws Exception;
  }
}
