package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LostFile;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole store loses power. Two disks of one log come back old, and the third comes back late. */
class StoreOnOldDisksTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsAnsweredFromTheShorterLogAndAllComesBackWithTheWholeCopy(boolean procedureLog) {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 100_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            client
                .admin()
                .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            client.table("t").write(RowChange.of("row").put("f", "q", "x"));
            long owner =
                Objects.requireNonNull(client.admin().shards("t").getFirst().server())
                    .getIncarnation();
            simulation.driver().sleep(SECOND);

            List<SegmentId> segments =
                procedureLog
                    ? segmentsOfTheProcedureLog(store)
                    : List.of(segmentInUse(store, StorageLayout.serverLog(owner)));
            FileNodeHost whole = cutPowerAndEmptyTwoCopies(store, segments);
            assertThatThrownBy(() -> client.table("t").get("row"))
                .isInstanceOf(RefloatException.class);

            whole.start();
            assertThat(client.table("t").get("row")).isPresent();
          }
        });
  }

  /** No disk knows of the second write, so only the clients can tell. Owners differ by seed. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void clientsThatSawALostWriteReportItAndGetNoOlderAnswer(long seed) {
    withATable(
        seed,
        (simulation, store, writer) -> {
          RefloatClient reader = store.connect(DrillClients.OPTIONS);
          assertThat(reader.table("t").get("old")).isPresent();
          simulation.driver().sleep(SECOND);

          saveDisks(store);
          writer.table("t").write(RowChange.of("new").put("f", "q", "x"));
          assertThat(reader.table("t").get("new")).isPresent();
          cutPowerAndRollDisksBack(store);

          for (RefloatClient client : List.of(writer, reader)) {
            assertThatThrownBy(() -> client.table("t").get("new"))
                .hasMessageContaining("the cluster has lost writes");
          }
          for (String coordinator : StoreOnFileService.COORDINATOR_RACKS) {
            store.kill(coordinator);
            store.restart(coordinator);
          }
          assertThat(writer.admin().status().getReportedLosses()).isOne();
          abandonTheOnlyLoss(simulation, writer, StorageLayout.SERVER_LOGS);
          assertThat(writer.admin().status().getReportedLosses()).isZero();
          assertThat(writer.table("t").get("new")).isEmpty();
          assertThat(reader.table("t").get("old")).isPresent();
        });
  }

  @Test
  void aClientThatSawALostOperationReportsIt() {
    withATable(
        1,
        (simulation, store, client) -> {
          saveDisks(store);
          client.admin().run(OperationRequest.truncateTable("t"));
          cutPowerAndRollDisksBack(store);

          assertThatThrownBy(() -> client.table("t").get("old"))
              .hasMessageContaining("the cluster has lost an operation");
          abandonTheOnlyLoss(simulation, client, "operations/");
          assertThat(client.table("t").get("old")).isPresent();
        });
  }

  @Test
  void anOrderToGiveItUpThatIsRolledBackDoesNotSilenceThatClient() {
    withATable(
        1,
        (_, store, client) -> {
          saveDisks(store);
          client.admin().run(OperationRequest.truncateTable("t"));
          cutPowerAndRollDisksBack(store);
          assertThatThrownBy(() -> client.table("t").get("old"))
              .hasMessageContaining("the cluster has lost an operation");
          String lost = client.admin().losses(false).getFirst(0).getPath();

          RolledBackOrderTest.orderTooLate(
              store, store.connect(DrillClients.OPTIONS).admin(), lost);

          assertThat(client.admin().losses(false).getTotal()).isOne();
        });
  }

  @Test
  void awaitingALostOperationDoesNotGiveTheOutcomeOfAnotherWithItsId() {
    withATable(
        1,
        (simulation, store, client) -> {
          saveDisks(store);
          long id = client.admin().submit(OperationRequest.createSnapshot("t", "mine"));
          cutPowerAndRollDisksBack(store);
          store.connect(DrillClients.OPTIONS).admin().run(OperationRequest.flushTable("t"));

          assertThatThrownBy(() -> client.admin().await(id))
              .hasMessageContaining("the cluster has lost operation " + id);
          abandonTheOnlyLoss(simulation, client, "operations/" + id);
        });
  }

  @Test
  void aServerRepeatsAFlushThatTheProcedureLogHasLost() {
    withATable(
        1,
        (simulation, store, client) -> {
          String owner = ownerOfTheShard(client);
          loseTheRecordsOf(OperationRequest.flushTable("t"), simulation, store, client);

          RefloatClient other = store.connect(DrillClients.OPTIONS);
          other.table("t").write(RowChange.of("new").put("f", "q", "x"));
          store.host(owner).kill();
          assertThat(other.table("t").get("old")).isPresent();
          assertThat(other.table("t").get("new")).isPresent();
        });
  }

  @Test
  void aServerReportsAMoveThatTheProcedureLogHasLost() {
    withATable(
        1,
        (simulation, store, client) -> {
          String next = ownerOfTheShard(client).equals("server-1") ? "server-2" : "server-1";
          var move = OperationRequest.moveShard("t", ByteString.copyFromUtf8("a"), next);
          loseTheRecordsOf(move, simulation, store, client);

          assertThat(store.connect(DrillClients.OPTIONS).admin().losses(false).getFirstList())
              .anyMatch(it -> it.getPath().startsWith("assignments/"));
        });
  }

  /** A large write is flushed as the shard closes, and a small one handed over. */
  @ParameterizedTest
  @ValueSource(ints = {1, 300_000})
  void aShardWhoseMoveWasUndoneServesAgainWithEveryWrite(int bytes) {
    withATable(
        1,
        (simulation, store, client) -> {
          String next = ownerOfTheShard(client).equals("server-1") ? "server-2" : "server-1";
          loseTheRecordsOf(
              () -> {
                client.table("t").write(RowChange.of("before").put("f", "q", "x".repeat(bytes)));
                client
                    .admin()
                    .run(OperationRequest.moveShard("t", ByteString.copyFromUtf8("a"), next));
                client.table("t").write(RowChange.of("after").put("f", "q", "x"));
              },
              simulation,
              store,
              client);

          RefloatClient other = store.connect(DrillClients.OPTIONS);
          List<String> rows = List.of("old", "before", "after");
          assertThat(rows).allMatch(row -> other.table("t").get(row).isPresent());
          abandonTheOnlyLoss(simulation, other, "assignments/");
          store.host(next).kill();
          assertThat(rows).allMatch(row -> other.table("t").get(row).isPresent());
        });
  }

  /** The log goes back to one moment of the move or another, and a new table wants an epoch. */
  @ParameterizedTest
  @ValueSource(
      ints = {
        0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 22, 24, 26, 28,
        30, 32, 34
      })
  void soDoesOneWhoseMoveWasUndoneInPart(int millis) {
    withATable(
        1,
        (simulation, store, client) -> {
          String next = ownerOfTheShard(client).equals("server-1") ? "server-2" : "server-1";
          String owner = ownerOfTheShard(client);
          holdLengthsBack(store);
          long move =
              client
                  .admin()
                  .submit(OperationRequest.moveShard("t", ByteString.copyFromUtf8("a"), next));
          var writes = new ArrayList<CompletableFuture<?>>();
          for (int i = 0; i < millis; i++) {
            writes.add(client.table("t").writeAsync(RowChange.of("r" + i).put("f", "q", "x")));
            simulation.driver().sleep(Duration.ofMillis(1));
          }
          RefloatClient other = store.connect(DrillClients.OPTIONS);
          var create = OperationRequest.createTable("u", List.of(Family.named("f")), List.of());
          loseTheRecordsOf(
              () -> {
                client.admin().await(move);
                writes.forEach(CompletableFuture::join);
                client.table("t").write(RowChange.of("after").put("f", "q", "x"));
                simulation
                    .driver()
                    .start(
                        "create",
                        () ->
                            submitBeforeItIsHeard(
                                millis % 2 == 0 ? next : owner, create, simulation, other));
              },
              simulation,
              store,
              client);

          assertThat(other.table("t").scan(Scan.all())).hasSize(millis + 2);
          store.host(next).kill();
          assertThat(other.table("t").scan(Scan.all())).hasSize(millis + 2);
        });
  }

  @Test
  void soDoTheRowsOfAShardWhoseSplitWasUndone() {
    withATable(
        1,
        (simulation, store, client) -> {
          var split = OperationRequest.splitShard("t", ByteString.copyFromUtf8("m"));
          loseTheRecordsOf(split, simulation, store, client);

          assertThat(store.connect(DrillClients.OPTIONS).table("t").get("old")).isPresent();
        });
  }

  /** The log goes back to before the operation, or to some moment of it. */
  @ParameterizedTest
  @CsvSource({"false, -1", "false, 0", "false, 8", "false, 16", "true, -1", "true, 0", "true, 8"})
  void anUndoneSplitOrMergeKeepsEveryWrite(boolean merges, int millis) {
    withATable(
        1,
        (simulation, store, client) -> {
          var split = OperationRequest.splitShard("t", ByteString.copyFromUtf8("m"));
          var operation =
              merges ? OperationRequest.mergeShards("t", ByteString.copyFromUtf8("a")) : split;
          if (merges) {
            client.admin().run(split);
            simulation.driver().sleep(SECOND.multipliedBy(3));
          }
          holdLengthsBack(store);
          long early = millis < 0 ? 0 : client.admin().submit(operation);
          simulation.driver().sleep(Duration.ofMillis(Math.max(millis, 0)));
          loseTheRecordsOf(
              () -> {
                client.admin().await(millis < 0 ? client.admin().submit(operation) : early);
                client.table("t").write(RowChange.of("a").put("f", "q", "x"));
                client.table("t").write(RowChange.of("z").put("f", "q", "x"));
              },
              simulation,
              store,
              client);

          RefloatClient other = store.connect(DrillClients.OPTIONS);
          assertThat(other.table("t").scan(Scan.all())).hasSize(3);
          assertThat(other.admin().shards("t")).hasSize(merges ? 1 : 2);
          store.host(ownerOfTheShard(other)).kill();
          restartCoordinators(store);
          assertThat(other.table("t").scan(Scan.all())).hasSize(3);
        });
  }

  /** The splits are of one shard and its children, or of three shards on different servers. */
  @ParameterizedTest
  @CsvSource({
    "false, -1",
    "false, 4",
    "false, 12",
    "false, 24",
    "true, -1",
    "true, 2",
    "true, 6",
    "true, 12"
  })
  void severalUndoneSplitsKeepEveryWrite(boolean apart, int millis) {
    undoThreeSplits(1, apart, millis);
  }

  /** The first split keeps its locks for a child that its server has closed since. */
  @ParameterizedTest
  @CsvSource({"13, 2", "24, 4", "24, 8"})
  void soDoTheyWhenTheLogEndsWhileChildrenOpen(long seed, int millis) {
    undoThreeSplits(seed, false, millis);
  }

  private void undoThreeSplits(long seed, boolean apart, int millis) {
    withATable(
        seed,
        (simulation, store, client) -> {
          List<ByteString> keys = apart ? List.of(key("h"), key("p")) : List.of();
          client.admin().run(OperationRequest.createTable("u", List.of(Family.named("f")), keys));
          List<String> rows = List.of("a", "e", "i", "n", "q", "z");
          rows.forEach(row -> client.table("u").write(RowChange.of(row).put("f", "q", "x")));
          simulation.driver().sleep(SECOND.multipliedBy(3));
          holdLengthsBack(store);
          var splits = new ArrayList<CompletableFuture<?>>();
          Runnable begin =
              () -> {
                for (String at : List.of("t", "m", "d")) {
                  var split = OperationRequest.splitShard("u", key(at));
                  var done = new CompletableFuture<Boolean>();
                  splits.add(done);
                  simulation
                      .driver()
                      .start(
                          "split",
                          () -> {
                            client.admin().run(split);
                            done.complete(true);
                          });
                }
              };
          if (millis >= 0) {
            begin.run();
            simulation.driver().sleep(Duration.ofMillis(millis));
          }
          loseTheRecordsOf(
              () -> {
                if (millis < 0) {
                  begin.run();
                }
                splits.forEach(CompletableFuture::join);
                rows.forEach(
                    it -> client.table("u").write(RowChange.of(it + 2).put("f", "q", "x")));
              },
              simulation,
              store,
              client);

          assertServedForGood(store, "u", 12);
        });
  }

  /** It holds the parent's locks, and waits for a shard that its server has closed. */
  @ParameterizedTest
  @ValueSource(strings = {"split", "flush", "compact", "move", "snapshot"})
  void anUndoneSplitKeepsEveryWriteThoughAnotherOperationComesFirst(String rival) {
    withATable(
        1,
        (simulation, store, client) -> {
          RefloatClient other = store.connect(DrillClients.OPTIONS);
          String owner = ownerOfTheShard(client);
          OperationRequest operation =
              switch (rival) {
                case "split" -> OperationRequest.splitShard("t", key("d"));
                case "flush" -> OperationRequest.flushTable("t");
                case "compact" -> OperationRequest.compactTable("t");
                case "snapshot" -> OperationRequest.createSnapshot("t", "s");
                default ->
                    OperationRequest.moveShard(
                        "t", key("a"), owner.equals("server-1") ? "server-2" : "server-1");
              };
          loseTheRecordsOf(
              () -> {
                client.admin().run(OperationRequest.splitShard("t", key("m")));
                client.table("t").write(RowChange.of("a").put("f", "q", "x"));
                client.table("t").write(RowChange.of("z").put("f", "q", "x"));
                simulation
                    .driver()
                    .start(
                        "rival", () -> submitBeforeItIsHeard(owner, operation, simulation, other));
              },
              simulation,
              store,
              client);

          assertServedForGood(store, "t", 3);
        });
  }

  /** The other table's shard has taken an id, in the lost records or just after them. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUndoneSplitKeepsEveryWriteThoughATableIsCreated(boolean before) {
    withATable(
        1,
        (simulation, store, client) -> {
          RefloatClient other = store.connect(DrillClients.OPTIONS);
          var create = OperationRequest.createTable("u", List.of(Family.named("f")), List.of());
          loseTheRecordsOf(
              () -> {
                if (before) {
                  client.admin().run(create);
                }
                client.admin().run(OperationRequest.splitShard("t", key("m")));
                client.table("t").write(RowChange.of("a").put("f", "q", "x"));
                client.table("t").write(RowChange.of("z").put("f", "q", "x"));
                if (!before) {
                  simulation.driver().start("create", () -> other.admin().submit(create));
                }
              },
              simulation,
              store,
              client);

          assertServedForGood(store, "t", 3);
          if (before) {
            other.admin().run(create);
          }
          assertThat(other.table("u").scan(Scan.all())).isEmpty();
        });
  }

  /** No call of theirs fails, since the next coordinator is at the same address when they wake. */
  @Test
  void aLostEpochIsNotGivenOutAgainWhileItsServerPauses() {
    withATable(
        1,
        (simulation, store, client) -> {
          String owner = ownerOfTheShard(client);
          String next = owner.equals("server-1") ? "server-2" : "server-1";
          RefloatClient other = store.connect(DrillClients.OPTIONS);
          var create = OperationRequest.createTable("u", List.of(Family.named("f")), List.of());
          loseTheRecordsOf(
              () -> {
                client
                    .admin()
                    .run(OperationRequest.moveShard("t", ByteString.copyFromUtf8("a"), next));
                client.table("t").write(RowChange.of("after").put("f", "q", "x"));
                for (String server : List.of(owner, next)) {
                  var process = store.host(server).process();
                  process.pause();
                  simulation.driver().after(Duration.ofMillis(1_900), process::resume);
                }
                simulation.driver().start("create", () -> other.admin().submit(create));
              },
              simulation,
              store,
              client);

          assertThat(other.table("t").scan(Scan.all())).hasSize(2);
        });
  }

  @Test
  @KnownBug(id = "K34", failsWith = "the shard is not served here")
  void anUndoneMoveKeepsEveryWriteThoughItsNewOwnerDiesToo() {
    withATable(
        1,
        (simulation, store, client) -> {
          String next = ownerOfTheShard(client).equals("server-1") ? "server-2" : "server-1";
          loseTheRecordsOf(
              () -> {
                client.admin().run(OperationRequest.moveShard("t", key("a"), next));
                client.table("t").write(RowChange.of("after").put("f", "q", "x"));
                store.host(next).process().pause(); // for good
              },
              simulation,
              store,
              client);

          assertThat(store.connect(DrillClients.OPTIONS).table("t").scan(Scan.all())).hasSize(2);
        });
  }

  @Test
  void thatShardIsRefusedAndListedUntilTheLossIsGivenUp() {
    withATable(
        1,
        (simulation, store, client) -> {
          String next = ownerOfTheShard(client).equals("server-1") ? "server-2" : "server-1";
          loseTheRecordsOf(
              () -> {
                client.admin().run(OperationRequest.moveShard("t", key("a"), next));
                store.host(next).process().pause(); // for good
              },
              simulation,
              store,
              client);
          restartCoordinators(store);

          RefloatClient other = store.connect(DrillClients.OPTIONS);
          assertThatThrownBy(() -> other.table("t").get("old"))
              .isInstanceOf(RefloatException.class);
          abandonTheOnlyLoss(simulation, other, "assignments/after-");
          assertThat(other.table("t").get("old")).isPresent();
        });
  }

  @Test
  void aTableWhosePurgeWasUndoneIsGoneOrServes() {
    withATable(
        1,
        (simulation, store, client) -> {
          loseTheRecordsOf(OperationRequest.dropTable("t").purging(), simulation, store, client);

          RefloatClient other = store.connect(DrillClients.OPTIONS);
          assertThat(other.admin().tables().isEmpty() || other.table("t").get("old").isPresent())
              .isTrue();
        });
  }

  @Test
  void alsoIfAnotherOperationThenHoldsIt() {
    withATable(
        1,
        (simulation, store, client) -> {
          long hold =
              client
                  .admin()
                  .submit(OperationRequest.holdTable("t").withDeadline(SECOND.multipliedBy(20)));
          simulation.driver().sleep(SECOND);
          loseTheRecordsOf(
              () -> {
                client.admin().cancel(hold);
                client.admin().run(OperationRequest.dropTable("t").purging());
              },
              simulation,
              store,
              client);
          simulation.driver().sleep(Duration.ofMinutes(1));

          RefloatClient other = store.connect(DrillClients.OPTIONS);
          assertThat(other.admin().tables().isEmpty() || other.table("t").get("old").isPresent())
              .isTrue();
        });
  }

  @Test
  void aTableWhoseTruncationOnFullDisksWasUndoneServes() {
    withATable(
        1,
        (simulation, store, client) -> {
          // The empty table will open on server-1, whose eviction would cure a shard of its own.
          client.admin().run(OperationRequest.moveShard("t", key("a"), "server-2"));
          var much = new byte[2 << 20];
          new Random(1).nextBytes(much);
          client
              .table("t")
              .write(RowChange.of("large").put("f", key("q"), ByteString.copyFrom(much)));
          store.files().fileNodes.forEach(node -> node.disk().reportFree(8 << 20));
          simulation.driver().sleep(SECOND.multipliedBy(5));
          long id = client.admin().submit(OperationRequest.truncateTable("t").purging());
          // It gives up its flush after five seconds.
          simulation.driver().sleep(Duration.ofMillis(4_900));
          loseTheRecordsOf(
              () -> {
                client.admin().await(id);
                store.files().fileNodes.forEach(node -> node.disk().reportFree(1 << 29));
              },
              simulation,
              store,
              client);

          assertThat(store.connect(DrillClients.OPTIONS).table("t").get("absent")).isEmpty();
        });
  }

  @Test
  void aClientThatHasUsedNoRowsReportsALostOperation() {
    withATable(
        1,
        (simulation, store, writer) -> {
          writer.close();
          store.kill("coordinator-2");
          RefloatClient client = store.connect(DrillClients.OPTIONS);
          client.admin().tables();
          simulation.driver().sleep(SECOND);
          saveDisks(store);
          client.admin().run(OperationRequest.truncateTable("t"));
          cutPowerAndRollDisksBack(store);
          store.kill("coordinator-2");
          simulation.driver().sleep(SECOND.multipliedBy(40));

          assertThatThrownBy(() -> client.table("t").get("old"))
              .hasMessageContaining("the cluster has lost an operation");
          abandonTheOnlyLoss(simulation, client, "operations/");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCoordinatorReportsThatItsOwnLogIsLostAndSavesItsStateAnew(boolean ofAnEarlierTerm) {
    withATable(
        1,
        (simulation, store, client) -> {
          List<SegmentId> segments = segmentsOfTheProcedureLog(store);
          if (ofAnEarlierTerm) {
            restartCoordinators(store);
          }
          client.admin().run(OperationRequest.flushTable("t"));
          for (SegmentId segment : segments) {
            for (FileNodeHost node : holdersOf(store, segment)) {
              node.kill();
              node.durability.writeBack();
              Files.delete(node.pathOf(segment));
              node.start();
            }
          }
          var violations = new ArrayList<String>();
          for (int i = 0; i < 180; i++) {
            violations.addAll(client.admin().check().getViolationsList());
            simulation.driver().sleep(SECOND);
          }
          assertThat(violations).anyMatch(it -> it.startsWith("procedures/log/"));
          assertThat(client.admin().check().getViolationsList()).isEmpty();

          restartCoordinators(store);
          assertThat(store.connect(DrillClients.OPTIONS).table("t").get("old")).isPresent();
        });
  }

  static void assertServedForGood(StoreOnFileService store, String table, int rows)
      throws IOException {
    RefloatClient client = store.connect(DrillClients.OPTIONS);
    assertThat(client.table(table).scan(Scan.all())).hasSize(rows);
    var owner = Objects.requireNonNull(client.admin().shards(table).getFirst().server());
    store.host(owner.getName()).kill();
    restartCoordinators(store);
    assertThat(client.table(table).scan(Scan.all())).hasSize(rows);
  }

  private static ByteString key(String text) {
    return ByteString.copyFromUtf8(text);
  }

  static void restartCoordinators(StoreOnFileService store) throws IOException {
    for (String rack : StoreOnFileService.COORDINATOR_RACKS) {
      store.kill(rack);
    }
    StoreOnFileService.COORDINATOR_RACKS.forEach(store::restart);
  }

  private static void submitBeforeItIsHeard(
      String server, OperationRequest operation, Simulation simulation, RefloatClient client) {
    StoreOnFileService.COORDINATOR_RACKS.forEach(it -> simulation.links().reject(server, it));
    client.admin().submit(operation);
    simulation.driver().after(SECOND.dividedBy(2), simulation.links()::heal);
  }

  private static String ownerOfTheShard(RefloatClient client) {
    return Objects.requireNonNull(client.admin().shards("t").getFirst().server()).getName();
  }

  /**
   * The client and the coordinators end, and the copies of both their logs go back. Servers run on.
   */
  private static void loseTheRecordsOf(
      OperationRequest operation,
      Simulation simulation,
      StoreOnFileService store,
      RefloatClient client)
      throws IOException, InterruptedException {
    loseTheRecordsOf(() -> client.admin().run(operation), simulation, store, client);
  }

  static void loseTheRecordsOf(
      Work work, Simulation simulation, StoreOnFileService store, RefloatClient client)
      throws IOException, InterruptedException {
    List<SegmentId> segments = segmentsOfTheProcedureLog(store);
    holdLengthsBack(store);
    var holders = new LinkedHashSet<FileNodeHost>();
    var copies = new LinkedHashMap<Path, byte[]>();
    for (SegmentId segment : segments) {
      for (FileNodeHost node : holdersOf(store, segment)) {
        node.durability.writeBack();
        holders.add(node);
        copies.put(node.pathOf(segment), Files.readAllBytes(node.pathOf(segment)));
        // A node whose heartbeat is late saves the lengths that it knows, which would show the
        // loss.
        for (String name : List.of("acknowledged", "acknowledged-2")) {
          Path saved = node.folder().resolve(name);
          copies.put(saved, Files.exists(saved) ? Files.readAllBytes(saved) : new byte[0]);
        }
      }
    }
    work.run();
    client.close();
    for (String rack : StoreOnFileService.COORDINATOR_RACKS) {
      store.kill(rack);
    }
    for (FileNodeHost node : holders) {
      node.kill();
      node.durability.writeBack();
    }
    for (var copy : copies.entrySet()) {
      Files.write(copy.getKey(), copy.getValue());
    }
    simulation.links().heal();
    holders.forEach(FileNodeHost::start);
    StoreOnFileService.COORDINATOR_RACKS.forEach(store::restart);
    simulation.driver().sleep(SECOND.multipliedBy(40));
  }

  interface Work {
    void run() throws InterruptedException;
  }

  interface Scenario {
    void run(Simulation simulation, StoreOnFileService store, RefloatClient client)
        throws IOException, InterruptedException;
  }

  private void withATable(long seed, Scenario scenario) {
    withATable(scratch, seed, scenario);
  }

  static void withATable(Path scratch, long seed, Scenario scenario) {
    Simulation.run(
        seed,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 100_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            client
                .admin()
                .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            client.table("t").write(RowChange.of("old").put("f", "q", "x"));
            simulation.driver().sleep(SECOND);
            scenario.run(simulation, store, client);
          }
        });
  }

  private static void abandonTheOnlyLoss(Simulation simulation, RefloatClient client, String prefix)
      throws InterruptedException {
    List<String> lost =
        client.admin().losses(false).getFirstList().stream().map(LostFile::getPath).toList();
    assertThat(lost).singleElement().asString().startsWith(prefix);
    client.admin().run(OperationRequest.abandonLost(lost));
    simulation.driver().sleep(SECOND.multipliedBy(2));
    assertThat(client.admin().losses(true).getTotal()).isZero();
  }

  private static void saveDisks(StoreOnFileService store) throws IOException {
    holdLengthsBack(store);
    for (FileNodeHost node : store.files().fileNodes) {
      node.files().save();
    }
  }

  /** Or else a heartbeat could by chance put what follows on record, and nothing would be lost. */
  private static void holdLengthsBack(StoreOnFileService store) {
    for (FileNodeHost node : store.files().fileNodes) {
      store.files().hosts().forEach(other -> node.simulation.links().cut(node.name, other.name));
    }
  }

  private static void cutPowerAndRollDisksBack(StoreOnFileService store) throws IOException {
    List<String> racks = killEverything(store);
    for (FileNodeHost node : store.files().fileNodes) {
      node.files().rollBack();
      node.simulation.links().heal();
    }
    racks.forEach(store::restart);
  }

  /** Returns the racks. */
  private static List<String> killEverything(StoreOnFileService store) throws IOException {
    var racks = new ArrayList<>(StoreOnFileService.COORDINATOR_RACKS);
    IntStream.rangeClosed(1, StoreOnFileService.RACKS)
        .mapToObj(StoreOnFileService::rack)
        .forEach(racks::add);
    for (String rack : racks) {
      store.kill(rack);
    }
    return racks;
  }

  /** Starts everything again but the node with the third copy of each, which it returns. */
  private static FileNodeHost cutPowerAndEmptyTwoCopies(
      StoreOnFileService store, List<SegmentId> segments) throws IOException {
    var common = new ArrayList<>(store.files().fileNodes);
    segments.forEach(segment -> common.retainAll(holdersOf(store, segment)));
    FileNodeHost whole = common.getLast();
    List<String> racks = killEverything(store);
    for (SegmentId segment : segments) {
      List<FileNodeHost> holders = holdersOf(store, segment);
      assertThat(holders).hasSize(3);
      for (FileNodeHost node : holders) {
        if (!node.equals(whole)) {
          Files.write(node.pathOf(segment), new byte[0]);
        }
      }
    }
    racks.forEach(store::restart);
    whole.kill();
    return whole;
  }

  private static List<SegmentId> segmentsOfTheProcedureLog(StoreOnFileService store) {
    return List.of(segmentInUse(store, "procedures/log/"), segmentInUse(store, "procedures/twin/"));
  }

  static SegmentId segmentInUse(StoreOnFileService store, String prefix) {
    try (SharedStorage storage = store.storage()) {
      return storage.list(prefix, "", 100).stream()
          .map(path -> LookupRequest.newBuilder().setPath(path.name()).build())
          .map(
              it ->
                  store
                      .files()
                      .catalog
                      .call(CatalogGrpc.getLookupMethod(), it, RepairScenario.WAIT))
          .flatMap(entry -> entry.getLog().getSegmentsList().stream())
          .filter(segment -> !segment.hasSealed())
          .map(segment -> SegmentId.of(segment.getId()))
          .max(Comparator.comparingInt(id -> holdersOf(store, id).size()))
          .orElseThrow();
    }
  }

  static List<FileNodeHost> holdersOf(StoreOnFileService store, SegmentId segment) {
    return store.files().fileNodes.stream()
        .filter(node -> node.pathOf(segment).toFile().length() > 0)
        .toList();
  }
}
