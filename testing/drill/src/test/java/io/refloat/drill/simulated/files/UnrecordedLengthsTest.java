package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.simulation.Links;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two copies of a log lose a sixth entry that the catalog never recorded, and the third stays away.
 * Somebody else knows of the entry, so the fence must refuse until the third copy is back.
 */
class UnrecordedLengthsTest {
  private static final StoragePath LOG = new StoragePath("log");
  private static final Duration QUARTER = SECOND.dividedBy(4);

  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource({"4, 4", "3, 6", "5, 20"})
  void fileNodesThatHoldNoCopyKeepTheLengthWhileTheCatalogIsDown(int racks, int nodes) {
    RepairScenario.runAtNewest(
        scratch,
        racks,
        nodes,
        it -> {
          var trial = new OldCopies(it);
          kill(it.service.consensus.members());
          trial.writeTheSixth(QUARTER);
          trial.cutThePower();
          trial.assertRefusedUntilTheThirdIsBack();
        });
  }

  /** No call fails here, so the nodes must notice by themselves that no answer comes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60, 120, 180})
  void soTheyDoIfTheCatalogFallsSilentJustBeforeTheWrite(int phaseMillis) {
    RepairScenario.runAtNewest(
        scratch,
        5,
        5,
        it -> {
          it.driver.sleep(Duration.ofMillis(phaseMillis));
          var trial = new OldCopies(it);
          it.service.consensus.members().forEach(member -> member.process().pause());
          trial.writeTheSixth(QUARTER);
          trial.cutThePower();
          trial.assertRefusedUntilTheThirdIsBack();
        });
  }

  /** Starved nodes report to the catalog less often, and it records less often. */
  @ParameterizedTest
  @ValueSource(ints = {0, 150, 300, 450, 600, 750, 2_000})
  void soTheyDoIfAllAreShortOfProcessors(int starvedMillis) {
    RepairScenario.runAtNewest(
        scratch,
        5,
        5,
        it -> {
          var trial = new OldCopies(it);
          it.service.simulation.showSlowdown(10);
          it.driver.sleep(Duration.ofMillis(starvedMillis));
          trial.writeTheSixth(QUARTER);
          trial.cutThePower();
          trial.assertRefusedUntilTheThirdIsBack();
        });
  }

  @Test
  void aLoneMemberKeepsItWhereNoOtherFileNodeIsUp() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        9,
        it -> {
          var trial = new OldCopies(it);
          kill(it.service.consensus.members().subList(0, 2));
          kill(
              it.service.fileNodes.stream().filter(node -> !trial.holders.contains(node)).toList());
          trial.writeTheSixth(SECOND);
          trial.cutThePower();
          trial.assertRefusedUntilTheThirdIsBack();
        });
  }

  @Test
  void soDoesOneWhoseAnswersTakeAMoment() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          var trial = new OldCopies(it);
          List<CatalogHost> members = it.service.consensus.members();
          kill(members.subList(0, 2));
          trial.writeTheSixth(SECOND);
          it.service.simulation.links().delay(members.getLast().name, Duration.ofMillis(200));
          trial.cutThePower();
          trial.assertRefusedUntilTheThirdIsBack();
        });
  }

  @Test
  void theFenceAsksKeepersThatTheCatalogCannotHear() {
    RepairScenario.runAtNewest(
        scratch,
        5,
        5,
        it -> {
          var trial = new OldCopies(it);
          it.service.fileNodes.stream()
              .filter(node -> !trial.holders.contains(node))
              .forEach(node -> it.ignoreCallsFrom(node.name));
          kill(it.service.consensus.members());
          trial.writeTheSixth(QUARTER);
          trial.cutThePower();
          trial.assertRefusedUntilTheThirdIsBack();
        });
  }

  /** So the wait for a keeper cannot be shortened, and one question to it is not enough. */
  @Test
  void andOneThatNobodyReachesForMostOfACallsTime() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          var trial = new OldCopies(it);
          List<CatalogHost> members = it.service.consensus.members();
          kill(members.subList(0, 2));
          trial.writeTheSixth(SECOND);
          trial.cutThePower();
          String keeper = members.getLast().name;
          Links links = it.service.simulation.links();
          links.isolate(keeper);
          it.ignoreCallsFrom(keeper);
          it.status();
          it.driver.after(
              Duration.ofMillis(2_400),
              () -> {
                links.reconnect(keeper);
                it.ignoreCallsFrom(keeper);
              });
          trial.assertRefusedUntilTheThirdIsBack();
        });
  }

  @Test
  void aFenceWithNoWitnessWaitsForASilentKeeperOnlyUntilItIsBack() {
    RepairScenario.runAtNewest(
        scratch,
        5,
        5,
        it -> {
          var trial = new OldCopies(it);
          kill(trial.holders);
          trial.writersProcess.kill();
          trial.holders.forEach(StorageHost::start);
          it.driver.sleep(QUARTER);
          Links links = it.service.simulation.links();
          it.service.fileNodes.stream()
              .filter(node -> !trial.holders.contains(node))
              .limit(1)
              .forEach(node -> links.isolate(node.name));
          it.driver.after(SECOND, links::heal);
          long start = it.driver.nanos();

          assertThat(it.client.fenceLog(LOG).end()).isEqualTo(5);

          assertThat(it.driver.since(start))
              .isBetween(SECOND, SECOND.plus(QUARTER.multipliedBy(2)));
        });
  }

  /** The power goes before any disk but the copies' has heard of the entry. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFollowerThatSurvivesKeepsEveryoneFromSealingTheLogShorter(boolean fencesItself) {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          var trial = new OldCopies(it);
          LogReader follower = (fencesItself ? it.client : it.service.connect()).readLog(LOG, 4);
          assertThat(follower.next(SECOND)).isInstanceOf(LogReader.Entries.class);
          kill(it.service.consensus.members());
          trial.writeTheSixth(Duration.ZERO);
          assertThat(follower.next(SECOND)).isInstanceOf(LogReader.Entries.class);
          trial.cutThePower();
          // Repair seals open segments within seconds, with no fence.
          it.driver.sleep(SECOND.multipliedBy(fencesItself ? 0 : 10));
          trial.assertRefusedUntilTheThirdIsBack();
        });
  }

  private static void kill(List<? extends StorageHost> hosts) throws IOException {
    for (StorageHost host : hosts) {
      host.kill();
    }
  }

  /** A log of five entries, two of whose disks have been saved. */
  private static final class OldCopies {
    final List<FileNodeHost> holders;
    private final RepairScenario it;
    private final LogWriter writer;
    private final SimulatedNode writersProcess;

    OldCopies(RepairScenario it) throws IOException, InterruptedException {
      this.it = it;
      writer = it.startLog(LOG, 5);
      writersProcess = it.service.clients.getLast();
      holders =
          it.segmentsOf(LOG).stream()
              .filter(segment -> segment.getAcknowledged() > 0)
              .flatMap(segment -> segment.getCopiesList().stream())
              .map(copy -> it.node(copy.getNode()))
              .toList();
      assertThat(holders).hasSize(3);
      for (FileNodeHost node : holders.subList(0, 2)) {
        node.files().save();
      }
    }

    void writeTheSixth(Duration thenIdle) throws InterruptedException {
      writer.append(new byte[1]).join();
      it.driver.sleep(thenIdle);
    }

    void cutThePower() throws IOException {
      writersProcess.kill();
      for (StorageHost host : it.service.hosts()) {
        host.kill();
        host.durability.losePower(it.service.simulation.random());
      }
      for (FileNodeHost node : holders.subList(0, 2)) {
        node.files().rollBack();
      }
      it.service.hosts().stream()
          .filter(host -> !host.equals(holders.getLast()))
          .forEach(StorageHost::start);
    }

    void assertRefusedUntilTheThirdIsBack() throws InterruptedException {
      assertThatThrownBy(() -> it.client.fenceLog(LOG))
          .isInstanceOf(StorageException.class)
          .hasMessageContaining("those disks have lost writes");
      holders.getLast().start();
      it.driver.sleep(SECOND);
      assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(6);
    }
  }
}
