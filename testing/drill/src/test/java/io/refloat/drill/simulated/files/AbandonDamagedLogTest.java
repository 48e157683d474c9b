package io.refloat.drill.simulated.files;

import static io.refloat.drill.simulated.files.RepairScenario.SECOND;
import static io.refloat.drill.simulated.files.RepairScenario.WAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.drill.clients.DrillClients;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.admin.LostFile;
import io.refloat.protocol.admin.ServerLocation;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.simulation.Simulation;
import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole store, in which a part of a file or of a dead server's log has rotted in every copy. */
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
            RefloatClient client = store.connect(DrillClients.OPTIONS);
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

  /** Notes are read only for a trimmed log. This one stands in for no edit, so none is lost. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedFlushNoteKeepsItsShardsOfflineUntilTheLogIsGivenUp(boolean triesADrop) {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.switchOffCheckpoints(); // one after the flush would make the note needless
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            client.table("t").write(RowChange.of("trimmed").deleteRow());
            admin.run(OperationRequest.flushTable("t"));
            simulation.driver().sleep(WAIT);
            Map<String, ByteString> rows = write(client.table("t"));
            ServerLocation owner = ownerOf(admin);
            String log = StorageLayout.serverLog(owner.getIncarnation());
            killBesideADamagedNote(owner, store, simulation);
            if (triesADrop) {
              long drop = admin.submit(OperationRequest.dropTable("t"));
              simulation.driver().sleep(WAIT);
              assertThat(admin.operation(drop).toString()).contains("which is lost");
            }
            assertThat(admin.status().getOfflineShards()).isOne();
            assertThat(admin.losses(true).getFirstList())
                .map(LostFile::getPath)
                .containsExactly(log);

            admin.run(OperationRequest.abandonLost(List.of(log)));

            assertThat(read(client.table("t"))).isEqualTo(rows);
          }
        });
  }

  @Test
  void aDamagedFlushNoteBesideAWholeLogCostsNothing() {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            Map<String, ByteString> rows = write(client.table("t"));

            killBesideADamagedNote(ownerOf(admin), store, simulation);

            assertThat(admin.status().getOfflineShards()).isZero();
            assertThat(read(client.table("t"))).isEqualTo(rows);
          }
        });
  }

  private void killBesideADamagedNote(
      ServerLocation owner, StoreOnFileService store, Simulation simulation) throws Exception {
    var note = new StoragePath(StorageLayout.flushNote(owner.getIncarnation(), 1));
    try (FileWriter file = store.storage().createFile(note)) {
      var empty = RecordFilesRequest.newBuilder().setIncarnation(owner.getIncarnation());
      file.write(ByteBuffer.wrap(empty.build().toByteArray()));
      file.commit();
    }
    damage(note, 0, store.files());
    store.host(owner.getName()).kill();
    simulation.driver().sleep(WAIT);
  }

  /** The end of a file has its index and its footer. */
  @ParameterizedTest
  @ValueSource(ints = {100, 100_000, -1})
  void givingUpADamagedFileKeepsItsSoundBlocks(int damagedByte) {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            Table table = client.table("t");
            table.write(RowChange.of("r130-deleted").put("f", "q", "x"));
            admin.run(OperationRequest.flushTable("t"));
            table.write(RowChange.of("r130-deleted").deleteRow());
            Map<String, ByteString> rows = write(table);
            admin.run(OperationRequest.flushTable("t"));
            StoragePath file = store.storage().list(StorageLayout.SORTED_FILES, "", 9).getLast();
            damage(file, damagedByte, store.files());
            store.host(ownerOf(admin).getName()).kill();
            assertThatThrownBy(() -> rows.keySet().forEach(table::get))
                .isInstanceOf(RefloatException.class);
            simulation.driver().sleep(WAIT);

            admin.run(OperationRequest.abandonLost(List.of(file.name())));

            assertThat(admin.losses(true).getFirstList()).isEmpty();
            Map<String, ByteString> left = read(table);
            assertThat(rows).containsAllEntriesOf(left);
            assertThat(left).hasSizeBetween(82, 99); // a gap touches two blocks at most
            assertThat(left).containsKey(damagedByte == 100 ? "r199" : "r100");
            store.host(ownerOf(admin).getName()).kill();
            assertThat(read(table)).isEqualTo(left);
            simulation.driver().sleep(WAIT);
            assertThat(store.storage().listLost("", 1)).isEmpty();
          }
        });
  }

  @Test
  void soDoesGivingUpOneThatHasABadSectorInEachCopy() {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            Table table = client.table("t");
            Map<String, ByteString> rows = write(table);
            StoragePath file = flushed(store, admin);
            var lookup = LookupRequest.newBuilder().setPath(file.name()).build();
            var segment =
                store.files().catalog.call(CatalogGrpc.getLookupMethod(), lookup, WAIT).getFile();
            store
                .files()
                .fileNodes
                .forEach(it -> it.badPagesOf(SegmentId.of(segment.getId())).add(25L));
            store.host(ownerOf(admin).getName()).kill();
            assertThatThrownBy(() -> rows.keySet().forEach(table::get))
                .isInstanceOf(RefloatException.class);
            simulation.driver().sleep(WAIT);
            long start = simulation.driver().nanos();

            admin.run(OperationRequest.abandonLost(List.of(file.name())));

            assertThat(simulation.driver().since(start)).isLessThan(SECOND.multipliedBy(180));
            Map<String, ByteString> left = read(table);
            assertThat(rows).containsAllEntriesOf(left);
            assertThat(left).hasSizeBetween(82, 99);
          }
        });
  }

  /** The operator was shown one damaged block. The copy must wait, since no server runs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soundBlocksAreKeptThoughTheirLastNodeIsAwayForLongAfterTheOrder(boolean ofRuns) {
    lastNodeGoesAwayAfterTheOrder(
        ofRuns,
        it -> {
          it.admin.submit(it.order); // a retry, by its token
          it.store.files().simulation.driver().sleep(WAIT);
          it.last.start();
          it.store.files().simulation.driver().sleep(WAIT);

          assertThat(read(it.table).keySet()).hasSizeBetween(82, 99);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherOrderGivesUpThatNodeToo(boolean ofRuns) {
    lastNodeGoesAwayAfterTheOrder(
        ofRuns,
        it -> {
          assertThat(it.admin.losses(true).getFirstList())
              .map(LostFile::getPath)
              .contains(it.file.name());

          it.admin.run(OperationRequest.abandonLost(List.of(it.file.name())));

          assertThat(read(it.table)).isEmpty();
          assertThat(it.admin.losses(true).getFirstList()).isEmpty();
        });
  }

  @Test
  void anotherOrderThatIsRolledBackDoesNot() {
    lastNodeGoesAwayAfterTheOrder(
        false,
        it -> {
          RolledBackOrderTest.orderTooLate(it.store, it.admin, it.file.name());
          it.store.files().simulation.driver().sleep(WAIT);
          it.last.start();
          it.store.files().simulation.driver().sleep(WAIT);

          assertThat(read(it.table).keySet())
              .as("the rows that the last node had")
              .hasSizeBetween(82, 99);
        });
  }

  private record Pending(
      StoreOnFileService store,
      Admin admin,
      Table table,
      StoragePath file,
      OperationRequest order,
      FileNodeHost last) {}

  private void lastNodeGoesAwayAfterTheOrder(boolean ofRuns, ThrowingConsumer<Pending> then) {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            Table table = client.table("t");
            Map<String, ByteString> rows = write(table);
            StoragePath file = ofRuns ? onlyInRuns(store, admin) : flushed(store, admin);
            damage(file, 100_000, store.files());
            FileNodeHost last = deleteAllCopiesButOne(file, store.files());
            store.host(ownerOf(admin).getName()).kill();
            assertThatThrownBy(() -> rows.keySet().forEach(table::get))
                .isInstanceOf(RefloatException.class);
            simulation.driver().sleep(WAIT);
            var servers = new ArrayList<StorageHost>();
            for (int number = 1; number <= StoreOnFileService.RACKS; number++) {
              servers.add(store.host("server-" + number));
              servers.getLast().kill();
            }

            var order = OperationRequest.abandonLost(List.of(file.name())).withToken("once");
            admin.submit(order);
            simulation.driver().sleep(SECOND.multipliedBy(5));
            last.kill();
            simulation.driver().sleep(SECOND.multipliedBy(70));
            servers.forEach(StorageHost::start);
            simulation.driver().sleep(WAIT);
            then.accept(new Pending(store, admin, table, file, order, last));
          }
        });
  }

  private static StoragePath flushed(StoreOnFileService store, Admin admin) {
    admin.run(OperationRequest.flushTable("t"));
    return store.storage().list(StorageLayout.SORTED_FILES, "", 9).getLast();
  }

  /** The writer leaves the segment, which is deleted once the run has its edits. */
  private static StoragePath onlyInRuns(StoreOnFileService store, Admin admin)
      throws IOException, InterruptedException {
    long owner = ownerOf(admin).getIncarnation();
    FileNodeHost holder = rot("r100", StorageLayout.serverLog(owner), store.files()).getFirst();
    holder.kill();
    holder.start();
    store.files().simulation.driver().sleep(SECOND.multipliedBy(65));
    return store.storage().list(StorageLayout.aheadFolder(owner), "", 9).getFirst();
  }

  private static FileNodeHost deleteAllCopiesButOne(StoragePath file, SimulatedFileService files)
      throws IOException {
    var lookup = LookupRequest.newBuilder().setPath(file.name()).build();
    SegmentId id =
        SegmentId.of(
            files.catalog.call(CatalogGrpc.getLookupMethod(), lookup, WAIT).getFile().getId());
    List<FileNodeHost> holders =
        files.fileNodes.stream().filter(node -> Files.exists(node.pathOf(id))).toList();
    for (FileNodeHost node : holders.subList(1, holders.size())) {
      node.kill();
      Files.delete(node.pathOf(id));
      node.start();
    }
    return holders.getFirst();
  }

  /** The end of a file of runs has its manifest. The log no longer has the edits. */
  @ParameterizedTest
  @ValueSource(ints = {100, -1})
  void givingUpADamagedFileOfRunsKeepsItsSoundBlocks(int damagedByte) {
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
            Admin admin = client.admin();
            admin.run(OperationRequest.createTable("t", List.of(Family.named("f")), List.of()));
            Table table = client.table("t");
            ServerLocation owner = ownerOf(admin);
            Map<String, ByteString> rows = write(table);
            // The writer leaves the segment, which is deleted once the run has its edits.
            String log = StorageLayout.serverLog(owner.getIncarnation());
            FileNodeHost holder = rot("r100", log, store.files()).getFirst();
            holder.kill();
            holder.start();
            simulation.driver().sleep(SECOND.multipliedBy(65));
            SharedStorage storage = store.storage();
            StoragePath runs =
                storage.list(StorageLayout.aheadFolder(owner.getIncarnation()), "", 9).getFirst();
            damage(runs, damagedByte, store.files());
            store.host(owner.getName()).kill();
            simulation.driver().sleep(WAIT);
            assertThatThrownBy(
                    () -> storage.openFile(runs).read(0, (int) storage.openFile(runs).length()))
                .isInstanceOf(StorageException.class);
            simulation.driver().sleep(WAIT);

            admin.run(OperationRequest.abandonLost(List.of(runs.name())));

            Map<String, ByteString> left = read(table);
            assertThat(rows).containsAllEntriesOf(left);
            assertThat(left).hasSizeBetween(82, 99);
            admin.run(OperationRequest.flushTable("t"));
            store.host(ownerOf(admin).getName()).kill();
            assertThat(read(table)).isEqualTo(left);
          }
        });
  }

  private static ServerLocation ownerOf(Admin admin) {
    return Objects.requireNonNull(admin.shards("t").getFirst().server());
  }

  private static Map<String, ByteString> write(Table table) {
    var rows = new TreeMap<String, ByteString>();
    var random = new Random(1);
    var bytes = new byte[2_000];
    for (int row = 100; row < 200; row++) {
      random.nextBytes(bytes);
      ByteString value = ByteString.copyFrom(bytes);
      table.write(RowChange.of("r" + row).put("f", ByteString.EMPTY, value));
      rows.put("r" + row, value);
    }
    return rows;
  }

  private static Map<String, ByteString> read(Table table) {
    var rows = new TreeMap<String, ByteString>();
    for (Row row : table.scan(Scan.prefix(""))) {
      rows.put(row.key().toStringUtf8(), row.cells().getFirst().value());
    }
    return rows;
  }

  /** In every copy. A negative offset counts from the end. */
  private static void damage(StoragePath file, int offset, SimulatedFileService files)
      throws IOException {
    var lookup = LookupRequest.newBuilder().setPath(file.name()).build();
    var segment = files.catalog.call(CatalogGrpc.getLookupMethod(), lookup, WAIT).getFile();
    for (FileNodeHost node : files.fileNodes) {
      Path copy = node.pathOf(SegmentId.of(segment.getId()));
      if (Files.exists(copy)) {
        byte[] bytes = Files.readAllBytes(copy);
        bytes[Math.floorMod(offset, (int) segment.getSealed().getLength())] ^= 1;
        Files.write(copy, bytes);
      }
    }
  }

  private List<String> survivors() {
    var found = new ArrayList<String>();
    Simulation.run(
        1,
        simulation -> {
          try (var store = new StoreOnFileService(simulation, Timeouts.DEFAULT, 1_000, scratch)) {
            store.start();
            RefloatClient client = store.connect(DrillClients.OPTIONS);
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
