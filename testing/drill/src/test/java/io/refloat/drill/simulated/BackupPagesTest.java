package io.refloat.drill.simulated;

import static io.refloat.client.OperationRequest.createBackup;
import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.restoreBackup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.drill.disaster.NumberedRows;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupManifest;
import io.refloat.protocol.backup.BackupPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups whose manifests have a page for each shard. */
class BackupPagesTest {
  private static final int SHARDS = 6;

  @TempDir Path where;
  private final NumberedRows rows = new NumberedRows(300, 100);

  @Test
  void aLaterOneSharesTheFilesOfOneWithNoPagesAndOutlivesIt() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster);
          admin.run(createBackup("t", "whole", where.toString()));
          usePages(cluster);
          admin.run(createBackup("t", "first", where.toString()));
          admin.run(OperationRequest.splitShard("t", ByteString.copyFromUtf8("77")));
          rows.change(cluster.client.table("t"), IntStream.range(0, 3));
          admin.run(createBackup("t", "second", where.toString()));

          assertThat(manifestOf("whole").getPagesList()).isEmpty();
          assertThat(manifestOf("second").getPagesList()).hasSize(SHARDS + 1);
          assertThat(keysOf("first"))
              .isEqualTo(
                  manifestOf("whole").getFilesList().stream().map(BackupFile::getKey).toList());
          assertThat(keysOf("second")).containsAnyElementsOf(keysOf("first"));
          place().delete("whole");
          place().delete("first");
          assertThat(place().prune()).isGreaterThanOrEqualTo(SHARDS);
          assertThat(place().verify(place().find("second").id(), _ -> {})).isEmpty();
          admin.run(restoreBackup("second", where.toString(), "r"));
          assertThat(rows.faultsOf(cluster.client.table("r"), rows.acknowledged(), rows.sent()))
              .isEmpty();
          assertThat(admin.check().getViolationsList()).isEmpty();
        });
  }

  @Test
  void aPageThatIsGoneIsNamedAndLetsNothingBeRestoredOrPruned() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster);
          usePages(cluster);
          admin.run(createBackup("t", "b", where.toString()));
          String page = manifestOf("b").getPages(2).getKey();
          Files.delete(where.resolve(page));

          assertThat(place().verify(place().find("b").id(), _ -> {}))
              .singleElement()
              .asString()
              .contains(page);
          assertThatThrownBy(place()::prune).hasMessageContaining(page);
          assertThatThrownBy(() -> admin.run(restoreBackup("b", where.toString(), "r")))
              .hasMessageContaining(page);
          admin.run(createBackup("t", "next", where.toString()));
          assertThat(place().verify(place().find("next").id(), _ -> {})).isEmpty();
        });
  }

  /** Such a build refuses a manifest with a key of any other form, and then prunes nothing. */
  @Test
  void aBuildThatKnowsNoPagesCannotTakeItForABackupWithNoFiles() {
    PlainCluster.run(
        cluster -> {
          Admin admin = fill(cluster);
          usePages(cluster);
          admin.run(createBackup("t", "b", where.toString()));
          String attempt = place().find("b").id().attempt();
          byte[] stored = Files.readAllBytes(where.resolve("backups/b/" + attempt + ".manifest"));

          assertThat(
                  BackupManifest.parseFrom(Arrays.copyOf(stored, stored.length - 32))
                      .getFilesList())
              .anyMatch(it -> !it.getKey().startsWith("files/"));
        });
  }

  private Admin fill(PlainCluster cluster) {
    cluster.client.admin().run(createTable("t", NumberedRows.FAMILIES, evenHexSplits(SHARDS)));
    rows.change(cluster.client.table("t"), IntStream.range(0, rows.count()));
    return cluster.client.admin();
  }

  private static void usePages(PlainCluster cluster) {
    cluster.kill("coordinator");
    cluster.startCoordinator(cluster.storage, it -> it.withManifestBytes(1));
  }

  private List<String> keysOf(String backup) throws IOException {
    var keys = new ArrayList<String>();
    for (BackupPage page : manifestOf(backup).getPagesList()) {
      place().manifests().page(page).getFilesList().forEach(it -> keys.add(it.getKey()));
    }
    return keys;
  }

  private BackupManifest manifestOf(String backup) throws IOException {
    return place().manifest(place().find(backup).id());
  }

  private BackupRepository place() throws IOException {
    return new BackupLocation(where.toString()).open();
  }
}
