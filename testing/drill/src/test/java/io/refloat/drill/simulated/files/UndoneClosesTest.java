package io.refloat.drill.simulated.files;

import static io.refloat.client.OperationRequest.moveShard;
import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.assertServedForGood;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.loseTheRecordsOf;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.restartCoordinators;
import static io.refloat.drill.simulated.files.StoreOnOldDisksTest.withATable;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.ShardInfo;
import io.refloat.drill.clients.DrillClients;
import io.refloat.protocol.StorageLayout;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A server closes several shards with one checkpoint, and both procedure logs lose all of that. All
 * but one of the shards have moved on and flushed since. That one's owner is heard late.
 */
class UndoneClosesTest {
  private static final String CLOSER = "server-1";
  private static final String LATE = "server-3";

  @TempDir Path scratch;

  /** It is heard before or after a round of deletions. */
  @ParameterizedTest
  @ValueSource(ints = {500, 1_500})
  void theLateShardKeepsEveryWrite(int millisLate) {
    withATable(
        scratch,
        1,
        (simulation, store, client) -> {
          int rows =
              undoMoves(
                  simulation,
                  store,
                  client,
                  () -> {
                    hearLateAndKill(millisLate, simulation, store);
                  });

          assertServedForGood(store, "u", rows);
        });
  }

  @Test
  void alsoIfTheCloserDiesMeanwhile() {
    withATable(
        scratch,
        1,
        (simulation, store, client) -> {
          int rows =
              undoMoves(
                  simulation,
                  store,
                  client,
                  () -> {
                    simulation.driver().after(ofMillis(1_500), simulation.links()::heal);
                    simulation.driver().sleep(ofMillis(300));
                    store.host(CLOSER).kill();
                  });

          assertServedForGood(store, "u", rows);
        });
  }

  /** The closer may have heard from the first successor, and may be late for the second. */
  @ParameterizedTest
  @CsvSource({"100, 0", "700, 1200"})
  void alsoIfItIsHeardOnlyAfterASecondTakeover(int firstTermMillis, int closerMillisLate) {
    withATable(
        scratch,
        1,
        (simulation, store, client) -> {
          int rows =
              undoMoves(
                  simulation,
                  store,
                  client,
                  () -> {
                    simulation.driver().sleep(ofMillis(firstTermMillis));
                    restartCoordinators(store);
                    awaitTakeoverWithout(closerMillisLate > 0 ? CLOSER : LATE, simulation, store);
                    hearLateAndKill(closerMillisLate, simulation, store);
                  });

          assertServedForGood(store, "u", rows);
        });
  }

  /** The second successor has never heard of that server, and must not take all to be well. */
  @Test
  void itIsRefusedIfItsOwnerDiesBeforeASecondTakeover() {
    withATable(
        scratch,
        1,
        (simulation, store, client) -> {
          undoMoves(
              simulation,
              store,
              client,
              () -> {
                store.host(LATE).kill();
                simulation.driver().sleep(SECOND.multipliedBy(5));
                restartCoordinators(store);
              });

          RefloatClient other = store.connect(DrillClients.OPTIONS);
          assertThatThrownBy(() -> other.table("u").scan(Scan.all()).forEach(_ -> {}))
              .isInstanceOf(RefloatException.class);
          assertThat(other.admin().losses(false).getFirstList())
              .anyMatch(it -> it.getPath().startsWith("assignments/after-"));
        });
  }

  /** A later epoch has been adopted, so the late owner's seems to be over when a sweep is due. */
  @Test
  void noSweepTakesTheFlushOfALateOwner() {
    withATable(
        scratch,
        1,
        (simulation, store, client) -> {
          ByteString row = ByteString.copyFromUtf8("a");
          client
              .admin()
              .run(OperationRequest.createTable("u", List.of(Family.named("f")), List.of()));
          client.admin().run(moveShard("t", row, "server-4"));
          client.admin().run(moveShard("u", row, "server-4"));
          simulation
              .driver()
              .sleep(Duration.ofMinutes(5).plusMillis(500).minus(simulation.elapsed()));
          loseTheRecordsOf(
              () -> {
                client.admin().run(moveShard("t", row, LATE));
                client.table("t").write(RowChange.of(row).put("f", "q", "x"));
                client.admin().run(OperationRequest.flushTable("t"));
                client.admin().run(moveShard("u", row, "server-2"));
                Faults late = () -> hearLateAndKill(1_700, simulation, store);
                simulation.driver().start("faults", () -> inject(late, simulation, store));
              },
              simulation,
              store,
              client);

          assertServedForGood(store, "t", 2);
        });
  }

  /** The first successor adopts a later epoch, so neither child's seems lost to the second. */
  @Test
  void bothChildrenOfALateOwnersSplitKeepTheirWritesAcrossASecondTakeover() {
    withATable(
        scratch,
        1,
        (simulation, store, client) -> {
          ByteString row = ByteString.copyFromUtf8("a");
          client
              .admin()
              .run(OperationRequest.createTable("u", List.of(Family.named("f")), List.of()));
          client.admin().run(moveShard("t", row, LATE));
          client.admin().run(moveShard("u", row, "server-4"));
          simulation.driver().sleep(SECOND.multipliedBy(3));
          loseTheRecordsOf(
              () -> {
                client.admin().run(OperationRequest.splitShard("t", ByteString.copyFromUtf8("m")));
                client.table("t").write(RowChange.of(row).put("f", "q", "x"));
                client.table("t").write(RowChange.of("z").put("f", "q", "x"));
                client.admin().run(moveShard("u", row, "server-2"));
                Faults again =
                    () -> {
                      simulation.driver().sleep(ofMillis(500));
                      restartCoordinators(store);
                      simulation.links().heal();
                    };
                simulation.driver().start("faults", () -> inject(again, simulation, store));
              },
              simulation,
              store,
              client);

          assertServedForGood(store, "t", 3);
        });
  }

  private interface Faults {
    void inject() throws IOException, InterruptedException;
  }

  /** Returns the number of rows. The faults begin when the first successor has taken over. */
  private static int undoMoves(
      Simulation simulation, StoreOnFileService store, RefloatClient client, Faults faults)
      throws IOException, InterruptedException {
    List<ByteString> splits = OperationRequest.evenHexSplits(32);
    client.admin().run(OperationRequest.createTable("u", List.of(Family.named("f")), splits));
    List<ByteString> starts =
        client.admin().shards("u").stream()
            .filter(it -> !it.start().isEmpty())
            .filter(it -> Objects.requireNonNull(it.server()).getName().equals(CLOSER))
            .map(ShardInfo::start)
            .toList();
    List<ByteString> others = starts.subList(0, starts.size() - 1);
    simulation.driver().sleep(SECOND.multipliedBy(3));
    var writes = new ArrayList<CompletableFuture<?>>();
    loseTheRecordsOf(
        () -> {
          List<CompletableFuture<Long>> moves =
              starts.stream()
                  .map(it -> moveShard("u", it, others.contains(it) ? "server-2" : LATE))
                  .map(client.admin()::submitAsync)
                  .toList();
          for (int i = 0; i < 12; i++) {
            for (ByteString start : starts) {
              var row = RowChange.of(start.concat(ByteString.copyFromUtf8("-" + i)));
              writes.add(client.table("u").writeAsync(row.put("f", "q", "x".repeat(9_000))));
            }
            simulation.driver().sleep(ofMillis(4));
          }
          writes.forEach(CompletableFuture::join);
          moves.forEach(it -> client.admin().await(it.join()));
          assertThat(closingCheckpointsIn(store)).isBetween(1L, starts.size() / 2L);
          others.stream()
              .map(it -> client.admin().submit(moveShard("u", it, "server-4")))
              .toList()
              .forEach(client.admin()::await);
          simulation.driver().start("faults", () -> inject(faults, simulation, store));
        },
        simulation,
        store,
        client);
    return writes.size();
  }

  private static void inject(Faults faults, Simulation simulation, StoreOnFileService store) {
    awaitTakeoverWithout(LATE, simulation, store);
    try {
      faults.inject();
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static void awaitTakeoverWithout(
      String server, Simulation simulation, StoreOnFileService store) {
    StoreOnFileService.COORDINATOR_RACKS.forEach(it -> simulation.links().reject(server, it));
    var _ = store.connect(DrillClients.OPTIONS).admin().tables();
  }

  /** The late owner dies before it has flushed what it inherited. */
  private static void hearLateAndKill(int millis, Simulation simulation, StoreOnFileService store)
      throws IOException, InterruptedException {
    simulation.driver().after(ofMillis(millis), simulation.links()::heal);
    simulation.driver().sleep(SECOND.multipliedBy(3));
    store.host(LATE).kill();
  }

  private static long closingCheckpointsIn(StoreOnFileService store) {
    try (SharedStorage storage = store.storage()) {
      return storage.list(StorageLayout.AHEAD_FILES, "", 1_000).stream()
          .map(it -> Long.parseLong(it.name().split("/", -1)[1]))
          .filter(StorageLayout::isClosingCheckpoint)
          .count();
    }
  }
}
