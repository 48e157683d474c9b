package io.refloat.drill.simulated.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.drill.Violations;
import io.refloat.drill.WaitTimes;
import io.refloat.drill.storage.workload.Workload;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.client.FileService;
import io.refloat.protocol.files.Segment;
import io.refloat.simulation.SimulatedNode;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients of the file service make of the hint that a rack has fallen silent. */
class HintTest {
  private static final StoragePath LOG = new StoragePath("log");

  @TempDir Path scratch;

  @ParameterizedTest
  @CsvSource({"3, 3", "3, 6", "5, 10"})
  void aNewLogWaitsForNoNodeOfThatRack(int racks, int nodes) {
    RepairScenario.run(
        scratch,
        racks,
        nodes,
        it -> {
          it.write(1, 1);
          String leaders = it.service.consensus.leader().orElseThrow().rack;
          lose(it, leaders.equals("rack-1") ? "rack-2" : "rack-1");
          assertThat(millisOf(it, () -> it.client.createLog(LOG).append(new byte[1]).join()))
              .isLessThan(70);
        });
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "5, 10"})
  void anIdleLogLeavesItAtOnce(int racks, int nodes) {
    RepairScenario.run(
        scratch,
        racks,
        nodes,
        it -> {
          LogWriter writer = it.client.createLog(LOG);
          writer.append(new byte[1]).join();
          it.driver.sleep(RepairScenario.SECOND);
          Segment inUse =
              it.segmentsOf(LOG).stream()
                  .filter(open -> open.getAcknowledged() > 0)
                  .findAny()
                  .orElseThrow();
          lose(it, it.node(inUse.getCopies(0).getNode()).rack);
          it.driver.sleep(Duration.ofMillis(200));
          assertThat(millisOf(it, () -> writer.append(new byte[1]).join())).isLessThan(20);
        });
  }

  @Test
  void logsAreFencedWithinAnElectionTimeoutThoughTheCatalogsLeaderWasThere() {
    RepairScenario.run(
        scratch,
        3,
        6,
        it -> {
          it.write(1, 1);
          it.startLog(LOG, 5);
          it.service.clients.getLast().pause();
          lose(it, it.service.consensus.leader().orElseThrow().rack);
          assertThat(
                  millisOf(
                      it, () -> assertThat(it.client.fenceExistingLog(LOG).end()).isEqualTo(5)))
              .isLessThan(200);
        });
  }

  @Test
  void oneThatIsWrongAboutEveryRackLosesNothingAndStopsNothing() {
    RepairScenario.run(
        scratch,
        3,
        3,
        it -> {
          LogWriter writer = it.client.createLog(LOG);
          Set<String> all = Set.of("rack-1", "rack-2", "rack-3");
          it.client.hint(new SilentNodes(Set.of(), Set.of(), all, all));
          for (int i = 0; i < 10; i++) {
            writer.append(new byte[1]).join();
            it.write(1, 100);
            it.driver.sleep(Duration.ofMillis(200));
          }
          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(10);
          assertThatThrownBy(writer.append(new byte[1])::join)
              .hasCauseInstanceOf(StorageException.class);
        });
  }

  @Test
  void aRacksLogsAreFencedInTwoCommandsAndAMissingOneFailsAlone() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        3,
        it -> {
          it.write(1, 1);
          List<StoragePath> logs =
              IntStream.range(0, 10).mapToObj(n -> new StoragePath("log-" + n)).toList();
          FileService writers = it.service.connect();
          logs.forEach(log -> writers.createLog(log).append(new byte[1]).join());
          it.service.clients.getLast().pause();
          it.node("file-node-1").process().pause();
          it.client.hint(new SilentNodes(Set.of(), Set.of(), Set.of("rack-1"), Set.of()));

          var fences =
              Stream.concat(logs.stream(), Stream.of(LOG))
                  .map(
                      log ->
                          CompletableFuture.supplyAsync(
                              () -> it.client.fenceExistingLog(log).end(),
                              work -> it.driver.start("fence", work)))
                  .toList();

          assertThat(fences.subList(0, 10)).extracting(CompletableFuture::join).containsOnly(1L);
          assertThatThrownBy(fences.getLast()::join).hasMessageContaining("it is missing");
          assertThat(it.client.list("log", "", 99)).isEqualTo(logs);
          assertThat(it.service.consensus.log().filter(command -> command.hasEndLogs())).hasSize(2);
        });
  }

  /** With no catalog it could get no further spare, and would stay there. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void aLogDoesNotLeaveASlowNodeForThatRack(int slow) {
    RepairScenario.run(
        scratch,
        4,
        4,
        it -> {
          LogWriter writer = it.client.createLog(LOG);
          writer.append(new byte[1]).join();
          it.driver.sleep(RepairScenario.SECOND);
          it.service.consensus.members().forEach(member -> member.process().pause());
          lose(it, "rack-1");
          it.node("file-node-" + slow).disk().setLatency(Duration.ofMillis(400));
          for (int i = 0; i < 20; i++) {
            assertThat(millisOf(it, () -> writer.append(new byte[1]).join())).isLessThan(700);
          }
        });
  }

  /** Each client hears its own nonsense, under the storage drill's load and its checks. */
  @Test
  void randomOnesLoseNothingWhileZonesFail() {
    RepairScenario.run(
        scratch,
        3,
        6,
        6,
        it -> {
          var violations = new Violations();
          var waits =
              new MaskedWaits(it.driver, Timeouts.DEFAULT, new WaitTimes(), new WaitTimes());
          waits.outageBegins(); // a wrong hint may cost time
          var random = new SplittableRandom(1);
          var load =
              new Workload.Settings(
                  7, Duration.ofMillis(150), Duration.ofSeconds(4), Duration.ofMinutes(1));
          var workload = new Workload(it.driver, load, () -> misledClient(it), waits, violations);
          workload.start(random.split());
          for (String zone : List.of("zone-1/", "zone-2/", "zone-3/")) {
            it.driver.sleep(Duration.ofSeconds(3));
            List<StorageHost> hosts =
                it.service.hosts().stream().filter(host -> host.rack.startsWith(zone)).toList();
            for (StorageHost host : hosts) {
              host.losePower();
            }
            it.driver.sleep(Duration.ofSeconds(2));
            for (StorageHost host : hosts) {
              it.service.simulation.links().reconnect(host.name);
              host.start();
            }
          }
          workload.finish();
          workload.verifyEverything(random.split());
          assertThat(violations.list()).isEmpty();
          assertThat(workload.acknowledgedWrites()).isGreaterThan(500);
        });
  }

  private static FileService misledClient(RepairScenario it) {
    FileService client = it.service.connect();
    misleadAgainAndAgain(it, client, it.service.clients.getLast());
    return client;
  }

  private static void misleadAgainAndAgain(
      RepairScenario it, FileService client, SimulatedNode process) {
    Set<String> rack = Set.of(it.service.fileNodes.get(process.random().nextInt(6)).rack);
    int stage = process.random().nextInt(3);
    process.after(
        Duration.ofMillis(process.random().nextInt(1, 800)),
        () -> {
          client.hint(
              new SilentNodes(
                  Set.of(), Set.of(), stage > 0 ? rack : Set.of(), stage > 1 ? rack : Set.of()));
          misleadAgainAndAgain(it, client, process);
        });
  }

  private static void lose(RepairScenario it, String rack) {
    it.service.inRack(rack).forEach(host -> host.process().pause());
    it.client.hint(new SilentNodes(Set.of(), Set.of(), Set.of(rack), Set.of(rack)));
  }

  private static long millisOf(RepairScenario it, Runnable work) {
    long start = it.driver.nanos();
    work.run();
    return it.driver.since(start).toMillis();
  }
}
