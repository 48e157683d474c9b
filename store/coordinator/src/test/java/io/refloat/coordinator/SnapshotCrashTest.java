package io.refloat.coordinator;

import static io.refloat.coordinator.ClusterScenario.key;
import static io.refloat.coordinator.ClusterScenario.layout;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.ClusterScenario.Trouble;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.operations.AlterTable;
import io.refloat.coordinator.operations.CloneOptions;
import io.refloat.coordinator.operations.CloneTable;
import io.refloat.coordinator.operations.CreateSnapshot;
import io.refloat.coordinator.operations.DeleteSnapshot;
import io.refloat.coordinator.operations.DropTable;
import io.refloat.coordinator.operations.Refusable;
import io.refloat.coordinator.operations.ReplaceRows;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.procedure.testing.CrashHarness;
import io.refloat.procedure.testing.CrashHarness.Report;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * As {@link CrashAtEveryRecordTest}, for the procedures that take or use snapshots. Every run also
 * checks that storage has just the files which the state names.
 */
class SnapshotCrashTest {
  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aSnapshotHasEveryAcknowledgedWriteInFiles(Trouble trouble) {
    check(
        new CreateSnapshot("t", "s"),
        trouble,
        _ -> {},
        (scenario, state) -> {
          assertThat(rowsOf(scenario, state.snapshots().all())).isEqualTo(acknowledged(scenario));
          assertThat(state.snapshots().all()).allMatch(Snapshot::isFlushed);
        });
  }

  @Test
  void aDeletedSnapshotLetsGoOfItsFiles() {
    check(
        new DeleteSnapshot("s"),
        Trouble.CANCEL,
        ClusterScenario::withSnapshot,
        (_, state) -> assertThat(state.image().sharedFiles()).isEmpty());
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aCloneEndsWholeOrUndone(Trouble trouble) {
    check(
        new CloneTable("s", "u", CloneOptions.NONE),
        trouble,
        SnapshotCrashTest::goingBack,
        (scenario, state) -> {
          assertThat(layout(state, "u")).containsOnlyKeys("", "g", "p");
          assertThat(rowsOf(scenario, state, "u"))
              .isNotEmpty()
              .containsExactlyInAnyOrderElementsOf(scenario.rowsOfSnapshot);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aRestoreKeepsWhatItReplaces(Trouble trouble) {
    check(
        ReplaceRows.restore("s", CloneOptions.NONE, true),
        trouble,
        SnapshotCrashTest::goingBack,
        (scenario, state) -> {
          assertThat(rowsOf(scenario, state, "t"))
              .containsExactlyInAnyOrderElementsOf(scenario.rowsOfSnapshot);
          assertThat(rowsOf(scenario, state.snapshots().forUndo()))
              .isEqualTo(acknowledged(scenario));
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aDropKeepsEveryAcknowledgedWrite(Trouble trouble) {
    check(
        new DropTable("t", true),
        trouble,
        _ -> {},
        (scenario, state) -> {
          assertThat(state.tables()).isEmpty();
          assertThat(rowsOf(scenario, state.snapshots().forUndo()))
              .isEqualTo(acknowledged(scenario));
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void soDoesDroppingAFamily(Trouble trouble) {
    check(
        new AlterTable("t", List.of(), List.of("f"), false, true),
        trouble,
        _ -> {},
        (scenario, state) -> {
          assertThat(state.tableNamed("t").orElseThrow().schema().families()).isEmpty();
          assertThat(state.snapshots().all()).allMatch(it -> it.head().schema().hasFamily("f"));
          assertThat(rowsOf(scenario, state.snapshots().forUndo()))
              .isEqualTo(acknowledged(scenario));
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aRangeDeleteMovesJustItsRowsIntoASnapshot(Trouble trouble) {
    Predicate<RowKey> doomed = row -> row.compareTo(key("c")) >= 0 && row.compareTo(key("q")) < 0;
    check(
        ReplaceRows.delete("t", new RowKeyRange(key("c"), key("q")), true),
        trouble,
        scenario -> scenario.world().mayBeDeleted = doomed,
        (scenario, state) -> {
          Map<Boolean, List<RowKey>> rows =
              acknowledged(scenario).stream().collect(Collectors.partitioningBy(doomed));
          assertThat(rowsOf(scenario, state, "t")).isNotEmpty().isEqualTo(rows.get(false));
          assertThat(rowsOf(scenario, state.snapshots().forUndo()))
              .isNotEmpty()
              .isEqualTo(rows.get(true));
        });
  }

  /**
   * A table of the snapshot lacks later writes, so rows are compared at the end and not on opening.
   */
  private static void goingBack(ClusterScenario scenario) {
    scenario.withSnapshot().world().originOf = _ -> 1;
    scenario.world().mayBeDeleted = _ -> true;
  }

  private static List<RowKey> acknowledged(ClusterScenario scenario) {
    return scenario.world().acknowledgedRows().stream().sorted().toList();
  }

  private static List<RowKey> rowsOf(ClusterScenario scenario, Collection<Snapshot> snapshots) {
    return snapshots.stream()
        .flatMap(it -> it.parts().stream())
        .flatMap(it -> scenario.world().rowsIn(it.contents()))
        .sorted()
        .toList();
  }

  private static List<RowKey> rowsOf(ClusterScenario scenario, ClusterState state, String table) {
    return state
        .shardsIn(state.tableNamed(table).orElseThrow(), RowKeyRange.ALL)
        .flatMap(it -> scenario.world().rowsIn(it.contents()))
        .sorted()
        .toList();
  }

  private static void check(
      Refusable operation,
      Trouble trouble,
      Consumer<ClusterScenario> setUp,
      BiConsumer<ClusterScenario, ClusterState> completed) {
    Report report =
        CrashHarness.check(
            new ClusterDomain(),
            () -> {
              var scenario = new ClusterScenario(operation, trouble, completed);
              setUp.accept(scenario);
              return scenario;
            });
    assertThat(report.completed()).isPositive();
    if (trouble == Trouble.CANCEL) {
      assertThat(report.rolledBack()).isPositive();
    }
  }
}
