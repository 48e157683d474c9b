package io.refloat.fileservice.repair;

import static io.refloat.fileservice.catalog.LocalCatalog.PATIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.catalog.LocalCatalog;
import io.refloat.fileservice.client.FileService;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.FenceRequest;
import io.refloat.protocol.files.Id;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.LogWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.ratis.util.FileUtils;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class RepairTest {
  private static final StoragePath FILE = new StoragePath("file");
  private static final StoragePath LOG = new StoragePath("log");
  private static final byte[] CONTENT = "0123456789".repeat(10_000).getBytes(UTF_8);

  @TempDir Path root;

  @Test
  void aWipedNodeGetsItsCopiesBack() throws IOException {
    try (var service = service(1, 3, 1)) {
      Segment file = write(service, FILE);
      LocalNode wiped = service.nodes().getFirst();

      wiped.restore(Map.of());
      service.awaitNodes();
      awaitRepaired(service);

      assertThat(readOnlyFrom(wiped, service, FILE)).isEqualTo(CONTENT);
      assertThat(service.lookUp(FILE).getFile()).isEqualTo(file);
    }
  }

  @Test
  void aRolledBackCopyOfAnOpenSegmentIsSealedAndMendedAndItsWriterGoesOn() throws Exception {
    try (var service = service(1, 3, 1)) {
      LogWriter writer = service.connect().createLog(LOG);
      writer.append(CONTENT).get();
      LocalNode rolledBack = service.nodes().getFirst();
      Map<Path, byte[]> old = rolledBack.save();
      writer.append(CONTENT).get();
      List<Segment> open = service.lookUp(LOG).getLog().getSegmentsList();

      rolledBack.restore(old);
      service.awaitNodes();
      awaitRepaired(service);

      List<Id> wereOpen =
          open.stream()
              .filter(s -> service.holders(s).contains(rolledBack))
              .map(Segment::getId)
              .toList();
      assertThat(service.lookUp(LOG).getLog().getSegmentsList())
          .filteredOn(segment -> wereOpen.contains(segment.getId()))
          .isNotEmpty()
          .allSatisfy(
              segment ->
                  assertThat(rolledBack.sizeOf(SegmentId.of(segment.getId())))
                      .isPositive()
                      .isGreaterThanOrEqualTo(segment.getSealed().getLength()));
      assertThat(writer.append(CONTENT)).succeedsWithin(PATIENCE).isEqualTo(2L);
    }
  }

  @Test
  void aCorruptCopyThatAReaderStumblesOnIsMended() throws IOException {
    try (var service = service(1, 3, 1)) {
      SegmentId id = SegmentId.of(write(service, FILE).getId());
      LocalNode corrupted = service.nodes().getFirst();
      Map<Path, byte[]> whole = corrupted.save();

      corrupted.flipBit(id, 5_000);

      eventually(
          () -> {
            assertThat(read(service.connect(), FILE)).isEqualTo(CONTENT);
            assertThat(corrupted.save()).containsAllEntriesOf(whole);
          });
    }
  }

  /** The size is right, so no inventory shows it: only the scrubber can. */
  @Test
  void aFlippedBitThatNobodyReadsIsFoundAndMended() throws IOException {
    try (var service = service(1, 3, 1)) {
      SegmentId id = SegmentId.of(write(service, FILE).getId());
      LocalNode corrupted = service.nodes().getFirst();
      Map<Path, byte[]> whole = corrupted.save();

      corrupted.flipBit(id, 5_000);

      await()
          .atMost(PATIENCE)
          .ignoreException(NoSuchFileException.class) // a draft has been renamed
          .untilAsserted(() -> assertThat(corrupted.save()).containsAllEntriesOf(whole));
      assertThat(readOnlyFrom(corrupted, service, FILE)).isEqualTo(CONTENT);
    }
  }

  @Test
  void theCopiesOfALostRackAreMadeElsewhereAndSpreadOutAgainWhenItReturns() throws IOException {
    try (var service = service(1, 3, 2)) {
      write(service, FILE);

      service.rack("rack-0").forEach(LocalNode::close);
      eventually(() -> assertThat(racksOf(service)).hasSize(3).doesNotContain("rack-0"));
      service.rack("rack-0").forEach(LocalNode::start);

      eventually(() -> assertThat(racksOf(service)).containsOnly("rack-0", "rack-1", "rack-2"));
      eventually(() -> assertThat(copiesOnDisks(service)).isEqualTo(3));
      LocalNode returned =
          service.holders(service.lookUp(FILE).getFile()).stream()
              .filter(node -> node.rack().equals("rack-0"))
              .findAny()
              .orElseThrow();
      assertThat(readOnlyFrom(returned, service, FILE)).isEqualTo(CONTENT);
    }
  }

  @Test
  void aFileWithTooFewLiveCopiesIsCountedUntilItsNodeIsBack() {
    try (var service = service(1, 3, 1)) {
      write(service, FILE);

      service.nodes().getFirst().close();
      eventually(() -> assertThat(status(service).getUnderReplicated()).isEqualTo(1));
      assertThat(status(service).getFileNodesList()).filteredOn(NodeInfo::getAlive).hasSize(2);
      service.nodes().getFirst().start();

      awaitRepaired(service);
    }
  }

  @Test
  void theCopiesOfADeletedFileGoEvenFromANodeThatWasDown() {
    try (var service = service(1, 3, 1)) {
      write(service, FILE);
      service.nodes().getFirst().close();

      service.connect().delete(FILE);
      eventually(() -> assertThat(copiesOnDisks(service)).isEqualTo(1));
      service.nodes().getFirst().start();

      eventually(() -> assertThat(copiesOnDisks(service)).isZero());
    }
  }

  @Test
  void aNewLeaderKeepsTheCopiesOfAFileThatIsStillBeingWritten() {
    try (var service = service(3, 3, 1);
        FileWriter slow = service.connect().createFile(FILE)) {
      for (int i = 0; i < 40; i++) {
        slow.write(ByteBuffer.wrap(CONTENT));
      }
      eventually(() -> assertThat(copiesOnDisks(service)).isEqualTo(3));

      service.catalog().stop(service.catalog().leader());
      assertThat(status(service).getFileNodesList()).hasSize(3).allMatch(NodeInfo::getAlive);
      awaitRepaired(service);
      slow.commit();

      assertThat(read(service.connect(), FILE)).hasSize(40 * CONTENT.length);
    }
  }

  @Test
  void aCatalogThatTakesThePlaceOfOursBetweenTwoCallsCallsNoFileAbsent() throws IOException {
    try (var catalog = LocalCatalog.started(root, 1);
        var network = new GrpcNetwork()) {
      Address member = catalog.members().getFirst();
      catalog.create("ours");
      network.bindTo(catalog.client().id(PATIENCE));
      catalog.stopAll();
      FileUtils.deleteFully(catalog.diskOf(member));
      catalog.startAll().newClient().status(PATIENCE);

      var lookup = LookupRequest.newBuilder().setPath("ours").build();
      assertThatThrownBy(
              () -> network.call(member, CatalogGrpc.getLookupMethod(), lookup, PATIENCE).join())
          .hasMessageContaining("cluster");
    }
  }

  @Test
  void aCatalogThatLostAllItsDisksIsRefusedDeletesNothingAndCanBeRestored() throws IOException {
    try (var service = service(1, 3, 1)) {
      write(service, FILE);
      LocalCatalog catalog = service.catalog();
      Path disk = catalog.diskOf(catalog.members().getFirst());

      catalog.stopAll();
      Files.move(disk, root.resolve("backup"));
      catalog.startAll();
      service.nodes().getFirst().start();

      eventually(
          () ->
              assertThatThrownBy(() -> catalog.client().status(Duration.ofMillis(500)))
                  .hasMessageContaining("this process belongs to catalog"));
      await()
          .during(Duration.ofSeconds(2))
          .atMost(PATIENCE)
          .until(() -> catalog.newClient().status(PATIENCE).getFileNodesCount() == 0);
      assertThat(copiesOnDisks(service)).isEqualTo(3);

      catalog.stopAll();
      FileUtils.deleteFully(disk);
      Files.move(root.resolve("backup"), disk);
      catalog.startAll();
      service.awaitNodes();
      awaitRepaired(service);
      assertThat(copiesOnDisks(service)).isEqualTo(3);
      assertThat(read(service.connect(), FILE)).isEqualTo(CONTENT);
    }
  }

  @Test
  void aFenceWhoseCallerDiedIsFinished() throws Exception {
    try (var service = service(1, 3, 1)) {
      service.connect().createLog(LOG).append(CONTENT).get();
      var mark = FenceRequest.newBuilder().setPath(LOG.name()).build();

      service.catalog().call(CatalogGrpc.getFenceMethod(), mark);
      awaitRepaired(service);

      assertThat(service.lookUp(LOG).getLog().getSegmentsList())
          .isNotEmpty()
          .allMatch(Segment::hasSealed);
    }
  }

  private LocalFileService service(int members, int racks, int nodesPerRack) {
    var catalog = new LocalCatalog(root, members, s -> s.withReplaceAfter(Duration.ofSeconds(1)));
    return new LocalFileService(catalog.startAll(), root, racks, nodesPerRack);
  }

  /** Returns once the file has three copies, as it may not at first on a busy machine. */
  private static Segment write(LocalFileService service, StoragePath path) {
    try (FileWriter writer = service.connect().createFile(path)) {
      writer.write(ByteBuffer.wrap(CONTENT));
      writer.commit();
    }
    awaitRepaired(service);
    return service.lookUp(path).getFile();
  }

  private static byte[] read(FileService client, StoragePath path) {
    FileReader reader = client.openFile(path);
    ByteBuffer bytes = reader.read(0, (int) reader.length());
    byte[] content = new byte[bytes.remaining()];
    bytes.get(content);
    return content;
  }

  private static byte[] readOnlyFrom(LocalNode node, LocalFileService service, StoragePath path) {
    service.nodes().stream().filter(other -> !other.equals(node)).forEach(LocalNode::close);
    return read(service.connect(), path);
  }

  private static List<String> racksOf(LocalFileService service) {
    return service.holders(service.lookUp(FILE).getFile()).stream().map(LocalNode::rack).toList();
  }

  private static int copiesOnDisks(LocalFileService service) throws IOException {
    int copies = 0;
    for (LocalNode node : service.nodes()) {
      copies += node.copies().size();
    }
    return copies;
  }

  private static CatalogStatus status(LocalFileService service) {
    return service.catalog().client().status(PATIENCE);
  }

  private static void awaitRepaired(LocalFileService service) {
    eventually(
        () ->
            assertThat(status(service))
                .matches(s -> !s.getSurveying() && s.getUnderReplicated() == 0));
  }

  private static void eventually(ThrowingRunnable assertion) {
    await().atMost(PATIENCE).untilAsserted(assertion);
  }
}
