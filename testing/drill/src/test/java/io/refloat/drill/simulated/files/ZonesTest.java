package io.refloat.drill.simulated.files;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.RackNames;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve file nodes in as many racks, which are dealt out over zones. */
class ZonesTest {
  private static final StoragePath LOG = new StoragePath("log");

  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void everyFileLiesInAllZones(int zones) {
    RepairScenario.run(
        scratch,
        zones,
        12,
        12,
        it -> {
          it.write(60, 100);
          assertThat(it.files).allMatch(file -> zonesOf(it, file).size() == zones);
        });
  }

  @Test
  void aLostZonesCopiesAreMadeInTheOthersAndGoBackWhenItReturns() {
    RepairScenario.run(
        scratch,
        3,
        12,
        12,
        it -> {
          it.write(20, 100);
          for (StorageHost host : firstZone(it)) {
            host.losePower();
          }
          it.write(10, 100);
          it.await(60, status -> status.getUnderReplicated() > 0);
          it.await(60, RepairScenario::isWhole);
          assertThat(it.files)
              .allMatch(file -> zonesOf(it, file).equals(Set.of("zone-2", "zone-3")));

          for (StorageHost host : firstZone(it)) {
            it.service.simulation.links().reconnect(host.name);
            host.start();
          }
          it.await(60, _ -> it.files.stream().allMatch(file -> zonesOf(it, file).size() == 3));
        });
  }

  @Test
  void aLogGoesOnWithoutAZoneAndIsFencedThoughAllOtherNodesThenRestart() {
    RepairScenario.run(
        scratch,
        3,
        12,
        12,
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          for (StorageHost host : firstZone(it)) {
            host.losePower();
          }
          writer.append(new byte[1]).join();
          it.service.clients.getLast().kill();
          for (FileNodeHost node : it.service.fileNodes) {
            if (!firstZone(it).contains(node)) {
              node.kill();
              node.start();
            }
          }
          assertThat(it.entriesIn(LOG, it.client.fenceLog(LOG))).isEqualTo(6);
        });
  }

  @Test
  void nothingIsAcknowledgedFromOneZoneOfThree() {
    RepairScenario.run(
        scratch,
        3,
        12,
        12,
        it -> {
          LogWriter writer = it.startLog(LOG, 5);
          for (FileNodeHost node : it.service.fileNodes) {
            if (!firstZone(it).contains(node)) {
              node.kill();
            }
          }
          assertThatThrownBy(writer.append(new byte[1])::join)
              .hasCauseInstanceOf(StorageException.class);
        });
  }

  @Test
  void oneNodeWithoutAZoneLeavesNoFileInASingleZone() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        12,
        12,
        it -> {
          addNodeWithoutAZone(it);
          it.write(300, 100);

          it.await(5, RepairScenario::isWhole);
          assertThat(it.files)
              .allMatch(
                  file -> zonesOf(it, file).stream().filter(not(String::isEmpty)).count() > 1);
        });
  }

  /** It may stand in that very zone. */
  @Test
  void norDoesItLetOneZoneAcknowledge() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        12,
        12,
        it -> {
          FileNodeHost odd = addNodeWithoutAZone(it);
          LogWriter writer = it.startLog(LOG, 5);
          for (FileNodeHost node : it.service.fileNodes) {
            if (!firstZone(it).contains(node) && !node.equals(odd)) {
              node.kill();
            }
          }
          assertThatThrownBy(writer.append(new byte[1])::join)
              .hasCauseInstanceOf(StorageException.class);
        });
  }

  @Test
  void soStorageIsFullWhenOnlyItAndOneZoneHaveRoom() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        12,
        12,
        it -> {
          it.service.fileNodes.stream()
              .filter(not(firstZone(it)::contains))
              .forEach(node -> node.disk().reportFree(80 << 20));
          addNodeWithoutAZone(it);

          assertThat(it.client.space().isFull()).isTrue();
        });
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "3, 6", "12, 12"})
  void besideItLogsGoOnWithoutAZoneAndAreFenced(int racks, int nodes) {
    RepairScenario.runAtNewest(
        scratch,
        3,
        racks,
        nodes,
        it -> {
          FileNodeHost odd = addNodeWithoutAZone(it);
          var writers = new LinkedHashMap<StoragePath, LogWriter>();
          for (int i = 0; i < 12; i++) {
            var path = new StoragePath("log-" + i);
            writers.put(path, it.startLog(path, 5));
          }
          odd.losePower();
          for (StorageHost host : firstZone(it)) {
            host.losePower();
          }

          writers.values().forEach(writer -> writer.append(new byte[1]).join());
          it.write(10, 100);
          assertThat(writers.keySet())
              .allMatch(log -> it.entriesIn(log, it.client.fenceLog(log)) == 6);
        });
  }

  @Test
  void besideItIdleLogsStopMakingSparesAfterAZoneIsLost() {
    RepairScenario.runAtNewest(
        scratch,
        3,
        6,
        6,
        it -> {
          Path copies = addNodeWithoutAZone(it).files().path().resolve("copies-v1");
          LogWriter writer = it.startLog(LOG, 5);
          for (StorageHost host : firstZone(it)) {
            host.kill();
          }
          writer.append(new byte[1]).join();
          it.driver.sleep(RepairScenario.WAIT.multipliedBy(3));

          List<Path> settled = allIn(copies);
          for (int look = 0; look < 500; look++) {
            it.driver.sleep(Duration.ofMillis(4));
            assertThat(allIn(copies)).isSubsetOf(settled);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWholeZoneCannotRetire(boolean besideANodeWithoutAZone) {
    RepairScenario.runAtNewest(
        scratch,
        3,
        12,
        12,
        it -> {
          if (besideANodeWithoutAZone) {
            var _ = addNodeWithoutAZone(it);
          }
          List<String> names =
              it.service.fileNodes.stream()
                  .filter(firstZone(it)::contains)
                  .map(node -> node.name)
                  .toList();
          assertThatThrownBy(() -> it.service.catalog.retire(names, false, RepairScenario.WAIT))
              .hasMessageContaining("in 3 zones");
        });
  }

  private static List<Path> allIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.toList();
    }
  }

  private static FileNodeHost addNodeWithoutAZone(RepairScenario it) throws InterruptedException {
    FileNodeHost node = it.service.addFileNode("rack-1");
    node.start();
    it.driver.sleep(RepairScenario.WAIT);
    return node;
  }

  private static List<StorageHost> firstZone(RepairScenario it) {
    return it.service.hosts().stream().filter(host -> host.rack.startsWith("zone-1/")).toList();
  }

  private static Set<String> zonesOf(RepairScenario it, StoragePath file) {
    return it.holdersOf(file).stream()
        .map(node -> RackNames.zoneOf(it.node(node).rack))
        .collect(Collectors.toSet());
  }
}
