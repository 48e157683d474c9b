package io.refloat.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderRepositoryTest extends RepositoryContract {
  @TempDir Path scratch;

  @Override
  protected String newPlace() throws IOException {
    return Files.createTempDirectory(scratch, "with space ").resolve("new").toString();
  }

  @Test
  void namesThatDifferByCaseStayApartInAFolderThatIgnoresIt() throws IOException {
    BackupId upper = backUp("Monday", stored("sorted/1/1", 100));
    BackupId lower = backUp("monday", stored("sorted/1/2", 100));
    var folding =
        new BackupRepository(
            new ForwardingStore(repository.objects().store()) {
              @Override
              public Map<String, Long> list(String folder) throws IOException {
                var listed = new HashMap<>(super.list(folder));
                listed.keySet().removeIf(key -> key.startsWith(upper.folder()));
                return listed;
              }
            });
    Path shared = Path.of(where, lower.folder());
    for (String key : List.of(upper.headerKey(), upper.manifestKey())) {
      Files.move(Path.of(where, key), Path.of(where, key.replace("Monday", "monday")));
    }
    Files.delete(Path.of(where, upper.folder()));
    Files.createSymbolicLink(Path.of(where, upper.folder()), shared);

    BackupId found = folding.find("monday").id();
    folding.delete("monday");

    assertThat(folding.verify(upper, _ -> {})).isEmpty();
    assertThat(found).isEqualTo(lower);
    assertThat(folding.prune()).isOne();
  }

  @Test
  void pruningTheWrongFolderDeletesNothingOfSomebodyElses() throws IOException {
    Path own = Files.createFile(Files.createDirectory(scratch.resolve("files")).resolve("notes"));
    try (var repository = BackupLocation.parse(scratch.toString()).open()) {
      assertThat(repository.prune()).isZero();
    }
    assertThat(own).exists();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  void aFolderThatIsAwayDuringAPruneIsNotTakenForAnEmptyOne(int madeAt) throws IOException {
    version = madeAt;
    backUp("monday", stored("sorted/1/1", 100));
    var unmounted =
        new ForwardingStore(repository.objects().store()) {
          @Override
          public Map<String, Long> list(String folder) throws IOException {
            var listed = super.list(folder);
            if (folder.equals(BackupId.FILES)) {
              Files.move(Path.of(where), scratch.resolve("away"));
              Files.createDirectories(Path.of(where, BackupId.BACKUPS));
            }
            return listed;
          }

          @Override
          public void delete(String key) {
            throw new AssertionError("it deletes " + key);
          }
        };

    assertThatThrownBy(new BackupRepository(unmounted)::prune).hasMessageContaining("prune again");
  }

  @Test
  void aLinkThatLeadsNowhereIsNotTakenForAnEmptyFolder() throws IOException {
    version = 8;
    backUp("monday", stored("sorted/1/1", 100));
    Path backups = Path.of(where, BackupId.BACKUPS);
    Files.move(backups, scratch.resolve("away"));
    Files.createSymbolicLink(backups, scratch.resolve("unmounted"));

    assertThatThrownBy(repository::prune).hasMessageContaining("leads nowhere");
  }

  @Test
  void aLinkedFolderOutlivesOneOfItsFiles() throws IOException {
    BackupId first = backUp("monday", stored("sorted/1/1", 100), stored("sorted/1/2", 100));
    BackupId second = backUp("tuesday", fileOf(first, 0));
    Path folder = Path.of(where, BackupId.FILES, first.attempt());
    Files.createSymbolicLink(folder, Files.move(folder, scratch.resolve("other-disk")));

    repository.delete("monday");

    assertThat(repository.prune()).isEqualTo(1);
    assertThat(repository.verify(second, _ -> {})).isEmpty();
  }

  @Test
  void aHeaderOrManifestOfAnImpossibleLengthIsRefusedUnread() throws IOException {
    BackupId id = backUp("monday", stored("sorted/1/1", 100));
    setLength(id.headerKey(), 1 << 20);
    setLength(id.manifestKey(), Runtime.getRuntime().maxMemory() / 4);
    var unread =
        new BackupRepository(
            new ForwardingStore(repository.objects().store()) {
              @Override
              public InputStream open(String key) {
                throw new AssertionError("it reads " + key);
              }
            });

    assertThatThrownBy(() -> unread.find("monday"))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining(id.headerKey());
    assertThatThrownBy(() -> unread.manifest(id))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining(id.manifestKey());
  }

  private void setLength(String key, long bytes) throws IOException {
    try (var file = new RandomAccessFile(Path.of(where, key).toFile(), "rw")) {
      file.setLength(bytes);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"data", "data/copies/new", "link/new", "cluster/nodes/server-1", "cluster/tls"})
  void nothingIsWrittenIntoANodesOwnFolder(String place) throws IOException {
    for (String file :
        List.of("data/format", "data/lock", "data/copies/1", "cluster/cluster.json")) {
      Files.createDirectories(scratch.resolve(file).getParent());
      Files.createFile(scratch.resolve(file));
    }
    Files.createSymbolicLink(scratch.resolve("link"), scratch.resolve("data/copies"));
    where = scratch.resolve(place).toString();
    repository = new BackupLocation(where).open();

    assertThatThrownBy(() -> backUp("monday"))
        .hasMessageContaining("belongs to the cluster's nodes");
    assertThat(Path.of(where, BackupId.BACKUPS)).doesNotExist();
  }

  @Test
  void aMisspeltFolderIsNotTakenForAnEmptyOne() {
    assertThatThrownBy(repository::list).hasMessageContaining("no such folder");
  }

  @Test
  void anErrorOfANetworkFileSystemIsWorthAnotherTry() {
    assertThat(BackupException.mayPass(new FileSystemException("f", null, "Stale file handle")))
        .isTrue();
    assertThat(BackupException.mayPass(new AccessDeniedException("f"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "s3://id:secret@bucket/x", "s3://bucket?key=secret", "s3:/bucket", "gs://b/x"})
  void aPlaceWithCredentialsOrAnUnknownSchemeIsRefusedAndNotRepeated(String typed) {
    assertThatThrownBy(() -> BackupLocation.parse(typed))
        .hasMessageContaining("s3://BUCKET/PREFIX")
        .hasMessageNotContaining("secret");
  }
}
