package io.refloat.fileservice.node;

import static io.refloat.fileservice.LocalFileService.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.refloat.fileservice.Halts;
import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.catalog.CatalogNode;
import io.refloat.fileservice.catalog.CatalogSettings;
import io.refloat.fileservice.catalog.LocalCatalog;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CopiesGrpc;
import io.refloat.protocol.files.NodeHeartbeat;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.RevokeRequest;
import io.refloat.storage.FileWriter;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file node's folder belongs to one name in one catalog. */
class FolderIdentityTest {
  private static final StoragePath FILE = new StoragePath("file");

  @TempDir Path root;

  /** The catalog would take every copy in it for a surplus one of that other node's. */
  @Test
  void aFolderIsRefusedUnderAnotherNodesName() {
    try (var service = new LocalFileService(root, 2, 1)) {
      service.nodes().forEach(LocalNode::close);

      assertThatThrownBy(
              () ->
                  new LocalNode("node-1", "r", root.resolve("node-0"), service.catalog().members())
                      .close())
          .hasMessageContaining("it belongs to file node node-0, not node-1");
    }
  }

  @Test
  void aNodeThatIsPointedAtAnotherCatalogDoesNotJoinItAndLosesNothing() {
    try (var service = new LocalFileService(root, 2, 1);
        var other = LocalCatalog.started(root.resolve("other"), 1)) {
      try (FileWriter writer = service.connect().createFile(FILE)) {
        writer.write(ByteBuffer.allocate(1000));
        writer.commit();
      }
      service.nodes().forEach(LocalNode::close);

      try (var _ = new LocalNode("node-0", "r", root.resolve("node-0"), other.members());
          var _ = new LocalNode("new", "r", root.resolve("new"), other.members())) {
        Awaitility.await()
            .atMost(PATIENCE)
            .during(Duration.ofSeconds(1))
            .until(() -> other.client().status(PATIENCE).getFileNodesCount() > 0);
        assertThat(other.client().status(PATIENCE).getFileNodesList())
            .extracting(NodeInfo::getName)
            .containsExactly("new");
      }

      service.nodes().getFirst().start();
      assertThat(service.connect().openFile(FILE).read(0, 1000).remaining()).isEqualTo(1000);
    }
  }

  /** Names such as "node-0" are the same in every cluster, and its "missing" would be believed. */
  @Test
  void aFileNodeRefusesACallFromAnotherCluster() {
    try (var service = new LocalFileService(root, 1, 1);
        var network = new GrpcNetwork()) {
      network.bindTo(service.connect().clusterId() + 1);
      var revoke = RevokeRequest.newBuilder().setNode("node-0").build();
      Address node = service.nodes().getFirst().address();

      Throwable refusal =
          catchThrowable(
              () -> network.call(node, CopiesGrpc.getRevokeMethod(), revoke, PATIENCE).join());

      assertThat(refusal).hasMessageContaining("it belongs to cluster");
      assertThat(Network.neverSent(refusal)).isTrue();
    }
  }

  /** Its log is the longer and its members are the same, so the others would take it for theirs. */
  @Test
  void aCatalogMemberWithTheDiskOfAnEarlierClusterIsKeptOut() throws IOException {
    try (var catalog = LocalCatalog.started(root.resolve("disks"), 3)) {
      Address stranger = catalog.members().getFirst();
      List.of("old-1", "old-2", "old-3", "old-4").forEach(catalog::create);
      awaitMarked(catalog);
      catalog.stopAll();
      Files.move(root.resolve("disks"), root.resolve("earlier"));
      catalog.startAll();
      long cluster = catalog.newClient().id(PATIENCE);
      awaitMarked(catalog);
      catalog.stopAll();

      Path disk = catalog.diskOf(stranger);
      Files.move(disk, root.resolve("replaced"));
      Files.move(root.resolve("earlier").resolve(disk.getFileName()), disk);
      catalog.members().forEach(catalog::start);

      Awaitility.await()
          .during(Duration.ofSeconds(2))
          .atMost(PATIENCE)
          .until(() -> !catalog.hasJoined(stranger));
      catalog.stop(stranger);
      Files.move(disk, root.resolve("refused"));
      catalog.startAll();
      assertThat(catalog.newClient().id(PATIENCE)).isEqualTo(cluster);
    }
  }

  /** Both would vote as one member, and each would take the other's votes for its own. */
  @Test
  void aCatalogMemberThatAdvertisesAnothersAddressIsKeptOut() {
    try (var catalog = LocalCatalog.started(root, 5)) {
      Address original = catalog.members().getFirst();
      Address copy = catalog.members().getLast();
      catalog.create("file");
      catalog.stop(copy);
      var copied = new CatalogSettings(original, catalog.members(), catalog.diskOf(copy));

      try (var _ = CatalogNode.start(copied.withListen(copy))) {
        Awaitility.await()
            .atMost(PATIENCE)
            .failFast(() -> catalog.hasJoined(copy))
            .during(Duration.ofSeconds(3))
            .until(() -> !catalog.hasJoined(copy));
      }

      assertThat(catalog.names()).containsExactly("file");
    }
  }

  /** The node's tokens would vouch for copies that are hidden under the mount. */
  @Test
  void aFileNodeStopsWhenAnotherDiskIsMountedOverItsFolder() throws IOException {
    try (var service = new LocalFileService(root, 1, 1)) {
      List<Address> catalog = service.catalog().members();
      service.nodes().forEach(LocalNode::close);
      Path folder = root.resolve("mount-point");
      Files.createSymbolicLink(folder, Files.createDirectory(root.resolve("bare")));

      var halts = new Halts();
      try (var _ = halts.watch(() -> new LocalNode("late", "r", folder, catalog))) {
        Awaitility.await().atMost(PATIENCE).until(() -> isLive(service, "late"));
        Path link = Files.createSymbolicLink(root.resolve("link"), root.resolve("node-0"));
        Files.move(link, folder, StandardCopyOption.ATOMIC_MOVE);

        Awaitility.await()
            .atMost(PATIENCE)
            .until(() -> !isLive(service, "late") && !halts.reasons().isEmpty());
        assertThat(halts.reasons()).singleElement().asString().contains("has been mounted");
      }
    }
  }

  /**
   * Each would in turn pass for the other on an empty disk, and say that its copies are missing.
   */
  @Test
  void aSecondFileNodeIsRefusedTheNameOfOneThatRuns() {
    try (var service = new LocalFileService(root, 1, 1)) {
      LocalNode first = service.nodes().getFirst();
      LocalCatalog catalog = service.catalog();
      Supplier<String> listed =
          () -> catalog.client().status(PATIENCE).getFileNodes(0).getAddress();

      try (var second =
          new LocalNode(first.name(), "r", root.resolve("other"), catalog.members())) {
        Awaitility.await()
            .pollInterval(Duration.ofMillis(10))
            .failFast(() -> listed.get().equals(second.address().toString()))
            .during(Duration.ofSeconds(2))
            .atMost(PATIENCE)
            .until(() -> true);

        first.close();
        Awaitility.await().atMost(PATIENCE).until(listed::get, second.address().toString()::equals);
      }
    }
  }

  private static boolean isLive(LocalFileService service, String node) {
    return service.catalog().client().status(PATIENCE).getFileNodesList().stream()
        .anyMatch(info -> info.getName().equals(node) && info.getAlive());
  }

  private static void awaitMarked(LocalCatalog catalog) {
    for (Address member : catalog.members()) {
      Path mark = catalog.diskOf(member).resolve("cluster-id");
      Awaitility.await().atMost(PATIENCE).until(() -> mark.toFile().length() > 0);
    }
  }

  @Test
  void aCatalogRefusesAHeartbeatThatIsMeantForAnother() {
    try (var catalog = LocalCatalog.started(root, 1)) {
      var heartbeat = NodeHeartbeat.newBuilder().setCatalog(catalog.client().id(PATIENCE) + 1);
      heartbeat.getNodeBuilder().setName("node").setRack("rack").setAddress("host:1");

      assertThat(
              catalog.callAt(catalog.leader(), CatalogGrpc.getHeartbeatMethod(), heartbeat.build()))
          .failsWithin(PATIENCE)
          .withThrowableThat()
          .withMessageContaining("belongs to catalog");
      assertThat(catalog.client().status(PATIENCE).getFileNodesList()).isEmpty();
    }
  }

  @Test
  void aDamagedIdentityIsWrittenAnewAndNeedsNoHuman() throws IOException {
    try (var service = new LocalFileService(root, 1, 1)) {
      Path identity = root.resolve("node-0").resolve("identity");
      byte[] whole = Files.readAllBytes(identity);
      byte[] damaged = whole.clone();
      damaged[damaged.length - 2] ^= 1;
      Files.write(identity, damaged);

      service.nodes().getFirst().start();
      service.awaitNodes();

      assertThat(identity).hasBinaryContent(whole);
    }
  }
}
