package io.refloat.coordinator;

import static io.refloat.coordinator.ClusterScenario.key;
import static io.refloat.coordinator.ClusterScenario.layout;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.ClusterScenario.Trouble;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.operations.AlterTable;
import io.refloat.coordinator.operations.AttachFiles;
import io.refloat.coordinator.operations.CloneOptions;
import io.refloat.coordinator.operations.CloneTable;
import io.refloat.coordinator.operations.Conditional;
import io.refloat.coordinator.operations.CreateSnapshot;
import io.refloat.coordinator.operations.DeleteSnapshot;
import io.refloat.coordinator.operations.DropTable;
import io.refloat.coordinator.operations.Refusable;
import io.refloat.coordinator.operations.ReplaceRows;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.RowKey;
import io.refloat.coordinator.state.RowKeyRange;
import io.refloat.coordinator.state.Snapshot;
import io.refloat.coordinator.state.SortedFileRef;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.world.World.Edit;
import io.refloat.procedure.testing.CrashHarness;
import io.refloat.procedure.testing.CrashHarness.Report;
import io.refloat.protocol.admin.Conditions;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * As {@link CrashAtEveryRecordTest}, for the procedures that take or use snapshots. Every run also
 * checks that storage has just the files which the state names.
 */
class SnapshotCrashTest {
  /** Stand-ins write to every shard that they open or flush, a clone's too. */
  private static boolean isOfFirstTable(Edit edit) {
    return edit.table() == 1;
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aSnapshotHasEveryAcknowledgedWriteInFiles(Trouble trouble) {
    check(
        new CreateSnapshot("t", "s"),
        trouble,
        _ -> {},
        (scenario, state) -> {
          assertThat(editsOf(scenario, state, state.snapshots().all()))
              .containsAll(scenario.writtenBefore)
              .doesNotHaveDuplicates();
          assertThat(state.snapshots().all()).allMatch(Snapshot::isFlushed);
        });
  }

  @Test
  void aDeletedSnapshotLetsGoOfItsFiles() {
    check(
        new DeleteSnapshot("s"),
        Trouble.CANCEL,
        ClusterScenario::withSnapshot,
        (_, state) -> {
          assertThat(state.image().sharedFiles()).isEmpty();
          assertThat(state.image().pinnedFiles()).isEmpty();
        });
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
          assertThat(editsOf(scenario, state, "u"))
              .isNotEmpty()
              .containsExactlyInAnyOrderElementsOf(
                  editsOf(scenario, state, state.snapshots().named("s").stream().toList()));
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
          assertThat(editsOf(scenario, state, "t"))
              .containsExactlyInAnyOrderElementsOf(
                  editsOf(scenario, state, state.snapshots().named("s").stream().toList()));
          assertThat(editsOf(scenario, state, state.snapshots().forUndo()))
              .containsExactlyInAnyOrderElementsOf(acknowledged(scenario));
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
          assertThat(editsOf(scenario, state, state.snapshots().forUndo()))
              .containsExactlyInAnyOrderElementsOf(acknowledged(scenario));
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
          assertThat(editsOf(scenario, state, state.snapshots().forUndo()))
              .containsAll(scenario.writtenBefore)
              .doesNotHaveDuplicates();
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
          List<Edit> kept = editsOf(scenario, state, state.snapshots().forUndo());
          List<Edit> left = editsOf(scenario, state, "t");
          assertThat(kept).isNotEmpty().allMatch(edit -> doomed.test(edit.row()));
          assertThat(left)
              .noneMatch(it -> doomed.test(it.row()) && scenario.writtenBefore.contains(it));
          assertThat(Stream.of(kept, left, inMemory(scenario, state)).flatMap(List::stream))
              .containsExactlyInAnyOrderElementsOf(acknowledged(scenario));
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aDeletionThatEnablesItsTableEndsWithBothOrNeither(Trouble trouble) {
    var deletion = ReplaceRows.delete("t", new RowKeyRange(RowKey.UNBOUNDED, key("g")), true);
    check(
        new Conditional(deletion, Conditions.newBuilder().setLeastFamilies(1).build(), true),
        trouble,
        scenario -> scenario.world().mayBeDeleted = _ -> true,
        (scenario, state) -> {
          TableState table = state.tableNamed("t").orElseThrow();
          assertThat(editsOf(scenario, state, state.snapshots().forUndo())).isNotEmpty();
          assertThat(table.schema().version()).as("after one alteration of settings").isEqualTo(3);
          assertThat(table.isSchemaSpread()).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void theChosenFilesOfABulkLoadComeAfterEveryEarlierEdit(Trouble trouble) {
    check(
        new AttachFiles("t", ClusterScenario.LOAD, List.of(1L)),
        trouble,
        ClusterScenario::withLoad,
        (scenario, state) -> {
          List<SortedFileRef> loaded =
              state.shards().stream()
                  .flatMap(it -> it.contents().files().stream())
                  .filter(it -> it.loadEpoch() != 0)
                  .toList();
          assertThat(loaded)
              .extracting(SortedFileRef::range)
              .containsExactlyInAnyOrder(
                  new RowKeyRange(key("c"), key("g")), new RowKeyRange(key("g"), key("h")));
          assertThat(scenario.writtenBefore)
              .allMatch(it -> it.epoch() < loaded.getFirst().loadEpoch());
          assertThat(state.load(ClusterScenario.LOAD)).isEmpty();
        });
  }

  /**
   * A table of the snapshot lacks later writes, so rows are compared at the end and not on opening.
   */
  private static void goingBack(ClusterScenario scenario) {
    scenario.withSnapshot().world().originOf = _ -> 1;
    scenario.world().mayBeDeleted = _ -> true;
  }

  private static List<Edit> inMemory(ClusterScenario scenario, ClusterState state) {
    var flushed = new HashMap<Long, Long>();
    state.shards().forEach(it -> flushed.put(it.epoch().value(), it.assignment().flushedThrough()));
    return acknowledged(scenario).stream()
        .filter(it -> it.counter() > flushed.getOrDefault(it.epoch(), Long.MAX_VALUE))
        .toList();
  }

  private static List<Edit> acknowledged(ClusterScenario scenario) {
    return scenario.world().acknowledgedEdits().stream()
        .filter(SnapshotCrashTest::isOfFirstTable)
        .toList();
  }

  private static List<Edit> editsOf(
      ClusterScenario scenario, ClusterState state, Collection<Snapshot> snapshots) {
    return snapshots.stream()
        .flatMap(scenario::partsOf)
        .flatMap(it -> scenario.world().editsIn(it.contents(), state))
        .filter(SnapshotCrashTest::isOfFirstTable)
        .toList();
  }

  private static List<Edit> editsOf(ClusterScenario scenario, ClusterState state, String table) {
    return state
        .shardsIn(state.tableNamed(table).orElseThrow(), RowKeyRange.ALL)
        .flatMap(it -> scenario.world().editsIn(it.contents(), state))
        .filter(SnapshotCrashTest::isOfFirstTable)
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
