package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.refloat.protocol.files.NodeUsage;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.protocol.files.RepairStatus;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When repair begins, with what, and how fast it goes. All in virtual time. */
class RepairOrderTest {
  private static final int MIB = 1 << 20;

  @TempDir Path scratch;

  @Test
  void theBacklogIsWhatADeadNodeHeldAndItsWaitOutlastsLeaders() {
    RepairScenario.run(
        scratch,
        4,
        4,
        it -> {
          it.write(20, 1_000);
          NodeUsage held = it.status().getUsage(0);
          it.service.fileNodes.getFirst().kill();
          long start = it.driver.nanos();

          for (int i = 0; i < 3; i++) {
            it.driver.sleep(SECOND.multipliedBy(5));
            it.restartLeader();
          }
          it.await(2, status -> !status.getSurveying());
          RepairStatus waiting = it.status().getRepair();
          it.await(60, RepairScenario::isWhole);

          assertThat(waiting.getCopiesMissing()).isPositive().isEqualTo(held.getCopies());
          assertThat(waiting.getBytesMissing()).isEqualTo(held.getBytes());
          assertThat(it.driver.since(start)).isBetween(WAIT, WAIT.plusSeconds(10));
          assertThat(it.status().getUsage(0).getCopies()).isZero();
        });
  }

  @Test
  void filesWithOneCopyOvertakeALongBacklog() {
    RepairScenario.run(
        scratch,
        6,
        6,
        it -> {
          it.write(200, 256 << 10);
          it.set(RepairSettings.newBuilder().setMaxBytesPerSecond(MIB).setWaitMillis(0));
          it.service.fileNodes.get(0).kill();
          it.await(15, status -> status.getRepair().getBytesPerSecond() > 0);
          it.service.fileNodes.get(1).kill();
          it.await(5, status -> status.getRepair().getSingleCopy() > 0);
          RepairStatus before = it.status().getRepair();

          it.await(60, status -> status.getRepair().getSingleCopy() == 0);

          // A node that has no such file left to take goes on with the others meanwhile.
          long made = before.getCopiesMissing() - it.status().getRepair().getCopiesMissing();
          assertThat(before.getSingleCopy()).isBetween(10L, before.getCopiesMissing() / 3);
          assertThat(made).isLessThan(2 * before.getSingleCopy());
          it.await(120, RepairScenario::isWhole);
        });
  }

  @Test
  void theOperatorsRateOutlastsALeaderAndChangesTheFetchesThatAreUnderWay() {
    RepairScenario.run(
        scratch,
        4,
        4,
        it -> {
          it.write(1, 30 * MIB);
          it.set(RepairSettings.newBuilder().setMaxBytesPerSecond(MIB).setWaitMillis(0));
          it.restartLeader();
          it.node(it.holdersOf(it.files.getFirst()).getFirst()).kill();
          it.driver.sleep(Duration.ofSeconds(20));
          assertThat(it.status().getRepair().getCopiesMissing()).isOne();

          it.set(RepairSettings.newBuilder().setMinBytesPerSecond(100 * MIB));

          it.await(4, RepairScenario::isWhole);
          assertThatIllegalArgumentException()
              .isThrownBy(() -> it.set(RepairSettings.newBuilder().setMaxBytesPerSecond(0)));
        });
  }
}
