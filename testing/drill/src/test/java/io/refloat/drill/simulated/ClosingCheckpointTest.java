package io.refloat.drill.simulated;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.refloat.client.OperationRequest.abandonLost;
import static io.refloat.client.OperationRequest.deleteRange;
import static io.refloat.client.OperationRequest.deleteSnapshot;
import static io.refloat.client.OperationRequest.flushTable;
import static io.refloat.client.OperationRequest.restoreSnapshot;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LostFile;
import io.refloat.protocol.admin.Operation;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Range deletes whose two shards have taken too much since their flush to hand it over. */
class ClosingCheckpointTest extends SnapshotTestCase {
  private static final OperationRequest DELETE =
      deleteRange("t", copyFromUtf8("5"), copyFromUtf8("b"));
  private static final List<String> LEFT = List.of("1", "2", "4", "c", "d");

  @Test
  void itLastsThroughRestartsUntilTheShardsHaveFlushedAndTheUndoHasGone() {
    run(
        it -> {
          String undo = it.admin().undoOf(finish(it, begin(it, DELETE))).orElseThrow().getName();
          assertThat(it.files()).as("the first flush's").hasSize(2);
          it.cluster().restartAll(it.cluster().storage);
          assertThat(it.rows("t")).isEqualTo(LEFT);

          it.run(flushTable("t"));
          it.cluster().restartAll(it.cluster().storage);
          it.cluster().sleep(Duration.ofMinutes(15));
          assertThat(checkpoints(it)).isNotEmpty();
          it.run(restoreSnapshot(undo).purging());
          assertThat(it.rows("t")).containsExactly("1", "2", "4", "6", "7", "9", "a", "c", "d");

          it.run(deleteSnapshot(undo));
          it.run(flushTable("t"));
          it.cluster().await("they are gone", () -> checkpoints(it).isEmpty());
        });
  }

  @Test
  void shardsAreFlushedIfItCannotBeWritten() {
    run(
        it -> {
          long id = begin(it, DELETE);
          it.cluster().serverFaults =
              Faults.on(
                  Faults.Call.COMMIT_FILE, StorageLayout.AHEAD_FILES, new Faults.Fate.Refuse());
          finish(it, id);

          assertThat(checkpoints(it)).isEmpty();
          it.cluster().restartAll(it.cluster().storage);
          assertThat(it.rows("t")).isEqualTo(LEFT);
        });
  }

  @Test
  void aSalvageOfItBringsNoDeletedRowBack() {
    run(
        it -> {
          finish(it, begin(it, DELETE.purging()));
          List<StoragePath> lost = checkpoints(it);
          lost.forEach(it.cluster().storage::loseUntilSalvaged);
          it.cluster().restartAll(it.cluster().storage);
          it.cluster().sleep(Duration.ofSeconds(20));
          assertThat(it.admin().losses(true).getFirstList())
              .hasSameSizeAs(lost)
              .allMatch(file -> file.getKind() == LostFile.Kind.RUNS);

          it.run(abandonLost(lost.stream().map(StoragePath::name).toList()));

          assertThat(it.rows("t")).isEqualTo(LEFT);
          it.run(flushTable("t"));
          assertThat(it.rows("t")).isEqualTo(LEFT);
        });
  }

  @Test
  void aServerThatDiesBeforeItIsRecordedLosesNothingAndLeavesNoFile() {
    run(
        it -> {
          String owner = it.cluster().ownerOf("t").getName();
          long id = begin(it, DELETE.purging());
          it.cluster().serverFaults =
              Faults.on(
                  Faults.Call.COMMIT_FILE,
                  StorageLayout.AHEAD_FILES,
                  new Faults.Fate.Succeed(Duration.ZERO, Duration.ofSeconds(3)));
          it.cluster().await("both are written", () -> checkpoints(it).size() == 2);
          it.cluster().kill(owner);
          it.cluster().serverFaults = Faults.NONE;
          finish(it, id);

          assertThat(it.rows("t")).isEqualTo(LEFT);
          it.cluster().sleep(Duration.ofMinutes(15));
          assertThat(checkpoints(it)).isEmpty();
        });
  }

  @Test
  void theSweepLeavesOneThatItsServerMayYetReport() {
    run(
        it -> {
          long writer = it.cluster().ownerOf("t").getIncarnation();
          long id = StorageLayout.closingCheckpoint(writer, 1).orElseThrow();
          var path = new StoragePath(StorageLayout.aheadFile(id, 1));
          try (var file = it.cluster().storage.createFile(path)) {
            var _ = file.commit();
          }

          it.cluster().sleep(Duration.ofMinutes(15));

          assertThat(checkpoints(it)).containsExactly(path);
        });
  }

  private static long begin(Session session, OperationRequest request) throws InterruptedException {
    session.delayFiles(Duration.ofSeconds(2));
    long id = session.admin().submit(request);
    session.cluster().sleep(Duration.ofSeconds(1));
    Stream.of("2", "6", "a", "d")
        .map(row -> RowChange.of(row).put("f", "q", "v".repeat(100_000)))
        .forEach(session.table("t")::write);
    return id;
  }

  private static long finish(Session session, long id) {
    assertThat(session.admin().await(id).getState()).isEqualTo(Operation.State.COMPLETED);
    return id;
  }

  private static List<StoragePath> checkpoints(Session session) {
    return session.cluster().storage.list(StorageLayout.AHEAD_FILES, "", 1_000).stream()
        .filter(
            it -> StorageLayout.isClosingCheckpoint(Long.parseLong(it.name().split("/", -1)[1])))
        .toList();
  }
}
