package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.abandonLost;
import static io.refloat.client.OperationRequest.alterTable;
import static io.refloat.client.OperationRequest.cloneTable;
import static io.refloat.client.OperationRequest.compactTable;
import static io.refloat.client.OperationRequest.deleteSnapshot;
import static io.refloat.client.OperationRequest.dropTable;
import static io.refloat.client.OperationRequest.restoreSnapshot;
import static io.refloat.client.OperationRequest.undropTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.RefloatException.Code;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.admin.SnapshotSummary;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What deletes cells can be taken back, for a day. */
class UndoTest extends SnapshotTestCase {
  @Test
  void theLastDropIsUndoneWithWhatWasNotFlushed() {
    run(
        it -> {
          String first = it.runUndoably(dropTable("t"));
          it.cluster().create("t", 1);
          it.put("t", "2");
          it.run(dropTable("t"));
          it.run(undropTable("t"));
          assertThat(it.rows("t")).containsExactly("2");

          it.run(dropTable("t").purging());
          it.run(restoreSnapshot(first));
          assertThat(it.rows("t")).isEqualTo(ROWS);
        });
  }

  @Test
  void andWithWhatIsOnlyInADeadServersLog() {
    run(
        it -> {
          ServerLocation owner = it.cluster().ownerOf("t");
          String log = StorageLayout.serverLog(owner.getIncarnation());
          it.cluster().kill(owner.getName());
          String kept = it.runUndoably(dropTable("t"));
          it.cluster().restartAll(it.cluster().storage);
          it.cluster().sleep(Duration.ofMinutes(6));

          it.run(cloneTable(kept, "u"));
          it.run(undropTable("t"));
          assertThat(it.rows("t")).isEqualTo(it.rows("u")).isEqualTo(ROWS);
          assertThat(it.cluster().storage.list(log, "", 1)).isNotEmpty();
          it.run(deleteSnapshot(kept));
          it.cluster()
              .await("the log is gone", () -> it.cluster().storage.list(log, "", 1).isEmpty());
        });
  }

  @Test
  void aSnapshotIsNamedIfThatLogIsLost() {
    run(
        it -> {
          ServerLocation owner = it.cluster().ownerOf("t");
          String log = StorageLayout.serverLog(owner.getIncarnation());
          it.cluster().kill(owner.getName());
          String kept = it.runUndoably(dropTable("t"));
          it.cluster().storage.delete(new StoragePath(log));

          assertThat(it.admin().losses(true).getFirstList())
              .extracting(lost -> lost.getKeys(0).getTable())
              .containsExactly("snapshot " + kept);
          it.run(abandonLost(List.of(log)));
          assertThat(it.admin().losses(true).getFirstList()).isEmpty();
        });
  }

  @Test
  void andIsDamagedOnceThatLogIsGivenUp() {
    run(
        it -> {
          ServerLocation owner = it.cluster().ownerOf("t");
          String log = StorageLayout.serverLog(owner.getIncarnation());
          it.cluster().kill(owner.getName());
          String kept = it.runUndoably(dropTable("t"));
          it.cluster().storage.delete(new StoragePath(log));
          long waiting = it.admin().submit(cloneTable(kept, "u"));
          it.cluster().sleep(Duration.ofSeconds(1));
          it.run(abandonLost(List.of(log)));
          it.admin().await(waiting);
          assertThat(it.rows("u")).hasSizeLessThan(ROWS.size());

          assertThat(it.admin().snapshot(kept).orElseThrow().getState())
              .isEqualTo(SnapshotSummary.State.DAMAGED);
          it.assertRefused(undropTable("t"), Code.INVALID, "has lost files");
          it.run(restoreSnapshot(kept).acceptingDamage());
          assertThat(it.rows("t")).isEqualTo(it.rows("u"));
        });
  }

  @Test
  void onlyAnAlterationThatDeletesCellsLeavesASnapshot() {
    run(
        it -> {
          it.run(alterTable("t", List.of(Family.named("f").withMaxVersions(2)), List.of()));
          assertThat(it.admin().snapshots()).isEmpty();
          it.put("t", "1");

          String kept = it.runUndoably(alterTable("t", List.of(Family.named("f")), List.of()));
          it.run(compactTable("t"));
          it.run(restoreSnapshot(kept));
          assertThat(
                  it.table("t")
                      .get(copyFromUtf8("1"), Cells.NEWEST.versions(9))
                      .orElseThrow()
                      .cells())
              .hasSize(2);
        });
  }
}
