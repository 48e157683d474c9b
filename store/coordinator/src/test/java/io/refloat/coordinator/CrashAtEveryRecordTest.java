package io.refloat.coordinator;

import static io.refloat.coordinator.ClusterScenario.FAMILIES;
import static io.refloat.coordinator.ClusterScenario.key;
import static io.refloat.coordinator.ClusterScenario.layout;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.ClusterScenario.Trouble;
import io.refloat.coordinator.format.ClusterDomain;
import io.refloat.coordinator.operations.AlterTable;
import io.refloat.coordinator.operations.CreateTable;
import io.refloat.coordinator.operations.DrainServer;
import io.refloat.coordinator.operations.DropTable;
import io.refloat.coordinator.operations.FamilyAlteration;
import io.refloat.coordinator.operations.FinalizeUpgrade;
import io.refloat.coordinator.operations.HoldTable;
import io.refloat.coordinator.operations.MaintainTable;
import io.refloat.coordinator.operations.MergeShards;
import io.refloat.coordinator.operations.MoveShard;
import io.refloat.coordinator.operations.Refusable;
import io.refloat.coordinator.operations.SplitShard;
import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.FamilyDescriptor;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.TableSettings;
import io.refloat.coordinator.state.TableState;
import io.refloat.coordinator.state.VersionRecord;
import io.refloat.coordinator.world.StandIn;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.VersionRange;
import io.refloat.procedure.testing.CrashHarness;
import io.refloat.procedure.testing.CrashHarness.Report;
import io.refloat.protocol.table.Granularity;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each procedure is crashed before and after every record, and again while it recovers; and all of
 * that with a cancel, or a server's death, after every record. Hazards 9, 18, 20 and 29 are among
 * the cases.
 */
class CrashAtEveryRecordTest {
  private static final VersionRange BUILD = VersionRange.of(5, ClusterVersion.NEWEST.number() + 1);

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aCreateEndsWholeOrUndone(Trouble trouble) {
    Report report =
        check(
            new CreateTable(
                "u",
                FAMILIES,
                List.of(key("m")),
                Granularity.MILLIS,
                new TableSettings(false, true, Map.of("owner", "ops"))),
            trouble,
            (_, state) -> assertThat(layout(state, "u")).containsOnlyKeys("", "m"));
    assertThat(report.rolledBack() > 0).isEqualTo(trouble == Trouble.CANCEL);
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void anAlterReachesEveryServerOfTheTable(Trouble trouble) {
    check(
        new AlterTable(
            "t",
            List.of(FamilyAlteration.to(FamilyDescriptor.wanted("g", 2, 0))),
            List.of("f"),
            false),
        trouble,
        (scenario, state) -> {
          TableState table = state.tableNamed("t").orElseThrow();
          assertThat(table.schema().families())
              .containsExactly(new FamilyDescriptor(2, "g", 2, 0, List.of()));
          assertThat(scenario.servers)
              .filteredOn(StandIn::canLog)
              .allMatch(server -> server.schemaVersion(table.id()) == 2);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void anUpgradeEndsAnnouncedOrUndone(Trouble trouble) {
    Report report =
        check(
            new FinalizeUpgrade(BUILD.newest(), ""),
            trouble,
            (_, state) ->
                assertThat(state.version()).isEqualTo(new VersionRecord(BUILD.newest(), true)));
    assertThat(report.rolledBack() > 0).isEqualTo(trouble == Trouble.CANCEL);
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aDropEndsWholeOrUndone(Trouble trouble) {
    check(new DropTable("t"), trouble, (_, state) -> assertThat(state.tables()).isEmpty());
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aSplitEndsWholeOrUndone(Trouble trouble) {
    Report report =
        check(
            new SplitShard("t", key("c")),
            trouble,
            (_, state) -> assertThat(layout(state, "t")).containsOnlyKeys("", "c", "g", "p"));
    assertThat(report.rolledBack() > 0).isEqualTo(trouble == Trouble.CANCEL);
  }

  @ParameterizedTest
  @EnumSource
  void aMergeEndsWholeOrUndone(Trouble trouble) {
    Report report =
        check(
            new MergeShards("t", key("c")),
            trouble,
            (_, state) -> assertThat(layout(state, "t")).containsOnlyKeys("", "p"));
    assertThat(report.rolledBack()).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void aMoveEndsWholeOrUndone(Trouble trouble) {
    Report report =
        check(
            new MoveShard("t", key("c"), "s2"),
            trouble,
            (_, state) -> {
              if (state.servers().isLiving(new IncarnationId(2))) {
                assertThat(layout(state, "t")).containsEntry("", "s2");
              }
            });
    assertThat(report.rolledBack() > 0).isEqualTo(trouble != Trouble.S1_DIES);
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "S1_DIES"})
  void aCompactionReachesEveryShardOrLeavesNoGoalBehind(Trouble trouble) {
    Report report =
        check(
            new MaintainTable("t", true),
            trouble,
            (_, state) ->
                assertThat(state.shards()).noneMatch(shard -> shard.contents().files().isEmpty()));
    assertThat(report.rolledBack() > 0).isEqualTo(trouble == Trouble.CANCEL);
  }

  @ParameterizedTest
  @EnumSource
  void aDrainEmptiesItsServerOrBringsTheShardsBack(Trouble trouble) {
    Report report =
        check(
            new DrainServer("s1"),
            trouble,
            (_, state) -> {
              assertThat(layout(state, "t")).hasSize(3).doesNotContainValue("s1");
              assertThat(state.directives().isDrained("s1")).isTrue();
            });

    assertThat(report.rolledBack() > 0).isEqualTo(trouble != Trouble.S2_DIES);
  }

  @Test
  void aHoldIsAlwaysRolledBack() {
    Report report =
        CrashHarness.check(
            new ClusterDomain(),
            () -> new ClusterScenario(new HoldTable("t"), Trouble.CANCEL, (_, _) -> {}));
    assertThat(report.completed()).isZero();
  }

  /** The operation is a move that has nothing to do: what is on trial is the recovery of s3. */
  @ParameterizedTest
  @EnumSource(names = {"S1_DIES", "S2_DIES"})
  void aRecoveryOutlivesItsHeir(Trouble trouble) {
    String survivor = trouble == Trouble.S1_DIES ? "s2" : "s1";
    var stay = new MoveShard("t", key(trouble == Trouble.S1_DIES ? "g" : "a"), survivor);
    BiConsumer<ClusterScenario, ClusterState> recovered =
        (_, state) -> assertThat(layout(state, "t")).hasSize(3).doesNotContainValue("s3");
    Report report =
        underBothTimings(() -> new ClusterScenario(stay, trouble, recovered).losingS3(), false);
    assertThat(report.rolledBack()).isZero();
  }

  private static Report check(
      Refusable operation, Trouble trouble, BiConsumer<ClusterScenario, ClusterState> completed) {
    boolean undoneOnlyIfSeen = operation instanceof MergeShards && trouble != Trouble.CANCEL;
    return underBothTimings(
        () -> new ClusterScenario(operation, trouble, completed), undoneOnlyIfSeen);
  }

  /**
   * Steps must be right whether or not they get to see a recovery. Reports the case that they do.
   *
   * @param undoneOnlyIfSeen whether the operation rolls back only on seeing a shard in recovery
   */
  private static Report underBothTimings(
      Supplier<ClusterScenario> scenarios, boolean undoneOnlyIfSeen) {
    Report unseen =
        CrashHarness.check(new ClusterDomain(BUILD), () -> scenarios.get().fencingAtOnce());
    Report seen = CrashHarness.check(new ClusterDomain(BUILD), scenarios);
    assertThat(List.of(unseen, seen)).allMatch(report -> report.completed() > 0);
    assertThat(unseen.rolledBack() > 0)
        .as("whether any run rolls back when recoveries are missed")
        .isEqualTo(seen.rolledBack() > 0 && !undoneOnlyIfSeen);
    return seen;
  }
}
