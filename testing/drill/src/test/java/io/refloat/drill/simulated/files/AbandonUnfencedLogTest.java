package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LostFile;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.simulation.Simulation;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A whole store, in which a dead server's log is on one live disk and so cannot be fenced. */
class AbandonUnfencedLogTest {
  private static final List<String> ROWS = List.of("a", "b", "c");

  @TempDir Path scratch;

  @Test
  void givingUpTheLogKeepsEveryWriteThatTheLiveDiskHas() {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            Table table = client.table("t");
            ROWS.forEach(row -> table.write(RowChange.of(row).put("f", "q", "x")));
            simulation.driver().sleep(SECOND);
            ServerLocation owner = Objects.requireNonNull(admin.shards("t").getFirst().server());
            String log = StorageLayout.serverLog(owner.getIncarnation());

            List<FileNodeHost> holders = writtenTo(log, store.files());
            store.host(owner.getName()).kill();
            for (FileNodeHost node : holders) {
              node.kill();
            }
            holders.getFirst().start();
            simulation.driver().sleep(WAIT);
            assertThat(admin.losses(true).getFirstList())
                .map(LostFile::getPath)
                .containsExactly(log);

            admin.run(OperationRequest.abandonLost(List.of(log)));

            assertThat(ROWS).allMatch(row -> table.get(row).isPresent());
          }
        });
  }

  private static List<FileNodeHost> writtenTo(String log, SimulatedFileService files) {
    var request = LookupRequest.newBuilder().setPath(log).build();
    return files
        .catalog
        .call(CatalogGrpc.getLookupMethod(), request, WAIT)
        .getLog()
        .getSegmentsList()
        .stream()
        .filter(segment -> !segment.hasSealed())
        .map(segment -> SegmentId.of(segment.getId()))
        .flatMap(id -> files.fileNodes.stream().filter(it -> it.pathOf(id).toFile().length() > 0))
        .toList();
  }
}
