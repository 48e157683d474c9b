package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.abandonLost;
import static io.refloat.client.OperationRequest.alterTable;
import static io.refloat.client.OperationRequest.cloneTable;
import static io.refloat.client.OperationRequest.compactTable;
import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.deleteRange;
import static io.refloat.client.OperationRequest.deleteSnapshot;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.mergeShards;
import static io.refloat.client.OperationRequest.restoreSnapshot;
import static io.refloat.client.OperationRequest.undropTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.protocol.admin.SnapshotSummary;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Snapshots, clones and restores, with real servers in virtual time. */
class SnapshotsTest extends SnapshotTestCase {
  @Test
  void aCloneAndItsTableGoTheirOwnWaysAndTheLastToGoFreesTheFiles() {
    run(
        it -> {
          it.run(createSnapshot("t", "s"));
          it.put("t", "2");
          it.run(cloneTable("s", "u"));
          it.table("u").write(RowChange.of("4").deleteRow());
          assertThat(it.rows("t")).containsExactly("1", "2", "4", "7", "9", "c");

          it.run(dropTable("t").purging());
          it.run(deleteSnapshot("s"));
          it.cluster().sleep(Duration.ofSeconds(5));
          it.cluster().restartAll(it.cluster().storage);
          assertThat(it.rows("u")).containsExactly("1", "7", "9", "c");
          assertThat(it.cluster().status().getStoredBytes())
              .isPositive()
              .isEqualTo(
                  it.files().stream()
                      .mapToLong(path -> it.cluster().storage.openFile(path).length())
                      .sum());

          it.run(dropTable("u").purging());
          it.cluster().await("the files are gone", () -> it.files().isEmpty());
        });
  }

  @Test
  void aSnapshotOutlivesCompactionsRestartsAndTheSweep() {
    run(
        it -> {
          it.run(createSnapshot("t", "s"));
          it.table("t").write(RowChange.of("4").deleteRow());
          it.run(mergeShards("t", copyFromUtf8("1")));
          it.run(compactTable("t"));
          it.cluster().restartAll(it.cluster().storage);
          it.cluster().sleep(Duration.ofMinutes(6));

          String replaced = it.runUndoably(restoreSnapshot("s"));
          assertThat(it.rows("t")).isEqualTo(ROWS);
          assertThat(it.admin().shards("t")).hasSize(2);
          it.run(restoreSnapshot(replaced));
          assertThat(it.rows("t")).containsExactly("1", "7", "9", "c");
        });
  }

  @Test
  void aCloneKeepsTheNumbersOfItsFamilies() {
    run(
        it -> {
          it.run(alterTable("t", List.of(), List.of("f")));
          it.run(alterTable("t", List.of(Family.named("f")), List.of()));
          it.put("t", "2");
          it.run(createSnapshot("t", "s"));
          it.run(cloneTable("s", "u"));
          assertThat(it.rows("u")).containsExactly("2");
        });
  }

  @Test
  void aLongerLimitKeepsJustWhatHadNotExpiredWhenTheSnapshotWasTaken() {
    run(
        it -> {
          it.run(
              alterTable(
                  "t", List.of(Family.named("f").withMaxAge(Duration.ofSeconds(20))), List.of()));
          it.cluster().sleep(Duration.ofSeconds(25));
          it.put("t", "2");
          it.run(createSnapshot("t", "s"));
          it.cluster().sleep(Duration.ofSeconds(25));

          it.run(cloneTable("s", "same"));
          assertThat(it.rows("same")).isEmpty();
          it.run(cloneTable("s", "longer").withMaxAge(Duration.ZERO));
          assertThat(it.rows("longer")).containsExactly("2");
          it.run(compactTable("longer"));
          assertThat(it.rows("longer")).containsExactly("2");
        });
  }

  @Test
  void aSnapshotThatLosesAFileIsNamedAndIsUsedOnlyIfThatIsAccepted() {
    run(
        it -> {
          it.run(createSnapshot("t", "s"));
          StoragePath file = it.files().getFirst();
          it.run(compactTable("t"));
          it.cluster().storage.delete(file);

          assertThat(it.admin().losses(true).getFirst(0).getKeys(0).getTable())
              .isEqualTo("snapshot s");
          it.run(abandonLost(List.of(file.name())));
          assertThat(it.admin().snapshot("s").orElseThrow().getState())
              .isEqualTo(SnapshotSummary.State.DAMAGED);
          it.assertRefused(restoreSnapshot("s"), Code.INVALID, "has lost files");
          it.run(cloneTable("s", "u").acceptingDamage());
          assertThat(it.rows("u")).isIn(ROWS.subList(0, 3), ROWS.subList(3, 5));
          it.cluster().await("no shard needs the file", () -> it.admin().check().getFound() == 0);
        });
  }

  @Test
  void nobodyNeedsToGiveThatFileUpForARestoreToSpareTheTable() {
    run(
        it -> {
          it.run(createSnapshot("t", "s"));
          StoragePath file = it.files().getLast();
          it.run(compactTable("t"));
          it.cluster().storage.delete(file);

          it.assertRefused(restoreSnapshot("s").purging(), Code.ROLLED_BACK, file.name());
          assertThat(it.rows("t")).isEqualTo(ROWS);
          it.run(deleteSnapshot("s"));
        });
  }

  @Test
  void aFileThatIsLostWhileARestoreFlushesSparesTheTableToo() {
    run(
        it -> {
          it.run(createSnapshot("t", "s"));
          StoragePath file = it.files().getLast();
          it.run(compactTable("t"));
          it.put("t", "1");
          it.delayFiles(Duration.ofSeconds(5));
          it.cluster()
              .simulation
              .driver()
              .after(Duration.ofSeconds(2), () -> it.cluster().storage.delete(file));

          it.assertRefused(restoreSnapshot("s").purging(), Code.ROLLED_BACK, file.name());
          assertThat(it.rows("t")).isEqualTo(ROWS);
          it.run(deleteSnapshot("s"));
        });
  }

  @Test
  void aFileIsNotCalledLostBecauseThousandsAreListedJustBeforeIt() {
    run(
        it -> {
          it.run(createSnapshot("t", "s"));
          String name = it.files().getFirst().name();
          List<StoragePath> others =
              IntStream.range(0, 5_000)
                  .mapToObj(i -> new StoragePath(name.substring(0, name.length() - 1) + "0" + i))
                  .toList();
          for (StoragePath other : others) {
            try (var file = it.cluster().storage.createFile(other)) {
              var _ = file.commit();
            }
          }

          it.run(restoreSnapshot("s"));

          assertThat(it.rows("t")).isEqualTo(ROWS);
          others.forEach(it.cluster().storage::delete);
        });
  }

  @Test
  void mistakesAreRefusedAndChangeNothing() {
    run(
        it -> {
          it.run(createSnapshot("t", "s"));
          it.assertRefused(createSnapshot("t", "s"), Code.ALREADY_EXISTS, "snapshot 's'");
          it.assertRefused(createSnapshot("u", "r"), Code.NOT_FOUND, "no table 'u'");
          it.assertRefused(createSnapshot("t", "a b"), Code.INVALID, "not a valid snapshot name");
          it.assertRefused(createSnapshot("t", "undo-99"), Code.INVALID, "operations leave");
          it.assertRefused(cloneTable("s", "t"), Code.ALREADY_EXISTS, "table 't'");
          it.assertRefused(cloneTable("", "u"), Code.INVALID, "not a valid snapshot name");
          it.assertRefused(restoreSnapshot("r"), Code.NOT_FOUND, "no snapshot 'r'");
          it.assertRefused(deleteSnapshot("r"), Code.NOT_FOUND, "no snapshot 'r'");
          it.assertRefused(undropTable("u"), Code.NOT_FOUND, "no dropped table 'u'");
          it.assertRefused(
              deleteRange("t", copyFromUtf8("7"), copyFromUtf8("7")), Code.INVALID, "has no keys");
          assertThat(it.rows("t")).isEqualTo(ROWS);
          assertThat(it.admin().snapshots()).hasSize(1);
        });
  }

  @Test
  void aSnapshotGoesAtTheLastTimeThatItWasGivenWhateverTheWallClockDoes() {
    run(
        session -> {
          PlainCluster cluster = session.cluster();
          Instant now = Instant.ofEpochMilli(cluster.simulation.driver().wallMicros() / 1_000);
          session.run(OperationRequest.createSnapshot("t", "s", now.plusSeconds(10)));
          session.run(OperationRequest.keepSnapshotUntil("s", now.plusSeconds(60)));
          cluster.restartAll(cluster.storage);
          cluster.node("coordinator").jumpClock(Duration.ofDays(1));

          cluster.sleep(Duration.ofSeconds(50));
          assertThat(session.admin().snapshot("s")).isPresent();
          cluster.await("it has expired", () -> session.admin().snapshots().isEmpty());
        });
  }
}
