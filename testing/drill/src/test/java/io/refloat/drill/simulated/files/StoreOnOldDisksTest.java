package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole store loses power. Two disks of one log come back old, and the third comes back late. */
class StoreOnOldDisksTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsAnsweredFromTheShorterLogAndAllComesBackWithTheWholeCopy(boolean procedureLog) {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 100_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(ClientOptions.DEFAULT);
            client
                .admin()
                .run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            client.table("t").write(RowChange.of("row").put("f", "q", "x"));
            long owner =
                Objects.requireNonNull(client.admin().shards("t").getFirst().server())
                    .getIncarnation();
            simulation.driver().sleep(SECOND);

            SegmentId segment =
                segmentInUse(store, procedureLog ? "procedures/" : StorageLayout.serverLog(owner));
            FileNodeHost whole = cutPowerAndEmptyTwoCopies(store, segment);
            assertThatThrownBy(() -> client.table("t").get("row"))
                .isInstanceOf(RefloatException.class);

            whole.start();
            assertThat(client.table("t").get("row")).isPresent();
          }
        });
  }

  /** Starts everything again but the node with the third copy, which it returns. */
  private static FileNodeHost cutPowerAndEmptyTwoCopies(StoreOnFileService store, SegmentId segment)
      throws IOException {
    List<FileNodeHost> holders = holdersOf(store, segment);
    assertThat(holders).hasSize(3);
    var racks = new ArrayList<>(StoreOnFileService.COORDINATOR_RACKS);
    IntStream.rangeClosed(1, StoreOnFileService.RACKS)
        .mapToObj(StoreOnFileService::rack)
        .forEach(racks::add);
    for (String rack : racks) {
      store.kill(rack);
    }
    for (FileNodeHost node : holders.subList(0, 2)) {
      Files.write(node.pathOf(segment), new byte[0]);
    }
    racks.forEach(store::restart);
    holders.getLast().kill();
    return holders.getLast();
  }

  private static SegmentId segmentInUse(StoreOnFileService store, String prefix) {
    try (SharedStorage storage = store.storage()) {
      return storage.list(prefix, "", 100).stream()
          .map(path -> LookupRequest.newBuilder().setPath(path.name()).build())
          .map(
              it ->
                  store
                      .files()
                      .catalog
                      .call(CatalogGrpc.getLookupMethod(), it, RepairScenario.WAIT))
          .flatMap(entry -> entry.getLog().getSegmentsList().stream())
          .filter(segment -> !segment.hasSealed())
          .map(segment -> SegmentId.of(segment.getId()))
          .max(Comparator.comparingInt(id -> holdersOf(store, id).size()))
          .orElseThrow();
    }
  }

  private static List<FileNodeHost> holdersOf(StoreOnFileService store, SegmentId segment) {
    return store.files().fileNodes.stream()
        .filter(node -> node.pathOf(segment).toFile().length() > 0)
        .toList();
  }
}
