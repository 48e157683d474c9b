package io.refloat.cli.upgrade;

import static io.refloat.cli.upgrade.FixtureCells.AGEING;
import static io.refloat.cli.upgrade.FixtureCells.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.environment.ClusterVersion;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.UpgradeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens what each release has stored, as {@link FixtureWriter} left it. A fixture of a version that
 * has been released is never written again: if this fails, the build is wrong.
 */
class StoredClusterTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/fixtures"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void aCrashedClusterOfAnEarlierReleaseOpensWithEveryCellAndNoOther(Path fixture)
      throws IOException {
    List<String> stored = FixtureArchive.unpack(fixture, folder);
    try (var cluster = new FixtureCluster(folder, Map.of());
        RefloatClient client = cluster.connect()) {
      cluster.start();
      assertShows(client, stored, "at the first start");
      assertThat(client.admin().status().getClusterVersion())
          .as("the version, which rises unasked only to the oldest that runs")
          .isEqualTo(Math.max(versionOf(fixture), ClusterVersion.OLDEST_RUNNING.number()));
      assertTheSplitCompletes(client.admin());
      assertShows(client, stored, "after the split");

      assertFinalizes(client.admin());
      assertShows(client, stored, "after finalizing");

      client.admin().run(OperationRequest.compactTable(PLAIN));
      client.admin().run(OperationRequest.compactTable(AGEING));
      cluster.killAll();
      cluster.start();
      assertShows(client, stored, "after a compaction and another crash");
      if (versionOf(fixture) >= FixtureLimits.SINCE_VERSION) {
        assertThat(new FixtureLimits(client.admin()).found()).isEqualTo(FixtureLimits.written());
      }
      var copies = new FixtureCopies(client, folder);
      if (copies.arePresent()) {
        assertThat(copies.broughtBack()).containsOnly(copies.original());
      }
      if (versionOf(fixture) >= 13) {
        assertThat(copies.broughtBackFromPages()).isEqualTo(FixtureCopies.PAGED_ROWS);
        assertThat(copies.broughtBackFromBusy()).containsExactly(FixtureCopies.BUSY_VALUE);
      }
      assertThat(client.admin().check().getViolationsList()).isEmpty();
    }
  }

  /** Its name is version-NUMBER.zip, with anything after a further dash. */
  private static int versionOf(Path fixture) {
    return Integer.parseInt(
        Splitter.onPattern("[-.]").splitToList(fixture.getFileName().toString()).get(1));
  }

  private void assertShows(RefloatClient client, List<String> stored, String when) {
    assertThat(FixtureArchive.listingOf(client))
        .as("the cells %s (see %s)", when, folder.resolve("logs"))
        .containsExactlyElementsOf(stored);
  }

  private static void assertFinalizes(Admin admin) {
    admin.finalizeUpgrade();
    UpgradeStatus status = admin.upgradeStatus();
    assertThat(status.getActiveVersion()).isEqualTo(ClusterVersion.NEWEST.number());
    assertThat(status.getNodesList()).hasSize(10);
  }

  private static void assertTheSplitCompletes(Admin admin) {
    Operation split =
        admin.operations(false).reversed().stream()
            .filter(operation -> operation.getKind().equals("split_shard"))
            .findFirst()
            .orElseThrow();
    Operation ended = admin.await(split.getId());
    assertThat(ended.getState()).as(ended.getReason()).isEqualTo(Operation.State.COMPLETED);
    assertThat(admin.shards(PLAIN)).hasSize(8);
  }
}
