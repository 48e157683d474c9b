package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.holdTable;
import static io.refloat.client.OperationRequest.truncateTable;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.clients.DrillClients;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy's operation must not delete what is written after its caller has had an error. */
class AttendedOperationsTest {
  private static final RowChange PUT = RowChange.of("row").put("f", "q", "v");

  @Test
  void timeOnTheWayCountsTowardsTheDeadline() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          table.write(PUT);
          var proxy = new Proxy(cluster);
          cluster.node(PlainCluster.COORDINATOR.host()).pause();
          proxy.truncateWithin(ofSeconds(1));
          cluster.sleep(Duration.ofMillis(1_500));
          table.write(PUT);

          cluster.node(PlainCluster.COORDINATOR.host()).resume();
          cluster.sleep(ofSeconds(20));

          assertThat(table.get("row").stream()).hasSize(1);
          assertThat(proxy.failure.getNow(null)).hasMessageContaining("deadline");
        });
  }

  @Test
  void oneThatWaitsIsCancelledWhenItsProxyDies() {
    assertCellsAfterAWait(true, false, 1);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void norDoesOneCommitWhoseTurnComesJustAfterThat(boolean proxyDies, boolean drops) {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          long hold = cluster.client.admin().submit(holdTable("t"));
          var proxy = new Proxy(cluster);
          proxy.begin(drops ? dropTable("t") : truncateTable("t"), true);
          cluster.sleep(ofSeconds(3));
          if (proxyDies) {
            proxy.node.kill();
          } else {
            proxy.callerAnswers = false;
          }
          table.write(PUT);

          cluster.client.admin().cancel(hold);
          cluster.sleep(ofSeconds(7));

          assertThat(table.get("row")).isPresent();
          assertThat(cluster.client.admin().operationsAfter(hold, true)).isEmpty();
        });
  }

  @Test
  void askingALivingProxyAddsNoWait() {
    PlainCluster.run(
        cluster -> {
          cluster.create("t", 1);
          var proxy = new Proxy(cluster);

          proxy.begin(dropTable("t").purging(), true);
          cluster.sleep(Duration.ofMillis(90));

          assertThat(proxy.failure).isCompletedWithValue(null);
        });
  }

  @Test
  void aDropWhoseCommitIsOnItsWayToTheLogCompletesAndCanBeUndoneWithEveryWrite() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          table.write(PUT);
          long hold = cluster.client.admin().submit(holdTable("t"));
          var proxy = new Proxy(cluster);
          proxy.begin(dropTable("t"), true);
          cluster.sleep(Duration.ofMillis(3_500));
          int before = proxy.questions;
          cluster.coordinatorFaults =
              (_, _) -> {
                if (proxy.questions >= before + 2) {
                  cluster.node(PlainCluster.COORDINATOR.host()).sleep(Duration.ofMillis(500));
                }
                return Faults.Fate.PROMPT;
              };
          cluster.client.admin().cancel(hold);
          cluster.sleep(Duration.ofMillis(100));

          proxy.node.kill();
          table.write(RowChange.of("late").put("f", "q", "v"));
          cluster.coordinatorFaults = Faults.NONE;
          cluster.sleep(ofSeconds(20));

          assertThat(cluster.client.admin().tables()).as("the tables").isEmpty();
          cluster.client.admin().run(OperationRequest.undropTable("t"));
          assertThat(cluster.client.table("t").get("late")).isPresent();
        });
  }

  @Test
  void alsoAfterATakeover() {
    assertCellsAfterAWait(true, true, 1);
  }

  @Test
  void aSuccessorCommitsNoneUntilItHearsFromTheProxy() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          long hold = cluster.client.admin().submit(holdTable("t"));
          var proxy = new Proxy(cluster);
          proxy.truncateWithin(Duration.ofMinutes(10));
          table.write(PUT);
          cluster.sleep(ofSeconds(1));
          proxy.node.kill();
          cluster.kill(PlainCluster.COORDINATOR.host());
          cluster.sleep(ofSeconds(20));
          table.write(PUT);

          cluster.startCoordinator(cluster.storage);
          cluster.client.admin().cancel(hold);
          cluster.sleep(ofSeconds(20));

          assertThat(table.get("row")).isPresent();
        });
  }

  @Test
  void anOperatorWhoWatchesDoesNotStandInForTheProxy() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          Admin admin = cluster.client.admin();
          long hold = admin.submit(holdTable("t"));
          var proxy = new Proxy(cluster);
          proxy.truncateWithin(Duration.ofMinutes(10));
          cluster.sleep(ofSeconds(1));
          long id = admin.operationsAfter(hold, true).getFirst().getId();
          proxy.node.kill();
          for (int second = 0; second < 15; second++) {
            admin.await(id, ofSeconds(1));
          }
          table.write(PUT);

          admin.cancel(hold);
          cluster.sleep(ofSeconds(20));

          assertThat(table.get("row")).isPresent();
        });
  }

  @ParameterizedTest
  @CsvSource({"true, 8", "false, 8", "false, 200"})
  void oneIsCancelledWhoseCallerLeftWhileNoCoordinatorAnswered(boolean attended, int seconds) {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          long hold =
              cluster.client.admin().submit(holdTable("t").withDeadline(Duration.ofHours(1)));
          var proxy = new Proxy(cluster);
          proxy.truncateWithin(Duration.ofMinutes(10), attended);
          cluster.sleep(ofSeconds(1));
          cluster.kill(PlainCluster.COORDINATOR.host());
          proxy.left.complete(true);
          cluster.sleep(ofSeconds(seconds));
          cluster.startCoordinator(cluster.storage);
          cluster.sleep(ofSeconds(25));
          table.write(PUT);

          cluster.client.admin().cancel(hold);
          cluster.sleep(ofSeconds(20));

          assertThat(table.get("row")).isPresent();
        });
  }

  @Test
  void butNotWhileThatLives() {
    assertCellsAfterAWait(false, false, 0);
    assertCellsAfterAWait(false, true, 0);
  }

  private static void assertCellsAfterAWait(boolean proxyDies, boolean takeover, int cells) {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          long hold = cluster.client.admin().submit(holdTable("t"));
          var proxy = new Proxy(cluster);
          proxy.truncateWithin(Duration.ofMinutes(10));
          cluster.sleep(ofSeconds(20));
          if (proxyDies) {
            proxy.node.kill();
          }
          if (takeover) {
            cluster.kill(PlainCluster.COORDINATOR.host());
            cluster.sleep(ofSeconds(20));
            cluster.startCoordinator(cluster.storage);
            cluster.await("it has taken over", () -> !cluster.liveServers().isEmpty());
          }
          cluster.sleep(ofSeconds(6));
          table.write(PUT);

          cluster.client.admin().cancel(hold);
          cluster.sleep(ofSeconds(20));

          assertThat(table.get("row").stream()).hasSize(cells);
        });
  }

  private static final class Proxy {
    final SimulatedNode node;
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    final CompletableFuture<Boolean> left = new CompletableFuture<>();
    boolean callerAnswers = true;
    int questions;
    private final RefloatClient client;

    Proxy(PlainCluster cluster) {
      node = cluster.simulation.node("gateway");
      client =
          RefloatClient.connect(
              List.of(PlainCluster.COORDINATOR), DrillClients.OPTIONS, node.network(), node);
    }

    void truncateWithin(Duration deadline) {
      truncateWithin(deadline, true);
    }

    void truncateWithin(Duration deadline, boolean attended) {
      begin(truncateTable("t").withDeadline(deadline), attended);
    }

    /** It is asked before each question. */
    private boolean callerWaits() {
      questions++;
      return callerAnswers;
    }

    void begin(OperationRequest request, boolean attended) {
      ThrowingCallable call =
          attended
              ? () -> client.admin().attend(request, left, this::callerWaits)
              : () -> client.admin().run(request, left);
      node.start("call", () -> failure.complete(catchThrowable(call)));
    }
  }
}
