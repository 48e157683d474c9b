package io.refloat.fileservice.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
import io.refloat.fileservice.catalog.LocalCatalog;
import io.refloat.fileservice.folder.FolderFormat;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages, in every place, the files that a real member has left. */
class DamagedFilesTest {
  private static final List<Address> GROUP = Address.parseAll("a:1,b:1,c:1");
  private static final Map<String, byte[]> WHOLE = new TreeMap<>();

  @TempDir Path root;

  @BeforeAll
  static void runAMember(@TempDir Path scratch) throws IOException {
    try (var catalog = new LocalCatalog(scratch, 1, s -> s.withSnapshotEvery(80)).startAll()) {
      Path directory = catalog.diskOf(catalog.members().getFirst());
      var folder = new RaftFolder(directory.resolve("raft-1"));
      IntStream.range(0, 100).forEach(i -> catalog.create("file-" + i));
      await()
          .atMost(LocalCatalog.PATIENCE)
          .until(() -> folder.names().stream().anyMatch(RaftFolder::isSnapshot));
      catalog.stopAll();
      folder.recover(true);
      for (String name : folder.names()) {
        WHOLE.put(name, Files.readAllBytes(folder.file(name)));
      }
    }
  }

  @Test
  void everyCutAndEveryFlippedBitOfASnapshotIsAClearError() throws IOException {
    byte[] whole = Objects.requireNonNull(WHOLE.get(nameOf(RaftFolder::isSnapshot)));
    Path file = root.resolve("snapshot");

    for (int at = 0; at < whole.length; at++) {
      for (byte[] damaged : List.of(Arrays.copyOf(whole, at), flipped(whole, at))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> SnapshotFile.check(file))
            .isInstanceOf(IOException.class)
            .hasMessageContaining("is damaged");
        Files.delete(file);
      }
    }
  }

  @Test
  void aTailTornByAPowerCutIsCutOffEvenOnTheOnlyMember() throws IOException {
    RaftFolder folder = restore();
    long lastIndex = folder.recover(true).last().index();
    String open = nameOf(RaftFolder::isOpenLog);
    byte[] whole = Objects.requireNonNull(WHOLE.get(open));

    for (int lost = 5; lost < 40; lost += 5) {
      byte[] torn = Arrays.copyOf(Arrays.copyOf(whole, whole.length - lost), whole.length + 4096);
      Files.write(folder.file(open), torn);

      assertThat(folder.recover(true).last().index()).isEqualTo(lastIndex - 1);
    }
  }

  @Test
  void overruledEntriesThatAPowerCutBroughtBackAreCutOffAgain() throws IOException {
    RaftFolder folder = restore();
    long lastIndex = folder.recover(true).last().index();
    RaftLogFile open = RaftLogFile.at(folder.file(nameOf(RaftFolder::isOpenLog))).orElseThrow();
    Path renamed = folder.file("log_" + open.firstIndex() + "-" + (lastIndex - 1));
    long bytes = Files.size(Files.move(open.path(), renamed));

    assertThat(folder.recover(true).last().index()).isEqualTo(lastIndex - 1);
    assertThat(Files.size(renamed)).isLessThan(bytes);
  }

  @Test
  void damageAnywhereInAClosedLogFileIsAClearError() throws IOException {
    RaftFolder folder = restore();
    String closed = nameOf(name -> RaftFolder.isLog(name) && !RaftFolder.isOpenLog(name));
    byte[] whole = Objects.requireNonNull(WHOLE.get(closed));

    for (int at = 0; at < whole.length; at += 97) {
      Files.write(folder.file(closed), flipped(whole, at));

      assertThatThrownBy(() -> folder.recover(false)).hasMessageContaining("is damaged");
    }
  }

  @Test
  void aLogThatDoesNotReachBackToTheSnapshotIsDamage() throws IOException {
    RaftFolder folder = restore();
    for (String name : folder.names()) {
      if (!RaftFolder.isOpenLog(name)) {
        Files.delete(folder.file(name));
      }
    }

    var version = new VersionGate(VersionRange.OF_THIS_BUILD);
    FolderFormat.record(root, version);
    try (var disk = new MemberDisk(root, GROUP, version)) {
      disk.inspect();

      assertThat(disk.standing().remembers()).isFalse();
      assertThat(disk.damage()).get().asString().contains("lacks the log before");
    }
  }

  @Test
  void aSnapshotThatWasNamedInALocalesOwnDigitsIsFound() throws IOException {
    RaftFolder folder = restore();
    RaftFolder.Contents whole = folder.recover(true);
    SnapshotFile snapshot = Objects.requireNonNull(whole.snapshot());
    String persian =
        String.format(Locale.forLanguageTag("fa-IR"), "snapshot_%019d", snapshot.last().index());
    Files.move(snapshot.path(), folder.files().resolve(persian));

    assertThat(folder.recover(true)).isEqualTo(whole);
  }

  private RaftFolder restore() throws IOException {
    var folder = new RaftFolder(root.resolve("raft-1"));
    Files.createDirectories(folder.files());
    folder.writeTerm(1);
    for (Map.Entry<String, byte[]> file : WHOLE.entrySet()) {
      Files.write(folder.file(file.getKey()), file.getValue());
    }
    return folder;
  }

  private static String nameOf(Predicate<String> kind) {
    return WHOLE.keySet().stream().filter(kind).findFirst().orElseThrow();
  }

  private static byte[] flipped(byte[] bytes, int at) {
    byte[] copy = bytes.clone();
    copy[at] ^= (byte) (1 << (at % 8));
    return copy;
  }
}
