package io.refloat.fileservice.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.catalog.state.NodeTable;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.protocol.files.DeleteRequest;
import io.refloat.protocol.files.group.Command;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair goes by placements, and is checked here against a pass over every file. */
class RestlessFleetTest {
  private static final int NODES = 24;
  private static final int RACKS = 6;
  private static final int FILES = 600;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyMissingCopyIsCountedAndMadeWhileNodesAndFilesComeAndGo(int seed) {
    Simulation.run(
        seed,
        simulation -> {
          RandomGenerator random = simulation.random();
          try (var fleet = new ModelFleet(simulation.driver(), NODES, RACKS, seed % 3 * 2)) {
            fleet.write(FILES, 8 << 20);
            for (int step = 0; step < 60; step++) {
              disturb(fleet, random);
              simulation.driver().sleep(Duration.ofMillis(random.nextInt(800)));
              fleet.repair.secondHasPassed();
              long counted = fleet.repair.progress().join().missing().copies();
              assertThat(counted).isEqualTo(fleet.repair.missing().copies());
              assertThat(counted).isEqualTo(copiesMissing(fleet));
            }
            // No further change of the fleet helps this repair along.
            fleet.setRackAlive(RACKS - 1, true);
            fleet.settle();
            fleet.write(FILES, 8 << 20);
            fleet.setRackAlive(RACKS - 1, false);
            fleet.settle();

            assertThat(files(fleet))
                .filteredOn(it -> !liveRacksOf(it, fleet).isEmpty())
                .hasSizeGreaterThan(FILES)
                .allSatisfy(
                    it -> assertThat(liveRacksOf(it, fleet)).doesNotHaveDuplicates().hasSize(3));
          }
        });
  }

  /** The first three racks keep their first nodes, so that there is always somewhere to go. */
  private static void disturb(ModelFleet fleet, RandomGenerator random) {
    switch (random.nextInt(5)) {
      case 0, 1 -> fleet.setAlive(random.nextInt(3, NODES), random.nextBoolean());
      case 2 -> fleet.setRackAlive(random.nextInt(3, RACKS), random.nextBoolean());
      case 3 -> fleet.write(10, 8 << 20);
      default ->
          IntStream.range(0, 10).forEach(_ -> delete(fleet, "file-" + random.nextInt(FILES)));
    }
  }

  private static void delete(ModelFleet fleet, String path) {
    var entry = fleet.state().namespace().lookup(path);
    if (entry != null) {
      var request = DeleteRequest.newBuilder().setPath(path).setId(entry.id().toProto());
      fleet.submit(Command.newBuilder().setDelete(request)).join();
    }
  }

  private static long copiesMissing(ModelFleet fleet) {
    return files(fleet).stream().mapToLong(it -> 3 - liveRacksOf(it, fleet).size()).sum();
  }

  private static List<String> liveRacksOf(Sealed file, ModelFleet fleet) {
    NodeTable nodes = fleet.state().nodes();
    return file.nodes().stream()
        .filter(it -> !fleet.fetches.isUnread(file.id(), it))
        .map(it -> Objects.requireNonNull(nodes.named(it)))
        .filter(it -> it.alive())
        .map(it -> it.rack())
        .toList();
  }

  private static List<Sealed> files(ModelFleet fleet) {
    return fleet.state().namespace().list("file-", "", Integer.MAX_VALUE).stream()
        .map(it -> (Sealed) it.getValue().segments().getFirst())
        .toList();
  }
}
