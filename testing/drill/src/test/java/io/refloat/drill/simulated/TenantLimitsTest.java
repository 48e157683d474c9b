package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.cloneTable;
import static io.refloat.client.OperationRequest.compactTable;
import static io.refloat.client.OperationRequest.createBackup;
import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.deleteSnapshot;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.flushTable;
import static io.refloat.client.OperationRequest.restoreBackup;
import static io.refloat.client.OperationRequest.truncateTable;
import static io.refloat.client.OperationRequest.undropTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.refloat.client.BulkLoad;
import io.refloat.client.ClientOptions;
import io.refloat.client.LimitChange;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.admin.Operation;
import io.refloat.simulation.SimulatedNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TenantLimitsTest {
  private static final int VALUE_BYTES = 2_000;
  private static final Duration TO_HOLD = Duration.ofSeconds(5);

  private final Random random = new Random(1);

  private int clients;

  @TempDir Path place;

  @Test
  void aLimitOnWritesHoldsThroughATakeoverAndSparesOthers() {
    PlainCluster.run(
        cluster -> {
          Table others = cluster.create("t", 6);
          Table limited = connect(cluster, "a").table("t");
          run(cluster, LimitChange.of("a").writeBytesPerSecond(100_000).request());
          var written = keep(cluster, () -> write(limited, 10));

          assertThat(rateOf(written, cluster)).isBetween(80_000L, 120_000L);
          Duration before = cluster.simulation.elapsed();
          write(others, 500);
          assertThat(cluster.simulation.elapsed().minus(before)).isLessThan(Duration.ofSeconds(1));

          cluster.kill(PlainCluster.COORDINATOR.host());
          assertThat(rateOf(written, cluster)).isBetween(80_000L, 120_000L);
          cluster.startCoordinator(cluster.storage);
          assertThat(rateOf(written, cluster)).isBetween(80_000L, 120_000L);

          run(cluster, LimitChange.of("a").writeBytesPerSecond(300_000).request());
          assertThat(rateOf(written, cluster)).isBetween(240_000L, 360_000L);
        });
  }

  @Test
  void aLimitOnExaminedCellsHoldsScansAndLeavesWritesAlone() {
    PlainCluster.run(
        cluster -> {
          write(cluster.create("t", 6), 300);
          Table limited = connect(cluster, "a").table("t");
          run(cluster, LimitChange.of("a").examinedCellsPerSecond(2_000).request());
          var examined = keep(cluster, () -> limited.scan(Scan.all()).stream().count());

          assertThat(rateOf(examined, cluster)).isBetween(1_600L, 2_400L);
          Duration before = cluster.simulation.elapsed();
          write(limited, 100);
          assertThat(cluster.simulation.elapsed().minus(before)).isLessThan(Duration.ofSeconds(1));
        });
  }

  @Test
  void whatWaitsOutItsTimeBehindALimitNamesItAndHasNoEffect() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 1);
          run(cluster, LimitChange.of("a").writeBytesPerSecond(5_000).request());
          Table limited = connect(cluster, "a").table("t");
          var sent = IntStream.range(0, 200).mapToObj(_ -> limited.writeAsync(change())).toList();
          cluster.sleep(Duration.ofSeconds(25));

          assertThat(table.scan(Scan.all()))
              .hasSize((int) sent.stream().filter(it -> !it.isCompletedExceptionally()).count());
          var last = (RefloatException) sent.getLast().exceptionNow();
          assertThat(last.code()).isEqualTo(Code.OVERLOADED);
          assertThat(last.effect()).isEqualTo(RefloatException.Effect.NONE);
          assertThat(last).hasMessageContaining("caller 'a' is at its limit of 5000 bytes written");
        });
  }

  @Test
  void aPauseIsKeptByServersThatStartLaterAndEndsWithAResume() {
    PlainCluster.run(
        cluster -> {
          Table others = cluster.create("t", 3);
          RefloatClient client = connect(cluster, "a");
          Table paused = client.table("t");
          run(cluster, LimitChange.of("a").writesPaused(true).request());
          cluster.restartAll(cluster.storage);

          assertRefused(() -> paused.write(change()), Code.PAUSED, "the writes of caller 'a'");
          assertRefused(() -> load(client, "t", 1), Code.PAUSED, "the writes of caller 'a'");
          assertThat(paused.scan(Scan.all())).isEmpty();
          write(others, 1);

          run(cluster, LimitChange.of("a").writesPaused(false).readsPaused(true).request());
          paused.write(change());
          assertRefused(() -> paused.get("1"), Code.PAUSED, "the reads of caller 'a'");
          assertThat(others.scan(Scan.all())).hasSize(2);
          Table fresh = connect(cluster, "a").table("t");
          others.write(RowChange.of("0").put("f", "q", "on the first page"));
          assertRefused(
              () -> fresh.scan(Scan.all().limit(1)).firstPage(), Code.PAUSED, "the reads of");
        });
  }

  @Test
  void aBulkLoadKeepsToItsCallersRate() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 3);
          run(cluster, LimitChange.of("a").writeBytesPerSecond(200_000).request());
          Duration before = cluster.simulation.elapsed();
          load(connect(cluster, "a"), "t", 5_000);

          assertThat(cluster.simulation.elapsed().minus(before).toSeconds()).isBetween(40L, 60L);
          assertThat(table.scan(Scan.all())).hasSize(5_000);
        });
  }

  @Test
  void aFullTableTakesOnlyDeletesEvenThroughATakeoverUntilItHasRoomAgain() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 3);
          Table other = cluster.create("u", 1);
          run(cluster, LimitChange.space("t", 100_000));
          write(table, 100);
          awaitFull(cluster, true);

          assertRefused(() -> table.write(change()), Code.STORAGE_FULL, "limit of 100000 bytes");
          assertRefused(() -> load(cluster.client, "t", 1), Code.INVALID, "limit of 100000 bytes");
          write(other, 1);
          cluster.kill(PlainCluster.COORDINATOR.host());
          cluster.startCoordinator(cluster.storage);
          for (int i = 0; i < 100; i++) {
            assertRefused(() -> table.write(change()), Code.STORAGE_FULL, "limit of");
            cluster.sleep(Duration.ofMillis(200));
          }

          table.scan(Scan.all()).stream()
              .map(row -> table.writeAsync(RowChange.of(row.key()).deleteRow()))
              .toList()
              .forEach(CompletableFuture::join);
          run(cluster, compactTable("t"));
          awaitFull(cluster, false);
          write(table, 1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewTableUnderALimitThatIsReachedTakesNoWrite(boolean bySnapshotsAlone) {
    PlainCluster.run(
        cluster -> {
          var admin = cluster.client.admin();
          write(cluster.create("a.first", 1), 100);
          if (bySnapshotsAlone) {
            run(cluster, createSnapshot("a.first", "s"));
            run(cluster, dropTable("a.first").purging());
          }
          run(cluster, LimitChange.space("a.*", 100_000));
          cluster.sleep(Duration.ofSeconds(15));

          for (int i = 0; i < 5; i++) {
            Table table = cluster.create("a." + i, 1);
            assertRefused(() -> table.write(change()), Code.STORAGE_FULL, "'a.*' is at its limit");
            admin.run(dropTable("a." + i).purging());
          }
          write(cluster.create("b", 1), 1);

          run(cluster, bySnapshotsAlone ? deleteSnapshot("s") : dropTable("a.first").purging());
          cluster.sleep(TO_HOLD);
          write(cluster.create("a.last", 1), 1);
        });
  }

  @Test
  void aSnapshotCountsOnceItsTableHasLetGoOfItsFilesButOneForUndoDoesNot() {
    PlainCluster.run(
        cluster -> {
          Table table = cluster.create("t", 2);
          write(table, 100);
          run(cluster, createSnapshot("t", "s"));
          run(cluster, LimitChange.space("t", 300_000));
          run(cluster, truncateTable("t"));
          write(table, 100);
          awaitFull(cluster, true);

          run(cluster, deleteSnapshot("s"));
          awaitFull(cluster, false);
          write(table, 1);
        });
  }

  @Test
  void loadsClonesAndRestoresCannotPassALimitButADropCanBeUndone() {
    PlainCluster.run(
        cluster -> {
          write(cluster.create("a.1", 2), 100);
          run(cluster, createSnapshot("a.1", "s"));
          run(cluster, createBackup("a.1", "b", place.toString()));
          run(cluster, LimitChange.space("a.*", 300_000));
          var admin = cluster.client.admin();

          String why = "would take table 'a.*' past its limit";
          assertRefused(() -> admin.run(cloneTable("s", "a.2")), Code.INVALID, why);
          assertRefused(
              () -> admin.run(restoreBackup("b", place.toString(), "a.2")), Code.ROLLED_BACK, why);
          assertRefused(() -> load(cluster.client, "a.1", 100), Code.STORAGE_FULL, "'a.*'");
          run(cluster, cloneTable("s", "b.1"));

          run(cluster, LimitChange.space("a.*", 100_000));
          awaitFull(cluster, true);
          run(cluster, flushTable("a.1"));
          run(cluster, dropTable("a.1"));
          run(cluster, undropTable("a.1"));
          long drop = admin.run(dropTable("a.1")).getId();
          assertRefused(() -> admin.run(cloneTable("undo-" + drop, "a.2")), Code.INVALID, "limit");
          run(cluster, cloneTable("undo-" + drop, "a.1"));
          assertThat(cluster.client.table("a.1").scan(Scan.all())).hasSize(100);
        });
  }

  @Test
  void whatARestoreIsAboutToBringIsNotPromisedToOthers() {
    PlainCluster.run(
        cluster -> {
          write(cluster.create("source", 2), 100);
          run(cluster, createSnapshot("source", "s"));
          run(cluster, createBackup("source", "b", place.toString()));
          run(cluster, LimitChange.space("a.*", 300_000));
          var admin = cluster.client.admin();

          long first = admin.submit(restoreBackup("b", place.toString(), "a.1"));
          long second = admin.submit(restoreBackup("b", place.toString(), "a.2"));

          assertThat(List.of(admin.await(first).getState(), admin.await(second).getState()))
              .containsExactlyInAnyOrder(Operation.State.COMPLETED, Operation.State.ROLLED_BACK);
        });
  }

  @Test
  void thereAreNoLimitsUntilAnUpgradeIsFinalized() {
    PlainCluster.run(
        cluster -> {
          RefloatClient old = cluster.startAnewAt(new ClusterVersion(12));
          assertThatThrownBy(() -> old.admin().run(LimitChange.space("t", 1)))
              .hasMessageContaining("refloat upgrade status");
        });
  }

  private static void assertRefused(Runnable request, Code code, String words) {
    RefloatException refusal = catchThrowableOfType(RefloatException.class, request::run);
    assertThat(refusal).hasMessageContaining(words);
    assertThat(refusal.code()).isEqualTo(code);
    assertThat(refusal.effect()).isEqualTo(RefloatException.Effect.NONE);
  }

  private static void awaitFull(PlainCluster cluster, boolean isFull) throws InterruptedException {
    cluster.await(
        isFull ? "it is full" : "it has room",
        () -> {
          var reply = cluster.client.admin().rules();
          return reply.getServersBehindCount() == 0
              && isFull == (reply.getRules().getSpaces(0).getFullTablesCount() > 0);
        });
  }

  /** Also waits for two heartbeats. */
  private static void run(PlainCluster cluster, OperationRequest request)
      throws InterruptedException {
    cluster.client.admin().run(request);
    cluster.sleep(Duration.ofMillis(500));
  }

  private RefloatClient connect(PlainCluster cluster, String caller) {
    SimulatedNode node = cluster.simulation.node("client-" + ++clients);
    var options = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(20)).withCaller(caller);
    return RefloatClient.connect(List.of(PlainCluster.COORDINATOR), options, node.network(), node);
  }

  /** Has some threads repeat the work, and adds up what it returns. */
  private static AtomicLong keep(PlainCluster cluster, LongSupplier work) {
    var sum = new AtomicLong();
    for (int i = 0; i < 3; i++) {
      cluster
          .simulation
          .driver()
          .start(
              "flood",
              () -> {
                try {
                  while (true) {
                    sum.addAndGet(work.getAsLong());
                    cluster.sleep(Duration.ofMillis(20));
                  }
                } catch (InterruptedException _) {
                  Thread.currentThread().interrupt();
                }
              });
    }
    return sum;
  }

  private static long rateOf(AtomicLong sum, PlainCluster cluster) throws InterruptedException {
    cluster.sleep(TO_HOLD);
    long before = sum.get();
    cluster.sleep(Duration.ofSeconds(10));
    return (sum.get() - before) / 10;
  }

  private long write(Table table, int rows) {
    table.writeAll(IntStream.range(0, rows).mapToObj(_ -> change()).toList());
    return (long) rows * VALUE_BYTES;
  }

  private void load(RefloatClient client, String table, int rows) {
    try (BulkLoad load = client.beginBulkLoad(table)) {
      IntStream.range(0, rows).forEach(_ -> load.put(key(), "f", ByteString.EMPTY, value()));
      load.commit();
    }
  }

  private RowChange change() {
    return RowChange.of(key()).put("f", ByteString.EMPTY, value());
  }

  private ByteString key() {
    return ByteString.copyFromUtf8("%016x".formatted(random.nextLong()));
  }

  private ByteString value() {
    var bytes = new byte[VALUE_BYTES];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
