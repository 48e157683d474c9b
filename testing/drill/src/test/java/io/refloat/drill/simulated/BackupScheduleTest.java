package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.createBackup;
import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.removeBackupSchedule;
import static io.refloat.client.OperationRequest.restoreBackup;
import static io.refloat.client.OperationRequest.setBackupSchedule;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.backup.BackupRepository.Entry;
import io.refloat.backup.BackupRepository.State;
import io.refloat.backup.ScheduledBackups;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.TableInfo;
import io.refloat.drill.disaster.NumberedRows;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.admin.BackupScheduleStatus;
import io.refloat.protocol.admin.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules on real coordinators and servers in virtual time, with backups in a real folder. */
class BackupScheduleTest {
  private static final Duration EVERY = Duration.ofSeconds(10);
  private static final Duration KEEP = Duration.ofSeconds(35);

  @TempDir Path where;
  private final NumberedRows rows = new NumberedRows(400, 1_000);

  @Test
  void aNewClusterGetsEveryTableThatTheLostOneStillHad() {
    PlainCluster.run(
        cluster -> {
          fill(cluster, "t");
          cluster.create("dropped", 1);
          cluster.client.admin().run(schedule(List.of()));
          cluster.sleep(EVERY);
          cluster.create("later", 1).write(RowChange.of("row").put("f", "q", "v"));
          cluster.client.admin().run(dropTable("dropped"));
          cluster.kill("coordinator");
          cluster.startCoordinator(cluster.storage);
          changeAll(cluster, "t");
          cluster.sleep(KEEP.multipliedBy(3));

          assertThat(statusOf(cluster).getFailure()).isEmpty();
          assertThat(statusOf(cluster).getAgeMillis()).isLessThan(2 * EVERY.toMillis());
          assertThat(backupsOf("t")).hasSizeBetween(3, 6);
          assertThat(backupsOf("dropped")).hasSize(1);
          assertThat(place().prune()).isZero();

          RefloatClient anew = cluster.startAnewAt(ClusterVersion.NEWEST);
          var latest = new ScheduledBackups(place(), "site").latest(Optional.empty());
          for (Entry it : latest.backups()) {
            anew.admin()
                .run(restoreBackup(it.id().name(), where.toString(), it.header().getTable()));
          }
          assertThat(anew.admin().tables())
              .extracting(TableInfo::name)
              .containsExactly("later", "t");
          assertThat(rows.faultsOf(anew.table("t"), rows.acknowledged(), rows.sent())).isEmpty();
          assertThat(anew.table("later").get("row")).isPresent();
        });
  }

  @Test
  void whileThePlaceIsDownNothingPilesUpAndOperatorsAreTold(@TempDir Path other) {
    PlainCluster.run(
        cluster -> {
          fill(cluster, "t");
          cluster.client.admin().run(schedule(List.of("t")));
          cluster.sleep(EVERY.dividedBy(2));
          long good = statusOf(cluster).getBackedUpMicros();
          Path away = Files.move(where, other.resolve("away"));
          Files.createFile(where);
          for (int i = 0; i < 20; i++) {
            cluster.sleep(EVERY);
            assertThat(running(cluster)).hasSizeLessThan(2);
          }
          assertThat(statusOf(cluster).getFailure()).contains("the last backup of 't' failed");
          assertThat(statusOf(cluster).getBackedUpMicros()).isEqualTo(good).isPositive();
          assertThat(gauge(cluster, "refloat_backup_failing")).isOne();
          assertThat(gauge(cluster, "refloat_backup_age_seconds")).isGreaterThan(200);

          Files.delete(where);
          Files.move(away, where);
          cluster.await("it is well again", () -> statusOf(cluster).getFailure().isEmpty());
          assertThat(statusOf(cluster).getBackedUpMicros()).isGreaterThan(good);
        });
  }

  @Test
  void aBackupThatOutlastsItsPeriodHoldsUpNeitherOtherTablesNorPruning() {
    PlainCluster.run(
        cluster -> {
          fill(cluster, "t");
          Table small = cluster.create("small", 1);
          cluster.client.admin().run(schedule(List.of()).withCopyRate(1 << 10));
          for (int i = 0; i < 6; i++) {
            small.write(RowChange.of("row").put("f", "q", "v" + i));
            cluster.client.admin().run(OperationRequest.compactTable("small"));
            cluster.sleep(EVERY.minusSeconds(1));
          }

          assertThat(backupsOf("t")).extracting(Entry::state).containsExactly(State.UNFINISHED);
          assertThat(backupsOf("small")).hasSizeBetween(3, 5);
          assertThat(statusOf(cluster).getFailure()).isEmpty();
          assertThat(statusOf(cluster).getBackedUpMicros()).isZero();
          cluster.await("it ends", () -> statusOf(cluster).getBackedUpMicros() != 0);
          assertThat(place().verify(backupsOf("t").getFirst().id(), _ -> {})).isEmpty();
        });
  }

  @Test
  void aChosenTableThatIsGoneKeepsItsLastBackupAndIsSaidToFail() {
    PlainCluster.run(
        cluster -> {
          fill(cluster, "t");
          cluster.create("other", 1);
          cluster.client.admin().run(createBackup("t", "by-hand", where.toString()));
          cluster.client.admin().run(schedule(List.of("t")));
          cluster.sleep(KEEP);
          cluster.client.admin().run(dropTable("t").purging());
          cluster.sleep(KEEP.multipliedBy(3));

          assertThat(statusOf(cluster).getFailure()).contains("there is no table 't'");
          assertThat(place().list())
              .hasSize(2)
              .first()
              .matches(it -> it.id().name().equals("by-hand"));
          assertThat(place().verify(backupsOf("t").getLast().id(), _ -> {})).isEmpty();

          cluster.client.admin().run(removeBackupSchedule("site"));
          assertThat(cluster.status().getBackupSchedulesList()).isEmpty();
        });
  }

  @Test
  void thatBackupOutlivesThoseOfANewTableOfItsName() {
    PlainCluster.run(
        cluster -> {
          Duration keep = EVERY.multipliedBy(60);
          fill(cluster, "t");
          Admin admin = cluster.client.admin();
          admin.run(setBackupSchedule("site", List.of("t"), EVERY, keep, where.toString()));
          cluster.sleep(EVERY.plusSeconds(5));
          admin.run(dropTable("t").purging());
          Entry last = backupsOf("t").getLast();
          cluster.sleep(Duration.ofSeconds(3));
          cluster.create("t", 1);
          cluster.sleep(EVERY.multipliedBy(8));

          admin.run(schedule(List.of("t")));
          cluster.sleep(KEEP.multipliedBy(2));

          assertThat(backupsOf("t")).map(Entry::id).contains(last.id());
        });
  }

  @Test
  void aChosenTableWhoseDropIsUndoneIsRestoredAfterAll() {
    PlainCluster.run(
        cluster -> {
          Duration every = Duration.ofMinutes(2);
          fill(cluster, "t");
          Admin admin = cluster.client.admin();
          admin.run(setBackupSchedule("site", List.of("t"), every, every, where.toString()));
          cluster.sleep(Duration.ofSeconds(10));
          admin.run(dropTable("t"));
          var backups = new ScheduledBackups(place(), "site");
          cluster.sleep(every.plusSeconds(10));
          assertThat(backups.latest(Optional.empty()).dropped()).hasSize(1);

          admin.run(OperationRequest.undropTable("t"));
          cluster.sleep(Duration.ofSeconds(5));

          assertThat(backups.latest(Optional.empty()).backups()).hasSize(1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void alsoIfItIsDroppedAndMadeAgainWhileItsBackupIsBeingCopied(boolean isChosen) {
    PlainCluster.run(
        cluster -> {
          fill(cluster, "t");
          Admin admin = cluster.client.admin();
          admin.run(schedule(isChosen ? List.of("t") : List.of()).withCopyRate(8 << 10));
          cluster.sleep(Duration.ofSeconds(3));
          admin.run(dropTable("t").purging());
          cluster.sleep(Duration.ofSeconds(3));
          cluster.create("t", 1);
          assertThat(running(cluster)).hasSize(1);
          Entry ofDropped = backupsOf("t").getFirst();

          cluster.sleep(KEEP.multipliedBy(6));

          assertThat(backupsOf("t")).map(Entry::id).contains(ofDropped.id()).hasSizeLessThan(8);
        });
  }

  @Test
  void orWhileThereIsNoSchedule() {
    PlainCluster.run(
        cluster -> {
          fill(cluster, "t");
          Admin admin = cluster.client.admin();
          admin.run(schedule(List.of("t")));
          cluster.sleep(EVERY.plusSeconds(5));
          Entry ofDropped = backupsOf("t").getLast();
          admin.run(removeBackupSchedule("site"));
          admin.run(dropTable("t").purging());
          cluster.create("t", 1);
          admin.run(schedule(List.of("t")));

          cluster.sleep(KEEP.multipliedBy(3));

          assertThat(backupsOf("t")).map(Entry::id).contains(ofDropped.id());
        });
  }

  @Test
  void butNoneStaysForATruncation() {
    PlainCluster.run(
        cluster -> {
          fill(cluster, "t");
          Admin admin = cluster.client.admin();
          admin.run(schedule(List.of("t")));
          cluster.sleep(EVERY.plusSeconds(5));
          Entry before = backupsOf("t").getLast();
          admin.run(OperationRequest.truncateTable("t"));

          cluster.sleep(KEEP.multipliedBy(3));

          assertThat(backupsOf("t")).map(Entry::id).doesNotContain(before.id());
        });
  }

  @Test
  void orWhileThePlaceIsAway(@TempDir Path elsewhere) {
    PlainCluster.run(
        cluster -> {
          fill(cluster, "t");
          Admin admin = cluster.client.admin();
          admin.run(schedule(List.of("t")));
          cluster.sleep(EVERY.plusSeconds(5));
          Entry ofDropped = backupsOf("t").getLast();
          Path away = Files.move(where, elsewhere.resolve("away"));
          Files.createFile(where);
          admin.run(dropTable("t").purging());
          cluster.sleep(Duration.ofSeconds(3));
          cluster.create("t", 1);
          cluster.sleep(Duration.ofSeconds(3));
          Files.delete(where);
          Files.move(away, where);

          cluster.sleep(KEEP.multipliedBy(3));

          assertThat(backupsOf("t")).map(Entry::id).contains(ofDropped.id());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableWhoseDropIsUndoneNeedsNoTurnToCopyBeforeItIsRestored(boolean isChosen) {
    PlainCluster.run(
        cluster -> {
          Duration every = Duration.ofHours(1);
          fill(cluster, "t");
          fill(cluster, "other");
          Admin admin = cluster.client.admin();
          List<String> tables = isChosen ? List.of("t") : List.of();
          admin.run(setBackupSchedule("site", tables, every, every, where.toString()));
          cluster.sleep(Duration.ofSeconds(10));
          admin.run(dropTable("t"));
          cluster.sleep(Duration.ofSeconds(3));
          var backups = new ScheduledBackups(place(), "site");
          assertThat(backups.latest(Optional.empty()).dropped()).hasSize(1);
          changeAll(cluster, "other");
          for (int i = 0; i < 4; i++) {
            admin.submit(createBackup("other", "slow" + i, where.toString()).withCopyRate(1 << 10));
          }
          cluster.sleep(Duration.ofSeconds(3));

          admin.run(OperationRequest.undropTable("t"));
          cluster.sleep(Duration.ofSeconds(5));

          assertThat(backups.latest(Optional.empty()).dropped()).isEmpty();
        });
  }

  @Test
  void norDoesItWaitLongAfterThePlaceWasAway(@TempDir Path elsewhere) {
    PlainCluster.run(
        cluster -> {
          Duration every = Duration.ofHours(1);
          fill(cluster, "t");
          Admin admin = cluster.client.admin();
          admin.run(setBackupSchedule("site", List.of("t"), every, every, where.toString()));
          cluster.sleep(Duration.ofSeconds(10));
          admin.run(dropTable("t"));
          cluster.sleep(Duration.ofSeconds(3));
          Path away = Files.move(where, elsewhere.resolve("away"));
          admin.run(OperationRequest.undropTable("t"));
          cluster.sleep(Duration.ofSeconds(3));
          Files.move(away, where);

          cluster.sleep(Duration.ofSeconds(15));

          assertThat(new ScheduledBackups(place(), "site").latest(Optional.empty()).dropped())
              .isEmpty();
        });
  }

  @Test
  void aBackupDoesNotExpireWhileItIsBeingRestored() {
    PlainCluster.run(
        cluster -> {
          fill(cluster, "t");
          Admin admin = cluster.client.admin();
          admin.run(schedule(List.of("t")));
          cluster.sleep(KEEP);
          String oldest = backupsOf("t").getFirst().id().name();

          long id =
              admin.submit(restoreBackup(oldest, where.toString(), "u").withCopyRate(1 << 10));
          cluster.sleep(KEEP);
          assertThat(admin.operations(true)).extracting(Operation::getId).contains(id);
          assertThat(backupsOf("t").getFirst().id().name()).isEqualTo(oldest);

          cluster.await("it ends", () -> Admin.hasEnded(admin.await(id, EVERY)));
          assertThat(rows.faultsOf(cluster.client.table("u"), rows.acknowledged(), rows.sent()))
              .isEmpty();
          cluster.sleep(KEEP);
          assertThat(backupsOf("t").getFirst().id().name()).isNotEqualTo(oldest);
        });
  }

  @Test
  void aBackupDoesNotExpireWhileItsRestoreWaitsForItsTurnEvenThroughATakeover() {
    PlainCluster.run(
        cluster -> {
          fill(cluster, "t");
          Admin admin = cluster.client.admin();
          admin.run(createBackup("t", "by-hand", where.toString()));
          admin.run(schedule(List.of("t")));
          cluster.sleep(KEEP);
          String oldest = backupsOf("t").get(1).id().name();
          List<Long> ahead =
              IntStream.range(0, 4)
                  .mapToObj(i -> restoreBackup("by-hand", where.toString(), "slow" + i))
                  .map(it -> admin.submit(it.withCopyRate(1 << 10)))
                  .toList();

          long id = admin.submit(restoreBackup(oldest, where.toString(), "u"));
          cluster.sleep(EVERY);
          cluster.kill("coordinator");
          cluster.startCoordinator(cluster.storage);
          cluster.sleep(KEEP);
          assertThat(admin.operations(true)).extracting(Operation::getId).contains(id);
          ahead.forEach(admin::cancel);

          assertThat(admin.await(id).getReason()).isEmpty();
          assertThat(rows.faultsOf(cluster.client.table("u"), rows.acknowledged(), rows.sent()))
              .isEmpty();
        });
  }

  @Test
  void aScheduleThatCannotWorkIsRefused() {
    PlainCluster.run(
        cluster -> {
          Admin admin = cluster.client.admin();
          String to = where.toString();
          Map.of(
                  "no table 'x'", schedule(List.of("x")),
                  "schedule's name", setBackupSchedule("a.b", List.of(), EVERY, KEEP, to),
                  "period is from", setBackupSchedule("a", List.of(), Duration.ZERO, KEEP, to),
                  "at least its period", setBackupSchedule("a", List.of(), KEEP, EVERY, to),
                  "absolute path", setBackupSchedule("a", List.of(), EVERY, KEEP, "here"),
                  "no schedule 'a'", removeBackupSchedule("a"),
                  "schedules make", createBackup("t", "a.20270101T000000Z.t", to))
              .entrySet()
              .stream()
              .sorted(Map.Entry.comparingByKey())
              .forEach(
                  it ->
                      assertThatThrownBy(() -> admin.run(it.getValue()))
                          .hasMessageContaining(it.getKey()));

          Admin older = cluster.startAnewAt(new ClusterVersion(12)).admin();
          assertThatThrownBy(() -> older.run(schedule(List.of())))
              .hasMessageContaining("upgrade status");
        });
  }

  private OperationRequest schedule(List<String> tables) {
    return setBackupSchedule("site", tables, EVERY, KEEP, where.toString());
  }

  private void fill(PlainCluster cluster, String table) {
    cluster.client.admin().run(createTable(table, NumberedRows.FAMILIES, evenHexSplits(4)));
    changeAll(cluster, table);
  }

  private void changeAll(PlainCluster cluster, String table) {
    rows.change(cluster.client.table(table), IntStream.range(0, rows.count()));
  }

  private BackupRepository place() throws IOException {
    return new BackupLocation(where.toString()).open();
  }

  private List<Entry> backupsOf(String table) throws IOException {
    return place().list().stream().filter(it -> it.header().getTable().equals(table)).toList();
  }

  private static BackupScheduleStatus statusOf(PlainCluster cluster) {
    return cluster.status().getBackupSchedules(0);
  }

  private static List<Operation> running(PlainCluster cluster) {
    return cluster.client.admin().operations(true).stream()
        .filter(it -> it.getKind().equals("create_backup"))
        .toList();
  }

  private static double gauge(PlainCluster cluster, String name) {
    return cluster.metricsOf("coordinator").value(name, "schedule", "site");
  }
}
