package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.client.Admin;
import io.refloat.client.BulkLoad;
import io.refloat.client.Cells;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.stage.Session;
import io.refloat.protocol.Limits;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.bulkload.StagingGrpc;
import io.refloat.protocol.table.Granularity;
import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.StoragePath;
import java.lang.reflect.InvocationHandler;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real coordinators, servers and clients in virtual time. */
class BulkLoadTest extends SnapshotTestCase {
  private static final ByteString Q = copyFromUtf8("q");

  @ParameterizedTest
  @EnumSource(names = {"MICROS", "MILLIS"})
  void aLoadLeavesWhatTheSamePutsWould(Granularity granularity) {
    run(
        session -> {
          var families = List.of(Family.named("g").withMaxVersions(3), Family.named("f"));
          for (String name : List.of("puts", "loads")) {
            session.run(
                OperationRequest.createTable(
                    name, families, OperationRequest.evenHexSplits(3), granularity));
          }
          var random = new Random(1);
          for (int round = 0; round < 6; round++) {
            putAndLoad(session, random);
            assertSame(session);
            for (int i = 0; i < 10; i++) {
              RowChange change = RowChange.of(anyRow(random));
              var _ =
                  i % 2 == 0
                      ? change.deleteRow()
                      : change.put("f", Q, 2_000, copyFromUtf8("later"));
              List.of("puts", "loads").forEach(name -> session.table(name).write(change));
            }
            assertSame(session);
          }
          session.run(OperationRequest.createSnapshot("loads", "s"));
          session.cluster().restartAll(session.cluster().storage);
          session.run(OperationRequest.restoreSnapshot("s"));
          assertSame(session);
          session.run(OperationRequest.compactTable("loads"));
          assertSame(session);
        });
  }

  private static void putAndLoad(Session session, Random random) {
    try (BulkLoad load = begin(session, "loads")) {
      for (int i = 0; i < 150; i++) {
        ByteString row = anyRow(random);
        String family = random.nextBoolean() ? "f" : "g";
        long micros = 1_000L * random.nextInt(5);
        ByteString value = copyFromUtf8("v" + random.nextInt());
        load.put(row, family, Q, micros, value);
        session.table("puts").write(RowChange.of(row).put(family, Q, micros, value));
      }
      load.commit();
    }
  }

  private static ByteString anyRow(Random random) {
    return copyFromUtf8(Integer.toHexString(random.nextInt(30)));
  }

  private static void assertSame(Session session) {
    assertThat(allVersions(session, "loads")).isNotEmpty().isEqualTo(allVersions(session, "puts"));
  }

  private static List<Row> allVersions(Session session, String table) {
    return session.table(table).scan(Scan.all().select(Cells.NEWEST.versions(9))).stream().toList();
  }

  @Test
  void aLoadOutlastsLongPausesOfEveryCoordinatorAndLeapsOfItsClock() {
    run(
        session -> {
          Links links = session.cluster().simulation.links();
          String client = session.cluster().simulation.driver().host();
          SimulatedNode coordinator = session.cluster().node(PlainCluster.COORDINATOR.host());
          try (BulkLoad load = begin(session, "t")) {
            load.put("2", "f", "q", "v").writeFiles();
            for (int seconds : List.of(70, 95, 300)) {
              coordinator.pause();
              links.cut(client, coordinator.host());
              session.cluster().sleep(Duration.ofSeconds(seconds));
              coordinator.resume();
              // Its timers run before it hears the client again.
              session.cluster().sleep(Duration.ofMillis(100));
              links.heal();
              session.cluster().sleep(Duration.ofSeconds(20));
              assertThat(Admin.hasEnded(session.admin().operation(load.id())))
                  .as("ended by a pause")
                  .isFalse();
            }
            coordinator.leap(Duration.ofMinutes(2));
            session.cluster().sleep(Duration.ofSeconds(20));
            load.commit();
          }
          assertThat(session.rows("t")).contains("2");
        });
  }

  @Test
  void aLoadThatFailsToBeginIsCancelled() {
    run(
        session -> {
          SimulatedNode node = session.cluster().simulation.driver();
          InvocationHandler failingRenewals =
              (_, method, given) ->
                  method.getName().equals("call")
                          && List.of(given).contains(StagingGrpc.getRenewMethod())
                      ? CompletableFuture.failedFuture(Status.INTERNAL.asRuntimeException())
                      : method.invoke(node.network(), given);
          var network = Reflection.newProxy(Network.class, failingRenewals);
          var client =
              RefloatClient.connect(
                  List.of(PlainCluster.COORDINATOR),
                  ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(5)),
                  network,
                  node);

          assertThatThrownBy(() -> client.beginBulkLoad("t")).isInstanceOf(RefloatException.class);

          session.cluster().sleep(Duration.ofSeconds(1));
          assertThat(session.admin().operations(true)).isEmpty();
        });
  }

  @Test
  void aPickedTimestampTakesItsPlaceAmongTheOthers() {
    run(
        session -> {
          long ahead = session.cluster().simulation.driver().wallMicros() + 5_000_000;
          session.run(
              OperationRequest.createTable(
                  "v", List.of(Family.named("f").withMaxVersions(9)), List.of()));
          session.table("v").write(RowChange.of("r").put("f", "q", "before"));
          try (BulkLoad load = begin(session, "v")) {
            load.put("r", "f", "q", "replaced").put("r", "f", "q", "loaded");
            load.put(copyFromUtf8("r"), "f", Q, 7, copyFromUtf8("past"));
            load.put(copyFromUtf8("r"), "f", Q, ahead, copyFromUtf8("future")).commit();
          }
          session.table("v").write(RowChange.of("r").put("f", "q", "after"));

          assertThat(allVersions(session, "v").getFirst().cells())
              .extracting(it -> it.value().toStringUtf8())
              .containsExactly("future", "after", "loaded", "before", "past");
        });
  }

  @Test
  void ofTwoCellsWithoutATimestampOnlyTheLaterCountsInWhateverFiles() {
    run(
        session -> {
          session.run(
              OperationRequest.createTable(
                  "v", List.of(Family.named("f").withMaxVersions(2)), List.of()));
          session.table("v").write(RowChange.of("r").put("f", "q", "before"));
          try (BulkLoad load = begin(session, "v")) {
            load.put("r", "f", "q", "earlier").writeFiles();
            session.run(OperationRequest.splitShard("v", copyFromUtf8("m")));
            session.cluster().restartAll(session.cluster().storage);
            load.put("r", "f", "q", "later").commit();
          }
          assertThat(allVersions(session, "v").getFirst().cells())
              .extracting(it -> it.value().toStringUtf8())
              .containsExactly("later", "before");
        });
  }

  @Test
  void tasksWaitTheirTurnsAtABusyServerForLongerThanTheClientsTimeout() {
    run(
        session -> {
          session.delayFiles(Duration.ofSeconds(15));
          try (BulkLoad load = begin(session, "t")) {
            var files = new ConcurrentLinkedQueue<Long>();
            var tasks = new CompletableFuture<?>[150];
            Arrays.setAll(
                tasks,
                i ->
                    CompletableFuture.runAsync(
                        () -> {
                          try (BulkLoad part = session.cluster().client.joinBulkLoad(load.id())) {
                            files.addAll(part.put("2/" + i, "f", "q", "v").writeFiles());
                          }
                        },
                        task -> session.cluster().simulation.driver().start("task", task)));
            CompletableFuture.allOf(tasks).join();
            session.delayFiles(Duration.ZERO);
            load.commit(List.copyOf(files));
          }
          assertThat(session.rows("t")).hasSize(ROWS.size() + 150);
        });
  }

  @Test
  void filesFitTheShardsThatThereAreByTheCommit() {
    run(
        session -> {
          try (BulkLoad load = begin(session, "t")) {
            List.of("f", "2", "6", "a").forEach(row -> load.put(row, "f", "q", "v"));
            load.writeFiles();
            session.run(OperationRequest.splitShard("t", copyFromUtf8("5")));
            session.run(OperationRequest.mergeShards("t", copyFromUtf8("5")));
            session.table("t").write(RowChange.of("2").deleteRow());
            assertThat(session.rows("t")).isEqualTo(ROWS);
            session.cluster().kill(session.cluster().ownerOf("t").getName());
            load.put("0", "f", "q", "v").commit();
          }
          assertThat(session.rows("t"))
              .containsExactly("0", "1", "2", "4", "6", "7", "9", "a", "c", "f");
        });
  }

  @Test
  void onlyTheFilesThatAreNamedAreAttached() {
    run(
        session -> {
          try (BulkLoad load = begin(session, "t");
              BulkLoad failed = session.cluster().client.joinBulkLoad(load.id());
              BulkLoad worker = session.cluster().client.joinBulkLoad(load.id())) {
            failed.put("2", "f", "q", "v").writeFiles();
            load.commit(worker.put("3", "f", "q", "v").writeFiles());
            assertThat(session.admin().await(load.id()).getState())
                .isEqualTo(Operation.State.COMPLETED);
          }
          assertThat(session.rows("t")).contains("3").doesNotContain("2");
          session.run(OperationRequest.dropTable("t").purging());
          session.cluster().await("no file is left", () -> session.files().isEmpty());
        });
  }

  @Test
  void theFilesOfAClientThatDiesGo() {
    run(
        session -> {
          SimulatedNode node = session.cluster().simulation.node("loader");
          node.start(
              "main",
              () ->
                  RefloatClient.connect(
                          List.of(PlainCluster.COORDINATOR),
                          DrillClients.OPTIONS,
                          node.network(),
                          node)
                      .beginBulkLoad("t")
                      .put("2", "f", "q", "v")
                      .writeFiles());
          session.cluster().await("it has written", () -> !session.files().isEmpty());
          StoragePath staged = session.files().getFirst();
          session.cluster().sleep(Duration.ofMinutes(6));
          assertThat(session.files()).contains(staged);

          node.kill();
          session.cluster().sleep(Duration.ofSeconds(70));

          assertThat(session.admin().operations(true)).isEmpty();
          assertThat(session.files()).doesNotContain(staged);
          assertThat(session.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void aLoadDoesNotGoIntoANamesakeOfItsTableOrFamily() {
    run(
        session -> {
          List<Family> families = List.of(Family.named("f"));
          assertRefusedAfter(
              session,
              "family 'f' was dropped",
              OperationRequest.alterTable("t", List.of(), List.of("f")),
              OperationRequest.alterTable("t", families, List.of()));
          assertRefusedAfter(
              session,
              "table 't' was dropped",
              OperationRequest.dropTable("t"),
              OperationRequest.createTable("t", families, List.of()));
        });
  }

  private static void assertRefusedAfter(
      Session session, String words, OperationRequest... changes) {
    try (BulkLoad load = begin(session, "t")) {
      load.put("2", "f", "q", "v").writeFiles();
      List.of(changes).forEach(session::run);
      assertThatThrownBy(load::commit).hasMessageContaining(words);
    }
    assertThat(session.rows("t")).isEmpty();
  }

  @Test
  void loadedCellsExpireAndStayExpired() {
    run(
        session -> {
          var family = Family.named("f").withMaxAge(Duration.ofMinutes(1));
          session.run(OperationRequest.createTable("a", List.of(family), List.of()));
          try (BulkLoad load = begin(session, "a")) {
            load.put("young", "f", "q", "v").put(copyFromUtf8("old"), "f", Q, 1, Q).commit();
          }
          assertThat(session.rows("a")).containsExactly("young");
          session.cluster().sleep(Duration.ofMinutes(2));
          assertThat(session.rows("a")).isEmpty();

          session.run(OperationRequest.alterTable("a", List.of(Family.named("f")), List.of()));
          try (BulkLoad load = begin(session, "a")) {
            load.put(copyFromUtf8("as old"), "f", Q, 1, Q).commit();
          }
          assertThat(session.rows("a")).containsExactly("as old");
        });
  }

  @Test
  void timestampsOfAClientThatIsBehindAreRefusedIfTheyWouldExpireEarly() {
    run(
        session -> {
          var family = Family.named("f").withMaxAge(Duration.ofMinutes(1));
          session.run(OperationRequest.createTable("a", List.of(family), List.of()));
          SimulatedNode driver = session.cluster().simulation.driver();
          driver.jumpClock(Duration.ofHours(-1));
          try (BulkLoad load = begin(session, "a")) {
            load.put(Q, "f", Q, driver.wallMicros(), Q);
            assertThatThrownBy(load::commit).hasMessageContaining("behind");
          }
        });
  }

  @Test
  void theLargestCellAndNoCellAreLoaded() {
    run(
        session -> {
          ByteString row = copyFromUtf8("k".repeat(Limits.MAX_ROW_KEY_BYTES));
          ByteString value = copyFromUtf8("v".repeat(Limits.MAX_VALUE_BYTES));
          try (BulkLoad empty = begin(session, "t");
              BulkLoad load = begin(session, "t")) {
            empty.commit();
            assertThatThrownBy(() -> load.put(row.concat(Q), "f", Q, Q))
                .hasMessageContaining("at most");
            assertThatThrownBy(() -> load.put(row, "g", Q, Q)).hasMessageContaining("no family");
            load.put(row, "f", copyFromUtf8("q".repeat(Limits.MAX_QUALIFIER_BYTES)), value)
                .commit();
          }
          assertThat(
                  session
                      .table("t")
                      .get(row.toStringUtf8())
                      .orElseThrow()
                      .cells()
                      .getFirst()
                      .value()
                      .equals(value))
              .isTrue();
        });
  }

  static BulkLoad begin(Session session, String table) {
    return session.cluster().client.beginBulkLoad(table);
  }
}
