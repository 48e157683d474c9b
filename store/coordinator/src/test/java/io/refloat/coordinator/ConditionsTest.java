package io.refloat.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.coordinator.operations.Conditional;
import io.refloat.coordinator.operations.DropTable;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.admin.Conditions;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.Operation.Obstacle;
import io.refloat.protocol.admin.SubmitRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An operation's conditions are judged when its turn comes, after those that were ahead of it. */
class ConditionsTest {
  private static final Conditions DISABLED = Conditions.newBuilder().setDisabled(true).build();

  @Test
  void aDropBehindAnEnablingIsRolledBack() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          cluster.complete(disabling(true));
          holdForASecond(cluster);
          cluster.submit(disabling(false));

          Operation drop = cluster.awaitEnd(cluster.submit(Ask.drop("t").setConditions(DISABLED)));

          assertThat(drop.getState()).isEqualTo(Operation.State.ROLLED_BACK);
          assertThat(drop.getObstacle()).isEqualTo(Obstacle.UNMET_CONDITION);
          assertThat(drop.getReason()).isEqualTo("table 't' is not disabled");
        });
  }

  @Test
  void aTruncationBehindADisablingGoesAheadAndEnablesTheTable() {
    SimulatedCluster.run(
        2,
        1,
        3,
        cluster -> {
          holdForASecond(cluster);
          cluster.submit(disabling(true));
          cluster.world.mayBeDeleted = _ -> true;
          var truncation = SubmitRequest.newBuilder().setTable("t").setConditions(DISABLED);
          truncation.setThenEnables(true).getDeleteRowsBuilder();

          cluster.complete(truncation);

          cluster.complete(
              disabling(true).setConditions(Conditions.newBuilder().setDisabled(false)));
        });
  }

  @Test
  void anOperationThatCanHaveNoConditionsIsRefused() {
    SimulatedCluster.run(
        3,
        1,
        3,
        cluster -> {
          assertThatThrownBy(() -> cluster.submit(Ask.compact("t").setConditions(DISABLED)))
              .hasMessageContaining("has conditions");
          assertThatThrownBy(() -> cluster.submit(Ask.drop("t").setThenEnables(true)))
              .hasMessageContaining("only a deletion of rows");
        });
  }

  @Test
  void theyAreNotStoredWhileAnOlderBuildMayReadTheLog() {
    var drop = new Conditional(new DropTable("t"), DISABLED, false);

    assertThatThrownBy(() -> drop.storableAt(new ClusterVersion(12)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static void holdForASecond(SimulatedCluster cluster) {
    cluster.submit(Ask.hold("t").setDeadlineMillis(Duration.ofSeconds(1).toMillis()));
  }

  private static SubmitRequest.Builder disabling(boolean disabled) {
    var request = SubmitRequest.newBuilder().setTable("t");
    request.getAlterTableBuilder().getSettingsBuilder().setDisabled(disabled);
    return request;
  }
}
