package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.refloat.protocol.files.NodeUsage;
import io.refloat.protocol.files.RepairSettings;
import io.refloat.protocol.files.RepairStatus;
import io.refloat.protocol.files.group.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
          it.await(5, status -> !status.getSurveying());
          RepairStatus before = it.status().getRepair();
          int known = (int) it.service.consensus.log().count();

          it.await(120, RepairScenario::isWhole);

          assertThat(before.getSingleCopy()).isBetween(10L, before.getCopiesMissing() / 3);
          for (FileNodeHost node : it.service.fileNodes.subList(2, 6)) {
            String order = copiesMadeOn(node.name, it.service.consensus.logFrom(known));
            assertThat(order)
                .as("only the three under way may come first")
                .matches("(1*2){0,3}1*2{10,}");
          }
        });
  }

  /** A digit for each, in order: how many copies its file had left, with two nodes dead. */
  private static String copiesMadeOn(String node, Stream<Command> log) {
    return log.flatMap(
            it -> it.hasFileBatch() ? it.getFileBatch().getCommandsList().stream() : Stream.of(it))
        .map(Command::getMoveCopies)
        .filter(
            move -> move.getNodesList().contains(node) && !move.getExpectedList().contains(node))
        .map(
            move ->
                move.getExpectedList().containsAll(List.of("file-node-1", "file-node-2"))
                    ? "1"
                    : "2")
        .collect(Collectors.joining());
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
