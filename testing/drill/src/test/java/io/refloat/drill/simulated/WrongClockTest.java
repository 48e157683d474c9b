package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.WriteResult;
import io.refloat.protocol.admin.Operation;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry and timestamps through the whole store, while wall clocks are wrong. */
class WrongClockTest {
  private static final Family FAMILY = Family.named("f").withMaxAge(Duration.ofHours(1));

  @ParameterizedTest
  @ValueSource(longs = {13, 23, 27, 31, 49, 57, 68, 70, 92})
  void theFirstTimestampIsTrueThoughServersWaitedForACoordinator(long seed) {
    Simulation.run(seed, simulation -> new Cluster(simulation).write("first"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, -2})
  void clocksThatAllJumpForAWhileEraseNothing(int hours) {
    Simulation.run(
        10 + hours,
        simulation -> {
          var cluster = new Cluster(simulation);
          cluster.write("old");
          cluster.flush();
          cluster.write("new");

          cluster.store.all().forEach(node -> node.process().jumpClock(Duration.ofHours(hours)));
          cluster.sleep(10);
          cluster.flush();
          assertThat(cluster.read()).isEqualTo("new");
          cluster.write("newer");
          cluster.store.all().forEach(node -> node.process().jumpClock(Duration.ofHours(-hours)));
          cluster.sleep(2);
          assertThat(cluster.read()).isEqualTo("newer");
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aCoordinatorThatTakesOverWithAWrongClockKeepsTheClustersTime(long seed) {
    Simulation.run(
        seed,
        simulation -> {
          var cluster = new Cluster(simulation);
          cluster.write("before");
          cluster.store.coordinators.forEach(Member::kill);
          Member<?> taker = cluster.store.coordinators.getFirst();
          taker.revive();
          taker.process().jumpClock(Duration.ofDays(seed == 1 ? 400 : -400));
          cluster.sleep(150);
          cluster.flush();

          assertThat(cluster.read()).isEqualTo("before");
          cluster.write("after");
          assertThat(cluster.read()).isEqualTo("after");
        });
  }

  @Test
  void aRackThatRestartsWithWrongClocksAndIsHeardFirstDoesNotSetTheClustersTime() {
    PlainCluster.run(
        cluster -> {
          cluster.startServer("server-4", cluster.storage);
          cluster.client.admin().run(OperationRequest.createTable("t", List.of(FAMILY), List.of()));
          Table table = cluster.client.table("t");
          table.increment(copyFromUtf8("r"), "f", copyFromUtf8("n"), 20);
          cluster.sleep(Duration.ofSeconds(1));

          List<String> others = List.of("server-2", "server-3", "server-4");
          others.forEach(name -> cluster.node(name).pause());
          cluster.kill("coordinator");
          cluster.kill("server-1");
          cluster.startCoordinator(cluster.storage);
          cluster.startServer("server-1", cluster.storage);
          cluster.node("coordinator").jumpClock(Duration.ofHours(2));
          cluster.node("server-1").jumpClock(Duration.ofHours(2));
          cluster.status();
          cluster.sleep(Duration.ofSeconds(1));
          others.forEach(name -> cluster.node(name).resume());
          cluster.sleep(Duration.ofSeconds(10));

          assertThat(table.increment(copyFromUtf8("r"), "f", copyFromUtf8("n"), 1)).isEqualTo(21);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 4_000})
  void aServerThatIsFirstUpAfterAPowerCutDoesNotServeByItsOwnWrongClock(int aheadMillis) {
    PlainCluster.run(
        cluster -> {
          var splits = OperationRequest.evenHexSplits(6);
          cluster.client.admin().run(OperationRequest.createTable("t", List.of(FAMILY), splits));
          Table table = cluster.client.table("t");
          List<RowChange> increments =
              splits.stream()
                  .map(row -> RowChange.of(row).increment("f", copyFromUtf8("n"), 1))
                  .toList();
          table.writeAll(increments);

          List.of("coordinator", "server-1", "server-2", "server-3").forEach(cluster::kill);
          cluster.startCoordinator(cluster.storage);
          cluster.status();
          var again = table.writeAllAsync(increments);
          cluster.startServer("server-1", cluster.storage);
          cluster.node("server-1").jumpClock(Duration.ofHours(2));
          cluster.sleep(Duration.ofMillis(aheadMillis));
          cluster.startServer("server-2", cluster.storage);
          cluster.startServer("server-3", cluster.storage);

          for (var result : again) {
            assertThat(result.get().counters()).containsExactly(2L);
          }
        });
  }

  @Test
  void twoMachinesThatAreWrongAlikeAreNotBelievedHoweverLongTheOthersStayAway() {
    PlainCluster.run(
        cluster -> {
          var counters = new Counters(cluster);
          List<String> others = List.of("server-2", "server-3");
          others.forEach(name -> cluster.node(name).pause());
          restartAhead(cluster, "coordinator", "server-1");
          cluster.sleep(Duration.ofMinutes(3));

          var again = counters.increment();
          cluster.sleep(Duration.ofSeconds(2));
          others.forEach(name -> cluster.node(name).resume());
          Counters.assertAllAre(2, again);
        });
  }

  @Test
  void withMostMachinesAwayAfterAPowerCutEveryTableServesByTheRecordedTime() {
    PlainCluster.run(
        cluster -> {
          Table ageless = cluster.create("ageless", 2);
          var counters = new Counters(cluster);
          List.of("coordinator", "server-2", "server-3").forEach(cluster::kill);
          restartAhead(cluster, "server-1");
          cluster.startCoordinator(cluster.storage);

          ageless.write(RowChange.of("r").put("f", "q", "v"));
          assertThat(ageless.get("r").orElseThrow().cells().getFirst().timestampMicros())
              .isLessThanOrEqualTo(cluster.simulation.driver().wallMicros());
          assertThat(cluster.client.admin().status().getTimeInDoubt()).isTrue();
          Counters.assertAllAre(2, counters.increment());
        });
  }

  /**
   * The only servers that count as live are silent, while the one that is heard awaits the time.
   */
  @Test
  void aCoordinatorThatHearsOnlyServersAwaitingTheTimeDoesNotThinkItselfCutOff() {
    PlainCluster.run(
        cluster -> {
          Table ageless = cluster.create("ageless", 3);
          cluster.sleep(Duration.ofSeconds(2));
          cluster.kill("coordinator");
          List.of("server-2", "server-3").forEach(name -> cluster.node(name).pause());
          cluster.node("server-1").pause();
          cluster.startCoordinator(cluster.storage);
          long generation = cluster.client.admin().status().getGeneration();
          cluster.sleep(Duration.ofSeconds(2));
          restartAhead(cluster, "server-1");

          cluster.sleep(Duration.ofSeconds(25));

          assertThat(cluster.client.admin().status().getGeneration()).isEqualTo(generation);
          assertThat(cluster.client.admin().status().getOfflineShards()).isZero();
          ageless.write(RowChange.of("r").put("f", "q", "v"));
        });
  }

  @Test
  void aLimitOnAgeThatIsSetWhileTheTimeIsInDoubtTakesEffectAndExpiresNothing() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          table.write(RowChange.of("r").put("f", "q", "v"));
          cluster.sleep(Duration.ofSeconds(1));
          List.of("server-2", "server-3").forEach(cluster::kill);
          restartAhead(cluster, "coordinator", "server-1");
          assertThat(table.get("r")).isPresent();

          var admin = cluster.client.admin();
          long id = admin.submit(OperationRequest.alterTable("t", List.of(FAMILY), List.of()));
          cluster.sleep(Duration.ofSeconds(5));
          assertThat(table.get("r")).isPresent();
          assertThat(admin.operation(id).getState()).isEqualTo(Operation.State.COMPLETED);

          List.of("server-2", "server-3", "server-4")
              .forEach(name -> cluster.startServer(name, cluster.storage));
          cluster.await("the time is known", () -> !cluster.status().getTimeInDoubt());
          assertThat(table.get("r")).isPresent();
        });
  }

  @Test
  void anOperatorCanVouchForTheClocksOfTheMachinesThatAreLeft() {
    PlainCluster.run(
        cluster -> {
          var counters = new Counters(cluster);
          List.of("coordinator", "server-1", "server-2", "server-3").forEach(cluster::kill);
          cluster.startCoordinator(cluster.storage, it -> it.withTrustClocks(true));
          cluster.startServer("server-1", cluster.storage);
          Counters.assertAllAre(2, counters.increment());
          assertThat(cluster.status().getTimeInDoubt()).isFalse();
        });
  }

  private static void restartAhead(PlainCluster cluster, String... names) {
    for (String name : names) {
      cluster.kill(name);
      if (name.equals("coordinator")) {
        cluster.startCoordinator(cluster.storage);
      } else {
        cluster.startServer(name, cluster.storage);
      }
      cluster.node(name).jumpClock(Duration.ofHours(2));
    }
  }

  /** Counters at 1, on every server, which a clock that is ahead would take for expired. */
  private static final class Counters {
    private final Table table;
    private final List<RowChange> increments;

    Counters(PlainCluster cluster) throws InterruptedException {
      var splits = OperationRequest.evenHexSplits(6);
      cluster.client.admin().run(OperationRequest.createTable("t", List.of(FAMILY), splits));
      table = cluster.client.table("t");
      increments =
          splits.stream()
              .map(row -> RowChange.of(row).increment("f", copyFromUtf8("n"), 1))
              .toList();
      table.writeAll(increments);
      cluster.sleep(Duration.ofSeconds(1));
    }

    List<CompletableFuture<WriteResult>> increment() {
      return table.writeAllAsync(increments);
    }

    static void assertAllAre(long count, List<CompletableFuture<WriteResult>> results) {
      results.forEach(result -> assertThat(result.join().counters()).containsExactly(count));
    }
  }

  private static final class Cluster {
    final SimulatedStore store;
    final RefloatClient client;
    final Table table;
    int splits;

    Cluster(Simulation simulation) throws InterruptedException {
      Knobs knobs = Knobs.draw(simulation.random());
      store = new SimulatedStore(simulation, knobs);
      client = store.connect(knobs.clientTimeout());
      client.admin().run(OperationRequest.createTable("t", List.of(FAMILY), List.of()));
      table = client.table("t");
      sleep(2);
    }

    void sleep(int seconds) throws InterruptedException {
      store.simulation.driver().sleep(Duration.ofSeconds(seconds));
    }

    /** Also checks the timestamp that the server picks. */
    void write(String value) {
      long before = store.simulation.driver().wallMicros();
      table.write(RowChange.of("r").put("f", "q", value));
      long picked =
          table
              .get(copyFromUtf8("r"), Cells.NEWEST)
              .orElseThrow()
              .cells()
              .getFirst()
              .timestampMicros();
      assertThat(picked)
          .isBetween(before - 100_000, store.simulation.driver().wallMicros() + 100_000);
    }

    String read() {
      return table.get("r").flatMap(row -> row.text("f", "q")).orElse("nothing");
    }

    /** A split flushes the shard, and each of these keys is nearer to the row. */
    void flush() {
      client.admin().run(OperationRequest.splitShard("t", copyFromUtf8("a" + ++splits)));
    }
  }
}
