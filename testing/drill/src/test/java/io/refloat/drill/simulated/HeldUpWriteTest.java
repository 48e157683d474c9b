package io.refloat.drill.simulated;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Environment;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.RemoteCaller;
import io.refloat.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write for a caller with a deadline, as a gateway makes it, lies unread in a paused server. */
class HeldUpWriteTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itIsNotAppliedAfterItsDeadline(boolean serverWasHeardLately) {
    PlainCluster.run(
        cluster -> {
          cluster
              .client
              .admin()
              .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
          Table table = cluster.client.table("t");
          var left = new CompletableFuture<Boolean>();
          Table forCaller = table.abandoningWritesWhen(left, () -> Optional.of(ofMillis(500)));
          forCaller.write(RowChange.of("r").put("f", "q", "kept"));
          cluster.sleep(ofMillis(serverWasHeardLately ? 100 : 30_000));

          List<String> servers = List.of("server-1", "server-2", "server-3");
          servers.forEach(name -> cluster.node(name).pause());
          var delete = forCaller.writeAsync(RowChange.of("r").deleteRow());
          cluster.sleep(ofMillis(500));
          left.complete(true);
          servers.forEach(name -> cluster.node(name).resume());
          cluster.sleep(ofSeconds(2));

          assertThat(table.get("r")).isPresent();
          assertThat(delete).isCompletedExceptionally();
        });
  }

  /** Its gateway believes for a moment longer that the caller waits. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norAfterItsRetry(boolean shardMoves) {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          Environment clock = cluster.simulation.driver();
          cluster.sleep(ofSeconds(1));
          long answered = clock.nanos();
          cluster.sleep(ofMillis(1));

          new Asked(clock::nanos, OptionalLong.of(clock.nanos())).delete(table).get();
          table.write(RowChange.of("r").put("f", "q", "newer"));
          if (shardMoves) {
            cluster.kill(cluster.ownerOf("t").getName());
          }
          var first = new Asked(() -> answered, OptionalLong.empty()).delete(table);
          cluster.await("the first attempt has ended", first::isDone);
          assertThat(table.get("r")).isPresent();

          new Asked(clock::nanos, OptionalLong.empty()).delete(table).get();
          assertThat(table.get("r")).isEmpty();
        });
  }

  /** The proxy answers the first gateway's pings, and has yet to notice that the caller left. */
  @Test
  @KnownBug(id = "N22", failsWith = "[the row that was written after the retry]")
  void norAfterAMarkedRetryBehindAProxy() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          Environment clock = cluster.simulation.driver();
          SimulatedNode gateway = cluster.simulation.node("gateway");
          Table behindProxy = warmTableOf(gateway);
          cluster.simulation.links().cut("gateway", cluster.ownerOf("t").getName());
          var first = new Asked(gateway::nanos, OptionalLong.empty()).delete(behindProxy);
          cluster.sleep(ofSeconds(1));

          new Asked(clock::nanos, OptionalLong.of(clock.nanos())).delete(table).get();
          table.write(RowChange.of("r").put("f", "q", "newer"));
          cluster.simulation.links().heal();
          cluster.await("the first attempt has ended", first::isDone);

          assertThat(table.get("r")).as("the row that was written after the retry").isPresent();
        });
  }

  @Test
  void behindAProxyItDoesNotLandOnceItHasEnded() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          Environment clock = cluster.simulation.driver();
          SimulatedNode gateway = cluster.simulation.node("gateway");
          Table behindProxy = warmTableOf(gateway);
          cluster.simulation.links().cut("gateway", cluster.ownerOf("t").getName());
          var first = new Asked(gateway::nanos, OptionalLong.empty()).delete(behindProxy);
          cluster.sleep(ofSeconds(1));

          new Asked(clock::nanos, OptionalLong.of(clock.nanos())).delete(table).get();
          table.write(RowChange.of("r").put("f", "q", "newer"));
          cluster.simulation.links().heal();
          cluster.await("the first attempt has ended", first::isDone);

          table.write(RowChange.of("r").put("f", "q", "newest"));
          cluster.sleep(ofSeconds(80));
          assertThat(table.get("r")).as("the row that was written after its end").isPresent();
        });
  }

  @Test
  void othersRetriesDoNotStarveAWriterOfTheirRow() {
    writeAmidRetries(ofMillis(1));
  }

  @Test
  @KnownBug(id = "BG1", failsWith = "writes amid retries")
  void norOneThatIsFarAway() {
    writeAmidRetries(ofMillis(60));
  }

  /** The link's delay stands for the time that a large write takes to reach its server. */
  @Test
  @KnownBug(id = "CN28", failsWith = "[a slow write amid retries]")
  void norANearOneWhoseWriteIsLongOnItsWay() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          Environment clock = cluster.simulation.driver();
          SimulatedNode gateway = cluster.simulation.node("gateway");
          Table slow = warmTableOf(gateway);
          cluster.sleep(ofSeconds(1));
          cluster.simulation.links().delay("gateway", ofMillis(60));

          var write = deleteFor(new Pinged(gateway, ofMillis(1)), slow);
          for (int i = 0; i < 250; i++) {
            var _ = new Asked(clock::nanos, OptionalLong.of(clock.nanos())).delete(table);
            cluster.sleep(ofMillis(20));
          }

          assertThat(write).as("a slow write amid retries").isDone();
        });
  }

  private static Table warmTableOf(SimulatedNode gateway) {
    Table table =
        RefloatClient.connect(
                List.of(PlainCluster.COORDINATOR), DrillClients.OPTIONS, gateway.network(), gateway)
            .table("t");
    table.write(RowChange.of("r").put("f", "q", "older"));
    return table;
  }

  private static void writeAmidRetries(Duration roundTrip) {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          Environment clock = cluster.simulation.driver();
          cluster.sleep(ofSeconds(1));
          CompletableFuture<?> writes = CompletableFuture.completedFuture(true);
          for (int i = 0; i < 20; i++) {
            writes = writes.thenCompose(_ -> deleteFor(new Pinged(clock, roundTrip), table));
          }

          for (int i = 0; i < 100; i++) {
            var _ = new Asked(clock::nanos, OptionalLong.of(clock.nanos())).delete(table);
            cluster.sleep(ofMillis(50));
          }

          assertThat(writes).as("writes amid retries").isCompleted();
        });
  }

  /** Unless it has just been asked, its answer is as old as a gateway lets one get. */
  private static final class Pinged implements RemoteCaller {
    private final Environment clock;
    private final Duration roundTrip;
    private long asked = Long.MIN_VALUE;

    Pinged(Environment clock, Duration roundTrip) {
      this.clock = clock;
      this.roundTrip = roundTrip;
    }

    @Override
    public boolean isWaiting() {
      return true;
    }

    @Override
    public OptionalLong waitedAtNanos() {
      return OptionalLong.of(Math.max(asked, clock.nanos() - ofMillis(100).toNanos()));
    }

    @Override
    public void askAgain(Runnable onAnswer) {
      long now = clock.nanos();
      clock.after(
          roundTrip,
          () -> {
            asked = now;
            onAnswer.run();
          });
    }
  }

  private static CompletableFuture<?> deleteFor(RemoteCaller caller, Table table) {
    return table
        .abandoningWritesWhen(new CompletableFuture<>(), () -> Optional.of(ofSeconds(20)), caller)
        .writeAsync(RowChange.of("r").deleteRow());
  }

  private record Asked(LongSupplier answered, OptionalLong retriedAtNanos) implements RemoteCaller {
    @Override
    public boolean isWaiting() {
      return true;
    }

    @Override
    public OptionalLong waitedAtNanos() {
      return OptionalLong.of(answered.getAsLong());
    }

    CompletableFuture<?> delete(Table table) {
      return deleteFor(this, table);
    }
  }

  /** As when a connection breaks, which is long before the deadline. */
  @Test
  void norLongAfterItsCallerHasLeft() {
    PlainCluster.run(
        cluster -> {
          cluster
              .client
              .admin()
              .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
          Table table = cluster.client.table("t");
          var left = new CompletableFuture<Boolean>();
          Table forCaller = table.abandoningWritesWhen(left, () -> Optional.of(ofSeconds(20)));
          forCaller.write(RowChange.of("r").put("f", "q", "kept"));

          List<String> servers = List.of("server-1", "server-2", "server-3");
          servers.forEach(name -> cluster.node(name).pause());
          var delete = forCaller.writeAsync(RowChange.of("r").deleteRow());
          cluster.sleep(ofMillis(100));
          left.complete(true);
          cluster.sleep(ofMillis(400));
          servers.forEach(name -> cluster.node(name).resume());
          cluster.sleep(ofSeconds(2));

          assertThat(table.get("r")).isPresent();
          assertThat(delete).isCompletedExceptionally();
        });
  }
}
