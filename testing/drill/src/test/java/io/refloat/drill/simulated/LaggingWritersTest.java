package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.Admin;
import io.refloat.client.BulkLoad;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.knownbug.KnownBug;
import io.refloat.simulation.SimulatedNode;
import io.refloat.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cell with a true timestamp lasts under a limit that comes later, though the cluster is ahead.
 */
class LaggingWritersTest {
  private static final Duration LIMIT = ofMinutes(3);

  @Test
  void aSlowWritersPutOutlastsLimitsThatComeAndGoOverAnExpiredVersion() {
    run(
        Duration.ZERO,
        cluster -> {
          cluster.putAged("r", ofHours(2));
          Table table = cluster.machines.client.table("t");
          String column =
              table.get("r").orElseThrow().cells().getFirst().qualifier().toStringUtf8();
          cluster.limitAge(ofHours(1));
          assertThat(cluster.has("r")).isFalse();
          cluster.limitAge(Duration.ZERO);
          putFromBehind(cluster, List.of("r"), column);
          cluster.limitAge(ofHours(1));
          assertThat(cluster.has("r")).isTrue();
          cluster.limitAge(Duration.ZERO);

          assertThat(cluster.has("r")).as("with no limit").isTrue();
        });
  }

  @Test
  void aFirstLimitGoesByTheWritersClockThoughTheOperatorsIsAheadToo() {
    run(
        Duration.ZERO,
        cluster -> {
          Admin operator = runAhead(cluster);
          cluster.putAged("young", Duration.ZERO);
          cluster.putAged("old", LIMIT);
          cluster.machines.all.getFirst().restartServer();
          cluster.sleep(ofSeconds(20));
          operator.run(limit(LIMIT));
          operator.run(OperationRequest.compactTable("t"));
          cluster.machines.all.getFirst().restartServer();

          assertThat(cluster.has("old")).isFalse();
          cluster.sleep(ofSeconds(145));
          assertThat(cluster.has("young")).isTrue();
          cluster.sleep(ofSeconds(20));
          assertThat(cluster.has("young")).isFalse();
        });
  }

  @Test
  void soDoesOneThatWaitedWhileTheTimeStepped() {
    run(
        Duration.ZERO,
        cluster -> {
          Admin operator = cluster.machines.client.admin();
          operator.submit(OperationRequest.holdTable("t").withDeadline(ofSeconds(310)));
          long alteration = operator.submit(limit(LIMIT).withDeadline(ofMinutes(10)));
          runAhead(cluster);
          cluster.putAged("r", Duration.ZERO);
          operator.await(alteration);

          assertThat(cluster.has("r")).isTrue();
          cluster.sleep(LIMIT);
          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void nothingExpiresLateOnceTheClocksAreMended() {
    run(
        Duration.ZERO,
        cluster -> {
          runAhead(cluster);
          cluster.putAged("r", Duration.ZERO);
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofSeconds(170));
          cluster.limitAge(LIMIT);

          assertThat(cluster.has("r")).isTrue();
          cluster.sleep(ofSeconds(15));
          assertThat(cluster.has("r")).isFalse();
        });
  }

  @Test
  void theCellOutlastsARaiseOfTheLimitACloneAndAnUndo() {
    run(
        Duration.ZERO,
        cluster -> {
          Admin operator = runAhead(cluster);
          cluster.putAged("r", Duration.ZERO);
          operator.run(limit(LIMIT));
          operator.run(OperationRequest.createSnapshot("t", "s"));
          operator.run(OperationRequest.cloneTable("s", "clone"));
          operator.run(limit(LIMIT.multipliedBy(2)));
          operator.run(OperationRequest.compactTable("t"));
          operator.run(OperationRequest.dropTable("t"));
          operator.run(OperationRequest.undropTable("t"));

          assertThat(cluster.machines.client.table("clone").get("r")).isPresent();
          assertThat(cluster.machines.client.table("t").get("r")).isPresent();
        });
  }

  @Test
  void aSnapshotFromBeforeTheStepIsRestoredWhole() {
    run(
        ofMinutes(6),
        cluster -> {
          cluster.putAged("r", Duration.ZERO);
          cluster.machines.client.admin().run(OperationRequest.createSnapshot("t", "s"));
          cluster.machines.client.admin().run(OperationRequest.dropTable("t"));
          runAhead(cluster).run(OperationRequest.restoreSnapshot("s"));

          assertThat(cluster.machines.client.table("t").get("r")).isPresent();
        });
  }

  @Test
  void aMergeBringsBackNothingThatARaisedLimitHidInTheOtherShard() {
    run(
        Duration.ZERO,
        cluster -> {
          Admin operator = runAhead(cluster);
          cluster.put("z");
          cluster.sleep(ofSeconds(70));
          operator.run(OperationRequest.splitShard("t", copyFromUtf8("m")));
          cluster.putAged("a", Duration.ZERO);
          operator.run(limit(ofMinutes(1)));
          operator.run(limit(Duration.ZERO));
          assertThat(cluster.has("z")).isFalse();
          operator.run(OperationRequest.mergeShards("t", copyFromUtf8("a")));

          assertThat(cluster.has("a")).isTrue();
          assertThat(cluster.has("z")).isFalse();
        });
  }

  @Test
  void filesAreNeitherRestoredNorLoadedByAClientThatIsBehind(@TempDir Path backups) {
    run(
        Duration.ZERO,
        cluster -> {
          Admin operator = cluster.machines.client.admin();
          cluster.put("r");
          operator.run(OperationRequest.createBackup("t", "b", backups.toString()));
          runAhead(cluster);
          var restore = OperationRequest.restoreBackup("b", backups.toString(), "restored");

          assertThatThrownBy(() -> operator.run(restore)).hasMessageContaining("s behind");
          try (BulkLoad load = cluster.machines.client.beginBulkLoad("t")) {
            long now = cluster.simulation.driver().wallMicros();
            load.put(copyFromUtf8("r"), "f", copyFromUtf8("q"), now, copyFromUtf8("v"));
            assertThatThrownBy(load::commit).hasMessageContaining("s behind");
          }
          operator.trustingClusterTime().run(restore);
          assertThat(cluster.machines.client.table("restored").get("r")).isPresent();
        });
  }

  @Test
  void aRowThatWasStampedAheadPutsNoOtherRowOfALoadAhead() {
    run(
        Duration.ZERO,
        cluster -> {
          runAhead(cluster);
          cluster.put("ahead");
          cluster.setClocks(Duration.ZERO);
          cluster.sleep(ofMinutes(5));

          try (BulkLoad load = cluster.machines.client.beginBulkLoad("t")) {
            load.put("ahead", "f", "q", "loaded").put("other", "f", "q", "loaded").commit();
          }

          Table table = cluster.machines.client.table("t");
          long now = cluster.simulation.driver().wallMicros();
          assertThat(table.get("ahead").orElseThrow().text("f", "q")).hasValue("loaded");
          assertThat(table.get("other").orElseThrow().cells().getFirst().timestampMicros())
              .isBetween(now - 5_000_000, now + 5_000_000);
        });
  }

  @Test
  void aLoadAndAPutInARowThatWasStampedAheadAreBothKept() {
    run(
        Duration.ZERO,
        cluster -> {
          stampRowsAhead(cluster, "r");

          assertBothAreKeptOfALoadAndAPut(cluster, () -> {});
        });
  }

  @Test
  void soTheyAreIfItIsOnlySecondsAheadAndItsShardMoves() {
    runSecondsAhead(
        cluster -> {
          String owner = ownerOf(cluster);
          var next =
              cluster.machines.all.stream()
                  .filter(it -> !it.toString().equals(owner))
                  .findFirst()
                  .orElseThrow();
          assertBothAreKeptOfALoadAndAPut(cluster, () -> cluster.moveTo(next));
        });
  }

  @Test
  void orItsServerRestarts() {
    runSecondsAhead(
        cluster -> assertBothAreKeptOfALoadAndAPut(cluster, () -> restartOwner(cluster)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orAnotherRowIsFurtherAhead(boolean restarts) {
    run(
        Duration.ZERO,
        cluster -> {
          stampRowsAhead(cluster, "r", "s");
          assertBothAreKeptOfALoadAndAPut(
              cluster, restarts ? () -> restartOwner(cluster) : () -> {});
        });
  }

  /** Both would get the timestamp that follows the row's. */
  @Test
  void ofTwoLoadsThatAreStagedAtOnceInSuchARowOneMustComeAgain() {
    run(
        Duration.ZERO,
        cluster -> {
          stampRowsAhead(cluster, "r");
          try (BulkLoad first = cluster.machines.client.beginBulkLoad("t");
              BulkLoad second = cluster.machines.client.beginBulkLoad("t");
              BulkLoad dated = cluster.machines.client.beginBulkLoad("t")) {
            first.put("r", "f", "q", "first").writeFiles();
            assertThatThrownBy(second.put("r", "f", "q", "second")::commit)
                .hasMessageContaining("another bulk load");
            dated.put(copyFromUtf8("r"), "f", copyFromUtf8("q"), 7, copyFromUtf8("dated")).commit();
            first.commit();
          }
          try (BulkLoad again = cluster.machines.client.beginBulkLoad("t")) {
            again.put("r", "f", "q", "again").commit();
          }

          assertThat(versions(cluster))
              .map(it -> it.value().toStringUtf8())
              .containsExactly("again", "first", "ahead", "dated");
        });
  }

  private static String ownerOf(TimedCluster cluster) {
    return requireNonNull(cluster.machines.client.admin().shards("t").getFirst().server())
        .getName();
  }

  private static void restartOwner(TimedCluster cluster) {
    String owner = ownerOf(cluster);
    cluster.machines.all.stream()
        .filter(it -> it.toString().equals(owner))
        .forEach(it -> it.restartServer());
  }

  private static void runSecondsAhead(TimedCluster.Script script) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new TimedCluster(simulation, new Machines(simulation, 3), Duration.ZERO);
          stampRowsAhead(cluster, "r");
          long lead =
              versions(cluster).getFirst().timestampMicros()
                  - cluster.simulation.driver().wallMicros();
          cluster.simulation.skip(Duration.ofMillis(lead / 1_000).minusMinutes(1));
          cluster.sleep(ofSeconds(54));
          script.run(cluster);
        });
  }

  private static void stampRowsAhead(TimedCluster cluster, String... rows)
      throws InterruptedException {
    var families = List.of(Family.named("f").withMaxVersions(10));
    cluster.machines.client.admin().run(OperationRequest.alterTable("t", families, List.of()));
    runAhead(cluster);
    for (String row : rows) {
      cluster.table.write(RowChange.of(row).put("f", "q", "ahead"));
    }
    cluster.setClocks(Duration.ZERO);
    cluster.sleep(ofMinutes(5));
  }

  private static void assertBothAreKeptOfALoadAndAPut(TimedCluster cluster, Runnable between) {
    try (BulkLoad load = cluster.machines.client.beginBulkLoad("t")) {
      load.put("r", "f", "q", "loaded").writeFiles();
      between.run();
      cluster.table.write(RowChange.of("r").put("f", "q", "put"));
      load.commit();
    }

    assertThat(versions(cluster))
        .map(it -> it.value().toStringUtf8())
        .as("the versions of the cell")
        .containsExactlyInAnyOrder("ahead", "loaded", "put");
  }

  private static List<Cell> versions(TimedCluster cluster) {
    return cluster.table.get(copyFromUtf8("r"), Cells.NEWEST.versions(10)).orElseThrow().cells();
  }

  private static void run(Duration maxAge, TimedCluster.Script script) {
    Simulation.run(1, it -> script.run(new TimedCluster(it, new Machines(it, 1), maxAge)));
  }

  @Test
  void aStepOfTheTimeAgesNoCellThatIsRestoredIntoAnotherCluster(@TempDir Path backups) {
    run(
        ofMinutes(10),
        source -> {
          source.cutPower(Duration.ZERO);
          source.start(ofHours(-2), 0);
          source.sleep(ofMinutes(2));
          assertThat(source.errorOfANewTimestamp()).isLessThan(-7_000);
          source.put("r");
          source.setClocks(Duration.ZERO);
          source.sleep(ofMinutes(2));
          source
              .machines
              .client
              .admin()
              .run(OperationRequest.createBackup("t", "b", backups.toString()));
        });
    run(
        Duration.ZERO,
        target -> {
          target.sleep(ofMinutes(5));
          Admin operator = target.machines.client.admin();
          operator.run(OperationRequest.dropTable("t"));
          operator.run(OperationRequest.restoreBackup("b", backups.toString(), "t"));
          operator.run(limit(ofMinutes(11)));
          target.restartAfter(Duration.ZERO);

          target.sleep(ofMinutes(7));
          assertThat(target.machines.client.table("t").get("r")).isPresent();
          target.sleep(ofMinutes(2));
          assertThat(target.machines.client.table("t").get("r")).isEmpty();
        });
  }

  @Test
  void aSlowWritersCellLastsAsLongInAClusterThatHasBeenOffForLess(@TempDir Path backups) {
    run(
        Duration.ZERO,
        source -> {
          source.restartAfter(ofMinutes(4));
          source.sleep(ofMinutes(3));
          putFromBehind(source, List.of("r"), "q");
          Admin operator = source.machines.client.admin();
          operator.run(OperationRequest.createBackup("t", "b", backups.toString()));
        });
    run(
        Duration.ZERO,
        target -> {
          target.sleep(ofMinutes(8));
          Admin operator = target.machines.client.admin();
          operator.run(OperationRequest.dropTable("t"));
          operator.run(OperationRequest.restoreBackup("b", backups.toString(), "t"));
          operator.run(limit(LIMIT));

          assertThat(target.machines.client.table("t").get("r")).isPresent();
          target.sleep(LIMIT);
          assertThat(target.machines.client.table("t").get("r")).isEmpty();
        });
  }

  @Test
  void aSlowWriterHoldsUpTheExpiryOfNoOtherWritersCell() {
    run(
        Duration.ZERO,
        cluster -> {
          cluster.putAged("old", Duration.ofDays(1));
          SimulatedNode slow = cluster.simulation.node("slow");
          slow.jumpClock(Duration.ofDays(-2));
          cluster
              .machines
              .clientOn(slow)
              .table("t")
              .write(
                  RowChange.of("other")
                      .put("f", copyFromUtf8("q"), slow.wallMicros(), copyFromUtf8("v")));

          cluster.limitAge(ofHours(1));

          assertThat(cluster.has("old")).as("a cell of a day").isFalse();
        });
  }

  @Test
  void everyRowOfASlowWriterLastsWhileThoseAroundThemExpire() {
    run(
        Duration.ZERO,
        cluster -> {
          List<String> rows = IntStream.range(0, 30).mapToObj(it -> "m" + it * 7 % 30).toList();
          cluster.putAged("a", Duration.ofDays(1));
          cluster.put("z");
          putFromBehind(cluster, rows, "q");
          cluster.limitAge(LIMIT);
          assertThat(cluster.has("a")).isFalse();
          assertThat(cluster.has("z")).isTrue();

          Admin operator = cluster.machines.client.admin();
          operator.run(OperationRequest.splitShard("t", copyFromUtf8("m2")));
          operator.run(OperationRequest.compactTable("t"));
          operator.run(OperationRequest.mergeShards("t", copyFromUtf8("a")));
          operator.run(limit(LIMIT.multipliedBy(2)));
          cluster.restartAfter(Duration.ZERO);

          assertThat(cluster.has("a")).isFalse();
          for (String row : rows) {
            assertThat(cluster.has(row)).as(row).isTrue();
          }
        });
  }

  @Test
  @KnownBug(id = "PC11", failsWith = "a cell of a day")
  void aSlowWriterHoldsUpNoOtherCellOfItsRow() {
    run(
        Duration.ZERO,
        cluster -> {
          cluster.putAged("r", Duration.ofDays(1));
          putFromBehind(cluster, List.of("r"), "slow");
          cluster.limitAge(ofHours(1));

          assertThat(cluster.machines.client.table("t").get("r").orElseThrow().cells())
              .as("a cell of a day")
              .hasSize(1);
        });
  }

  private static void putFromBehind(TimedCluster cluster, List<String> rows, String qualifier) {
    SimulatedNode slow = cluster.simulation.node("slow");
    slow.jumpClock(Duration.ofDays(-2));
    Table table = cluster.machines.clientOn(slow).table("t");
    for (String row : rows) {
      table.write(
          RowChange.of(row)
              .put("f", copyFromUtf8(qualifier), slow.wallMicros(), copyFromUtf8("v")));
    }
  }

  /** Returns an operator whose clock is as far ahead as those of the cluster. */
  private static Admin runAhead(TimedCluster cluster) throws InterruptedException {
    SimulatedNode desk = cluster.simulation.node("desk");
    desk.jumpClock(ofHours(2));
    cluster.setClocks(ofHours(2));
    cluster.sleep(ofMinutes(5));
    return cluster.machines.clientOn(desk).admin();
  }

  private static OperationRequest limit(Duration age) {
    return OperationRequest.alterTable("t", List.of(Family.named("f").withMaxAge(age)), List.of());
  }
}
