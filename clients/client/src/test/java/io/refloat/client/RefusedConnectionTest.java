package io.refloat.client;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.data.DataGrpc;
import io.refloat.protocol.data.WriteRequest;
import io.refloat.simulation.Simulation;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusedConnectionTest {
  private boolean refusing = true;
  private int deepestStack;
  private int triedChanges;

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

  @Test
  void aDeadServerCostsAFewTriesHoweverManyShardsItHadAndTheyAllFollowTheNews() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          ScriptedCluster.Server dead = cluster.addServer();
          ScriptedCluster.Server heir = cluster.addServer();
          assignHundredShards(cluster, dead);
          Table table = cluster.connect(ClientOptions.DEFAULT, Unconnected::new).table("t");

          var writes = new ArrayList<CompletableFuture<WriteResult>>();
          for (int shard = 0; shard < 100; shard++) {
            writes.add(table.writeAsync(RowChange.of("%02d".formatted(shard)).put("f", "q", "v")));
            simulation.driver().sleep(Duration.ofMillis(10));
          }
          assertThat(triedChanges).isLessThan(15);
          refusing = false;
          assignHundredShards(cluster, heir);
          simulation.driver().sleep(Duration.ofMillis(20));

          assertThat(writes).allMatch(it -> it.resultNow().applied());
        });
  }

  @Test
  void aServerThatTakesConnectionsAgainIsFoundWithNoNewsAndATimeoutSaysWhy() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          cluster.assign(1, "", "", cluster.addServer());
          var options = ClientOptions.DEFAULT.withTimeout(ofSeconds(10));
          Table table = cluster.connect(options, Unconnected::new).table("t");
          var _ = table.writeAsync(RowChange.of("first").put("f", "q", "v"));
          simulation.driver().sleep(Duration.ofMillis(100));
          var neverTried = table.getAsync(ByteString.copyFromUtf8("row"), Cells.NEWEST);
          var _ = table.writeAsync(RowChange.of("second").put("f", "q", "v"));
          simulation.driver().sleep(ofSeconds(5));
          var write = table.writeAsync(RowChange.of("third").put("f", "q", "v"));
          simulation.driver().sleep(ofSeconds(6));

          assertThat(neverTried.exceptionNow()).hasMessageContaining("UNAVAILABLE");
          refusing = false;
          simulation.driver().sleep(Duration.ofMillis(270));
          assertThat(write.resultNow().applied()).isTrue();
        });
  }

  private static void assignHundredShards(ScriptedCluster cluster, ScriptedCluster.Server owner) {
    for (int shard = 0; shard < 100; shard++) {
      String end = shard == 99 ? "" : "%02d".formatted(shard + 1);
      cluster.assign(shard + 1, shard == 0 ? "" : "%02d".formatted(shard), end, owner);
    }
  }

  /** No connection to a server can be made. */
  private final class Unconnected extends Refuser {
    Unconnected(Network network) {
      super(network);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      if (!refusing || to.equals(ScriptedCluster.COORDINATOR)) {
        return super.call(to, method, request, timeout);
      }
      triedChanges += request instanceof WriteRequest write ? write.getChangesCount() : 0;
      Status refused = Status.UNAVAILABLE.withCause(new ConnectException("refused"));
      return CompletableFuture.failedFuture(refused.asRuntimeException());
    }
  }

  /** Like a channel that knows its peer to be down, it fails a scan before it returns. */
  private class Refuser implements Network {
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
