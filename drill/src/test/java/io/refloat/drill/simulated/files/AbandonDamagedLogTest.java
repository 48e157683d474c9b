package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.ClientOptions;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LostFile;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.simulation.Simulation;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A whole store, in which one entry of a dead server's log has rotted in every copy. */
class AbandonDamagedLogTest {
  private static final List<String> ROWS = List.of("before", "rotten", "next", "after");

  @TempDir Path scratch;

  @Test
  void givingUpTheLogKeepsEveryWriteButTheDamagedOne() {
    assertThat(survivors()).containsExactly("before", "next", "after");
  }

  /** The server has trimmed those entries, but their segment goes only when all of its are. */
  @Test
  void givingUpRunsCostsNothingIfTheirEditsStillLieInTheLog() {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(ClientOptions.DEFAULT);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            Table table = client.table("t");
            ServerLocation owner = Objects.requireNonNull(admin.shards("t").getFirst().server());
            table.write(RowChange.of("in-a-run").put("f", "q", "x"));
            simulation.driver().sleep(SECOND.multipliedBy(65));
            table.write(RowChange.of("in-the-tail").put("f", "q", "x"));
            SharedStorage storage = store.storage();
            List<StoragePath> runs =
                storage.list(StorageLayout.aheadFolder(owner.getIncarnation()), "", 9);
            store.host(owner.getName()).kill();
            runs.forEach(storage::delete);
            simulation.driver().sleep(WAIT);

            admin.run(OperationRequest.abandonLost(runs.stream().map(StoragePath::name).toList()));

            assertThat(table.get("in-a-run")).isPresent();
            assertThat(table.get("in-the-tail")).isPresent();
          }
        });
  }

  @Test
  @KnownBug("S14")
  void givingUpADamagedFileKeepsItsSoundBlocks() {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(ClientOptions.DEFAULT);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            Table table = client.table("t");
            var random = new Random(1);
            var value = new byte[2_000];
            for (int row = 100; row < 200; row++) {
              random.nextBytes(value);
              table.write(
                  RowChange.of("r" + row).put("f", ByteString.EMPTY, ByteString.copyFrom(value)));
            }
            admin.run(OperationRequest.flushTable("t"));
            StoragePath file = store.storage().list(StorageLayout.SORTED_FILES, "", 1).getFirst();
            var lookup = LookupRequest.newBuilder().setPath(file.name()).build();
            var id =
                store
                    .files()
                    .catalog
                    .call(CatalogGrpc.getLookupMethod(), lookup, WAIT)
                    .getFile()
                    .getId();
            for (FileNodeHost node : store.files().fileNodes) {
              Path copy = node.pathOf(SegmentId.of(id));
              if (Files.exists(copy)) {
                byte[] bytes = Files.readAllBytes(copy);
                bytes[100] ^= 1;
                Files.write(copy, bytes);
              }
            }
            store
                .host(Objects.requireNonNull(admin.shards("t").getFirst().server()).getName())
                .kill();
            assertThatThrownBy(() -> table.get("r100")).isInstanceOf(RefloatException.class);
            simulation.driver().sleep(WAIT);

            admin.run(OperationRequest.abandonLost(List.of(file.name())));

            assertThat(table.get("r199")).isPresent();
          }
        });
  }

  private List<String> survivors() {
    var found = new ArrayList<String>();
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(ClientOptions.DEFAULT);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            Table table = client.table("t");
            ServerLocation owner = Objects.requireNonNull(admin.shards("t").getFirst().server());
            String log = StorageLayout.serverLog(owner.getIncarnation());
            table.write(RowChange.of("before").put("f", "q", "x"));
            table.write(RowChange.of("rotten").put("f", "q", "x"));
            table.write(RowChange.of("next").put("f", "q", "x"));

            // The writer leaves the segment, and seals it.
            List<FileNodeHost> holders = rot("rotten", log, store.files());
            holders.getFirst().kill();
            holders.getFirst().start();
            table.write(RowChange.of("after").put("f", "q", "x"));
            simulation.driver().sleep(SECOND.dividedBy(5));
            store.host(owner.getName()).kill();
            simulation.driver().sleep(WAIT);
            assertThat(admin.losses(true).getFirstList())
                .map(LostFile::getPath)
                .containsExactly(log);

            admin.run(OperationRequest.abandonLost(List.of(log)));

            ROWS.stream().filter(row -> table.get(row).isPresent()).forEach(found::add);
          }
        });
    return found;
  }

  /** Spoils that text wherever the log has it, and returns the nodes. */
  private static List<FileNodeHost> rot(String text, String log, SimulatedFileService files)
      throws IOException {
    var request = LookupRequest.newBuilder().setPath(log).build();
    var holders = new ArrayList<FileNodeHost>();
    for (var segment :
        files
            .catalog
            .call(CatalogGrpc.getLookupMethod(), request, WAIT)
            .getLog()
            .getSegmentsList()) {
      for (FileNodeHost node : files.fileNodes) {
        Path copy = node.pathOf(SegmentId.of(segment.getId()));
        String bytes =
            Files.exists(copy) ? Files.readString(copy, StandardCharsets.ISO_8859_1) : "";
        if (bytes.contains(text)) {
          Files.writeString(
              copy, bytes.replace(text, "?".repeat(text.length())), StandardCharsets.ISO_8859_1);
          holders.add(node);
        }
      }
    }
    return holders;
  }
}
