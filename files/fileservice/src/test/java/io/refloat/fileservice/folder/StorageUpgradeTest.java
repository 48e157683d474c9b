package io.refloat.fileservice.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import io.refloat.environment.VersionRange;
import io.refloat.fileservice.Halts;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.catalog.CatalogNode;
import io.refloat.fileservice.catalog.CatalogSettings;
import io.refloat.fileservice.catalog.LocalCatalog;
import io.refloat.fileservice.client.FileService;
import io.refloat.fileservice.node.Disk;
import io.refloat.fileservice.node.FileNode;
import io.refloat.fileservice.node.FileNodeSettings;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.storage.StorageNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageUpgradeTest {
  private static final VersionRange OLD = VersionRange.of(10, 10);
  private static final VersionRange NEW = VersionRange.of(10, ClusterVersion.NEWEST.number());
  private static final VersionRange ANCIENT = VersionRange.of(5, 8);

  private final List<Address> catalog = List.of(LocalCatalog.freeAddress());

  @TempDir Path ofMember;
  @TempDir Path ofFileNode;

  @Test
  void anOlderMemberStopsAlsoIfOnlyItsLogHasTheNewVersion() throws IOException {
    run(NEW, OLD);
    byte[] recordOfOld = Files.readAllBytes(ofMember.resolve("format"));
    run(NEW, NEW);
    Files.write(ofMember.resolve("format"), recordOfOld);

    var halts = new Halts();
    try (Network old = network(OLD);
        var _ = halts.watch(() -> startMember(old))) {
      await()
          .atMost(LocalCatalog.PATIENCE)
          .until(() -> halts.reasons().stream().anyMatch(it -> it.contains("is too old")));
    }
  }

  @Test
  void anOlderBuildMayReturnUntilTheNewVersionIsActivated() {
    run(NEW, OLD);
    run(OLD, OLD);
    run(NEW, NEW);

    try (Network old = network(OLD)) {
      assertThatThrownBy(() -> startMember(old).close()).hasMessageContaining("node is too old");
      assertThatThrownBy(() -> startFileNode(old).close()).hasMessageContaining("node is too old");
    }
  }

  @Test
  void aStoppedOlderClusterRisesToTheOldestThatRunsAndNoFurther() {
    run(ANCIENT, ANCIENT);
    run(NEW, OLD, false);
    run(OLD, OLD);

    try (Network ancient = network(ANCIENT)) {
      assertThatThrownBy(() -> startMember(ancient).close()).hasMessageContaining("is too old");
      assertThatThrownBy(() -> startFileNode(ancient).close()).hasMessageContaining("is too old");
    }
  }

  @Test
  void aNodeThatIsStartedAmongRunningOlderOnesStaysOutAndCanGoBack() {
    run(ANCIENT, ANCIENT);
    try (Network older = network(VersionRange.of(5, 10));
        var _ = startMember(older);
        Network newer = network(NEW);
        var _ = startFileNode(newer);
        var storage =
            FileService.connect(
                catalog,
                Duration.ofSeconds(2),
                Timeouts.DEFAULT,
                network(NEW),
                Environment.system())) {
      await()
          .atMost(LocalCatalog.PATIENCE)
          .untilAsserted(() -> assertThatThrownBy(storage::nodes).hasMessageContaining("too new"));
      assertThat(newer.version().active()).isEmpty();
    }

    run(ANCIENT, ANCIENT);
  }

  @Test
  void aNewCatalogBeginsAtTheNewestVersion() {
    try (Network own = new GrpcNetwork();
        var _ =
            CatalogNode.start(
                new CatalogSettings(catalog.getFirst(), catalog, ofMember),
                own,
                Environment.system())) {
      await()
          .atMost(LocalCatalog.PATIENCE)
          .until(() -> own.version().active().equals(Optional.of(ClusterVersion.NEWEST)));
    }
  }

  private void run(VersionRange build, VersionRange activated) {
    run(build, activated, true);
  }

  /** Runs {@code build} until both folders record the newest version of {@code activated}. */
  private void run(VersionRange build, VersionRange activated, boolean finalizes) {
    try (Network members = network(build);
        var _ = startMember(members);
        var _ = startFileNode(network(build));
        Network own = network(build);
        var storage =
            FileService.connect(
                catalog, LocalCatalog.PATIENCE, Timeouts.DEFAULT, own, Environment.system())) {
      await().atMost(LocalCatalog.PATIENCE).until(() -> storage.nodes().size() == 2);
      assertThat(storage.nodes()).extracting(StorageNode::role).contains("catalog", "file-node");

      if (finalizes) {
        storage.activate(activated.newest());
      }
      own.version().learn(activated.newest());
      for (Path folder : List.of(ofMember, ofFileNode)) {
        await()
            .atMost(LocalCatalog.PATIENCE)
            .until(() -> FolderFormat.isRecorded(folder, own.version()));
      }
    }
  }

  private CatalogNode startMember(Network network) {
    var settings =
        new CatalogSettings(catalog.getFirst(), catalog, ofMember)
            .withFirstVersion(network.version().supported().oldest());
    return CatalogNode.start(settings, network, Environment.system());
  }

  private FileNode startFileNode(Network network) {
    var settings = new FileNodeSettings("node", "rack", LocalNode.ANY_PORT, ofFileNode, catalog);
    return FileNode.start(settings, Disk.REAL, Timeouts.DEFAULT, network, Environment.system());
  }

  private static Network network(VersionRange build) {
    return new GrpcNetwork(Optional.empty(), Metrics.NONE, build);
  }
}
