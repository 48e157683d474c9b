package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.simulation.Links;
import io.refloat.storage.StoragePath;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdict pages a human, and lets them give data up. So what can be read is never lost. */
class FalseLossTest {
  private static final StoragePath LOG = new StoragePath("log");

  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatTimesOutCondemnsNoCopy(int slow) {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.startLog(LOG, 5);
          it.service.clients.getLast().kill();
          it.service.fileNodes.get(slow).disk().setLatency(SECOND.multipliedBy(10));
          FileNodeHost restarted = it.service.fileNodes.get((slow + 1) % 3);
          restarted.kill();
          restarted.start();

          it.assertNothingLostFor(WAIT.multipliedBy(3));
          assertThat(it.status().getRepair().getSingleCopy()).isZero();
          assertThat(it.status().getRepair().getUnreadable()).isZero();
        });
  }

  /**
   * Repair tries at least once a minute, so with 61 s a lost call is open when the copies return.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 61})
  void copiesThatReturnEndALossSoonThoughRepairsCallsWereLost(int secondsOfLossBeforehand) {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.write(4, 1_000);
          List<FileNodeHost> sound = it.service.fileNodes.subList(0, 2);
          FileNodeHost emptied = it.service.fileNodes.getLast();
          for (FileNodeHost node : it.service.fileNodes) {
            node.kill();
          }
          emptied.files().wipe();
          emptied.start();
          it.driver.sleep(Duration.ofMinutes(6));
          assertThat(it.status().getRepair().getLost()).isEqualTo(4);

          Links links = it.service.simulation.links();
          it.service.consensus.members().forEach(member -> links.ignore(member.name, emptied.name));
          it.driver.sleep(SECOND.multipliedBy(secondsOfLossBeforehand));
          sound.forEach(FileNodeHost::start);
          it.driver.sleep(SECOND.multipliedBy(3));
          links.heal();

          assertThat(it.client.listLost("", 10)).isEmpty();
          it.await(15, RepairScenario::isWhole);
        });
  }

  @Test
  void nodesThatRetireAreWaitedForAsLongAsAnyOther() {
    RepairScenario.run(
        scratch,
        3,
        6,
        it -> {
          it.write(1, 1_000);
          List<String> holders = it.holdersOf(it.files.getFirst());
          holders.forEach(name -> it.node(name).process().pause());
          it.service.catalog.retire(holders, false, WAIT);

          it.assertNothingLostFor(WAIT);
          it.await(10, status -> status.getRepair().getLost() == 1);
          holders.forEach(name -> it.node(name).process().resume());
        });
  }

  @Test
  void aLogWhoseLastNodeHasRunAllAlongOnlyWaitsForAPlaceToCopyItTo() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          it.startLog(LOG, 5);
          it.service.clients.getLast().kill();
          it.node("file-node-1").kill();
          it.node("file-node-2").kill();

          it.assertNothingLostFor(WAIT.multipliedBy(2));
        });
  }
}
