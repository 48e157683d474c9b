package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.createSnapshot;
import static io.refloat.client.OperationRequest.dropTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.knownbug.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is kept for undo gives way only to a lack of room that lasts, and that it can ease. */
class UndoAndRoomTest extends SnapshotTestCase {
  @Test
  void aNodeThatIsBackIsGivenTimeToEndTheShortage() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          it.cluster().storage.setLacksNodes(true);
          fillDisksFor(it, Duration.ofSeconds(40));
          it.cluster().storage.setLacksNodes(false);
          fillDisksFor(it, Duration.ofMinutes(26));
          assertThat(it.admin().snapshot(kept)).isPresent();

          fillDisksFor(it, Duration.ofMinutes(5));
          assertThat(it.admin().snapshot(kept)).isEmpty();
        });
  }

  @Test
  void aSuccessorSparesWhatItsPredecessorSpared() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          it.cluster().storage.setLacksNodes(true);
          fillDisksFor(it, Duration.ofSeconds(40));
          it.cluster().kill(PlainCluster.COORDINATOR.host());
          it.cluster().storage.setLacksNodes(false);
          it.cluster().startCoordinator(it.cluster().storage);
          fillDisksFor(it, Duration.ofMinutes(26));
          assertThat(it.admin().snapshot(kept)).isPresent();

          fillDisksFor(it, Duration.ofMinutes(5));
          assertThat(it.admin().snapshot(kept)).isEmpty();
        });
  }

  @Test
  void soDoesOneThatFindsAShortageWhereItsPredecessorSawOnlyTheAbsence() {
    run(
        it -> {
          createLarge(it, "large");
          it.cluster().storage.setLacksNodes(true);
          it.cluster().sleep(Duration.ofSeconds(3));
          String kept = it.runUndoably(dropTable("large"));
          it.cluster().kill(PlainCluster.COORDINATOR.host());
          it.cluster().storage.setLacksNodes(false);
          fillDisksFor(it, Duration.ofSeconds(1));
          it.cluster().startCoordinator(it.cluster().storage);
          fillDisksFor(it, Duration.ofMinutes(2));

          assertThat(it.admin().snapshot(kept)).isPresent();
        });
  }

  @Test
  void andItSparesLaterUndoUntilTheSameHalfHourEnds() {
    run(
        it -> {
          it.cluster().create("large", 1);
          for (int row = 0; row < 16; row++) {
            writeLarge(it, "large", "r" + row);
          }
          it.admin().run(OperationRequest.flushTable("large"));
          it.cluster().storage.setLacksNodes(true);
          it.cluster().storage.setCapacity(256 << 20);
          it.cluster().storage.leaveFree(40 << 20);
          it.cluster().sleep(Duration.ofSeconds(25));
          it.cluster().storage.setLacksNodes(false);
          it.cluster().sleep(Duration.ofMinutes(26));
          restartCoordinator(it);
          it.cluster().sleep(Duration.ofSeconds(30));
          String kept = it.runUndoably(dropTable("large"));
          it.cluster().sleep(Duration.ofMinutes(2));
          assertThat(it.admin().snapshot(kept)).isPresent();

          it.cluster().sleep(Duration.ofMinutes(2));
          assertThat(it.admin().snapshot(kept)).isEmpty();
        });
  }

  @Test
  void aTakeoverWithNoAbsenceLetsADropMakeRoom() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          restartCoordinator(it);
          fillDisksFor(it, Duration.ofSeconds(30));

          assertThat(it.admin().snapshot(kept)).isEmpty();
        });
  }

  @Test
  void soDoesOneAmidAnAbsenceThatBeganAfterTheShortage() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          fillDisksFor(it, Duration.ofSeconds(10));
          restartCoordinator(it);
          it.cluster().storage.setLacksNodes(true);
          fillDisksFor(it, Duration.ofSeconds(30));

          assertThat(it.admin().snapshot(kept)).isEmpty();
        });
  }

  private static void restartCoordinator(Session it) {
    it.cluster().kill(PlainCluster.COORDINATOR.host());
    it.cluster().startCoordinator(it.cluster().storage);
  }

  @Test
  void aDropOnExhaustedDisksAmidAnAbsenceGetsNobodyEvicted() {
    run(
        it -> {
          exhaustDisksAmidAnAbsence(it);

          it.admin().submit(dropTable("large"));
          it.cluster().sleep(Duration.ofSeconds(50));

          assertThat(it.cluster().status().getRecoveriesList())
              .as("recoveries of healthy servers")
              .isEmpty();
        });
  }

  @Test
  void aShortageThatAnAbsenceOnlyHidIsNotTakenForANewOne() {
    run(
        it -> {
          createLarge(it, "large");
          fillDisksFor(it, Duration.ofSeconds(30));
          it.cluster().storage.setLacksNodes(true);
          it.cluster().sleep(Duration.ofSeconds(30));
          it.cluster().storage.setLacksNodes(false);
          fillDisksFor(it, Duration.ofSeconds(20));
          String kept = it.runUndoably(dropTable("large"));
          fillDisksFor(it, Duration.ofSeconds(30));

          assertThat(it.admin().snapshot(kept)).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void butOneThatEndedDuringAnAbsenceAndThatRepairBringsBackIs(boolean isStillAway) {
    run(
        it -> {
          createLarge(it, "large");
          fillDisksFor(it, Duration.ofSeconds(30));
          it.cluster().storage.setLacksNodes(true);
          it.cluster().sleep(Duration.ofSeconds(30));
          String kept = it.runUndoably(dropTable("large"));
          it.cluster().storage.setLacksNodes(isStillAway);
          it.cluster().sleep(Duration.ofSeconds(3));

          fillDisksFor(it, Duration.ofMinutes(2));
          assertThat(it.admin().snapshot(kept)).as("the undo").isPresent();
        });
  }

  @Test
  @KnownBug(id = "CO17", failsWith = "what the drop keeps")
  void aDropMakesRoomThoughANodeWasAwayForAMomentAsTheDisksFilled() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          it.cluster().storage.setLacksNodes(true);
          fillDisksFor(it, Duration.ofSeconds(3));
          it.cluster().storage.setLacksNodes(false);
          fillDisksFor(it, Duration.ofMinutes(1));

          assertThat(it.admin().snapshot(kept)).as("what the drop keeps").isEmpty();
        });
  }

  @Test
  void anAbsenceThatNoCoordinatorSawSparesTheUndoToo() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          it.cluster().kill(PlainCluster.COORDINATOR.host());
          it.cluster().storage.setLacksNodes(true);
          fillDisksFor(it, Duration.ofMinutes(2));
          it.cluster().storage.setLacksNodes(false);
          it.cluster().startCoordinator(it.cluster().storage);
          fillDisksFor(it, Duration.ofMinutes(2));

          assertThat(it.admin().snapshot(kept)).as("the undo").isPresent();
        });
  }

  @Test
  void soDoesOneThatNoServerSawEitherForHalfAnHour() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          it.cluster().liveServers().forEach(it.cluster()::kill);
          it.cluster().kill(PlainCluster.COORDINATOR.host());
          it.cluster().storage.setLacksNodes(true);
          fillDisksFor(it, Duration.ofMinutes(2));
          it.cluster().storage.setLacksNodes(false);
          it.cluster().startCoordinator(it.cluster().storage);
          fillDisksFor(it, Duration.ofMinutes(1));
          it.cluster().startServer("server-1", it.cluster().storage);

          fillDisksFor(it, Duration.ofMinutes(29));
          assertThat(it.admin().snapshot(kept)).as("the undo").isPresent();
          fillDisksFor(it, Duration.ofMinutes(2));
          assertThat(it.admin().snapshot(kept)).isEmpty();
        });
  }

  @Test
  void disksThatServersSawFillWithNoAbsenceAndNoCoordinatorCostTheUndo() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          it.cluster().kill(PlainCluster.COORDINATOR.host());
          fillDisksFor(it, Duration.ofMinutes(2));
          it.cluster().startCoordinator(it.cluster().storage);

          fillDisksFor(it, Duration.ofSeconds(30));
          assertThat(it.admin().snapshot(kept)).isEmpty();
        });
  }

  @Test
  @KnownBug(id = "BS3", failsWith = "no room to flush the table")
  void andCompletesWithItsUndo() {
    run(
        it -> {
          exhaustDisksAmidAnAbsence(it);

          assertThat(it.admin().undoOf(it.run(dropTable("large")))).isPresent();
        });
  }

  @Test
  void itDoesSoIfRoomReturnsSoonOrItHasLittleToFlush() {
    run(
        it -> {
          exhaustDisksAmidAnAbsence(it);
          it.run(dropTable("t"));
          long id = it.admin().submit(dropTable("large"));
          it.cluster().sleep(Duration.ofSeconds(10));

          it.cluster().storage.setCapacity(Long.MAX_VALUE);

          it.admin().await(id);
          it.run(OperationRequest.undropTable("large"));
          it.run(OperationRequest.undropTable("t"));
          assertThat(it.rows("large")).containsExactly("r");
          assertThat(it.rows("t")).isEqualTo(ROWS);
        });
  }

  private static void exhaustDisksAmidAnAbsence(Session it) throws InterruptedException {
    createLarge(it, "large");
    it.cluster().storage.setLacksNodes(true);
    it.cluster().storage.setCapacity(it.cluster().storage.usedBytes());
    it.cluster().sleep(Duration.ofSeconds(3));
  }

  @Test
  void anAbsenceExcusesAShortageForHalfAnHour() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          it.cluster().storage.setLacksNodes(true);
          fillDisksFor(it, Duration.ofMinutes(29));
          assertThat(it.admin().snapshot(kept)).isPresent();

          fillDisksFor(it, Duration.ofMinutes(2));
          assertThat(it.admin().snapshot(kept)).isEmpty();
        });
  }

  @Test
  void butNotOneThatWasThereBeforeIt() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          fillDisksFor(it, Duration.ofSeconds(10));
          it.cluster().storage.setLacksNodes(true);
          fillDisksFor(it, Duration.ofSeconds(30));

          assertThat(it.admin().snapshot(kept)).isEmpty();
        });
  }

  @Test
  void disksThatAreFullForSomeSecondsCostNoUndo() {
    run(
        it -> {
          createLarge(it, "large");
          String kept = it.runUndoably(dropTable("large"));
          fillDisksFor(it, Duration.ofSeconds(15));

          assertThat(it.admin().snapshot(kept)).isPresent();
        });
  }

  @Test
  void disksThatStayFullCostOnlyWhatFreesRoom() {
    run(
        it -> {
          createLarge(it, "large");
          createLarge(it, "shared");
          it.run(createSnapshot("shared", "s"));
          String small = it.runUndoably(dropTable("t"));
          String shared = it.runUndoably(dropTable("shared"));
          it.runUndoably(dropTable("large"));
          fillDisksFor(it, Duration.ofSeconds(40));

          assertThat(it.admin().snapshots())
              .map(kept -> kept.getName())
              .containsExactlyInAnyOrder("s", small, shared);
        });
  }

  @Test
  void anUndoWhoseRestoreWaitsForRoomDoesNotShieldTheOthers() {
    run(
        it -> {
          createLarge(it, "large");
          String wanted = it.runUndoably(OperationRequest.truncateTable("large"));
          it.run(OperationRequest.flushTable("large"));
          createLarge(it, "other");
          String other = it.runUndoably(dropTable("other"));
          writeLarge(it, "large", "unflushed");
          it.cluster().storage.setCapacity(64 << 20);
          it.cluster().storage.leaveFree(1 << 20);
          long restore = it.admin().submit(OperationRequest.restoreSnapshot(wanted));
          it.cluster().sleep(Duration.ofSeconds(40));

          assertThat(Admin.hasEnded(it.admin().operation(restore))).as("it waits").isFalse();
          assertThat(it.admin().snapshot(other)).as("the undo that is not in use").isEmpty();
          it.cluster().storage.setCapacity(Long.MAX_VALUE);
          it.admin().await(restore);
          assertThat(it.rows("large")).containsExactly("r");
        });
  }

  @Test
  void editsThatWereHandedOverTakeNoRoomOnDisks() {
    run(
        it -> {
          Table table = it.cluster().create("busy", 32);
          List<RowChange> toEachShard =
              OperationRequest.evenHexSplits(32).stream()
                  .map(key -> RowChange.of(key).put("f", "q", "v"))
                  .toList();
          table.writeAll(toEachShard);
          it.delayFiles(Duration.ofSeconds(2));
          long id = it.admin().submit(OperationRequest.truncateTable("busy"));
          while (!Admin.hasEnded(it.admin().await(id, Duration.ofMillis(500)))) {
            table.writeAll(toEachShard);
          }

          fillDisksFor(it, Duration.ofSeconds(40));

          assertThat(it.admin().undoOf(id)).isPresent();
        });
  }

  private static void createLarge(Session it, String table) {
    it.cluster().create(table, 1);
    writeLarge(it, table, "r");
  }

  private static void writeLarge(Session it, String table, String row) {
    var value = new byte[2 << 20];
    it.cluster().simulation.random().nextBytes(value);
    it.table(table).write(RowChange.of(row).put("f", ByteString.EMPTY, ByteString.copyFrom(value)));
  }

  private static void fillDisksFor(Session it, Duration time) throws InterruptedException {
    it.cluster().storage.setCapacity(64 << 20);
    it.cluster().storage.leaveFree(10 << 20);
    it.cluster().sleep(time);
    it.cluster().storage.setCapacity(Long.MAX_VALUE);
  }
}
