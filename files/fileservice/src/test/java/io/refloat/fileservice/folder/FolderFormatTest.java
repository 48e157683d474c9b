package io.refloat.fileservice.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Deadline;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.VersionRange;
import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.catalog.LocalCatalog;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderFormatTest {
  private static final int LATER_THAN_ANY = 999;

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {0, 2, LATER_THAN_ANY})
  void aCatalogMemberRefusesAnotherFormatBeforeItWritesAnything(int format) throws IOException {
    try (var catalog = LocalCatalog.started(root, 1)) {
      Address member = catalog.members().getFirst();
      catalog.create("file");
      catalog.stopAll();

      assertRefused(catalog.diskOf(member), format, () -> catalog.start(member));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, LATER_THAN_ANY})
  void aFileNodeRefusesAnotherFormatBeforeItWritesAnything(int format) throws IOException {
    try (var service = new LocalFileService(root, 1, 1)) {
      LocalNode node = service.nodes().getFirst();
      node.close();

      assertRefused(node.folder(), format, node::start);
    }
  }

  @Test
  void aDamagedRecordOfTheFormatNeedsNoHuman() throws IOException {
    try (var catalog = LocalCatalog.started(root, 1)) {
      catalog.create("file");
      catalog.stopAll();

      Files.write(catalog.diskOf(catalog.members().getFirst()).resolve("format"), new byte[8]);

      assertThat(catalog.startAll().names()).containsExactly("file");
    }
  }

  @Test
  void foldersOfTheOldestFormatAreBarredToItsBuildOnlyOnceTheCatalogRuns() throws Exception {
    try (var service = new LocalFileService(LocalCatalog.started(root, 3), root, 1, 1)) {
      LocalCatalog catalog = service.catalog();
      LocalNode node = service.nodes().getFirst();
      Address member = catalog.members().getFirst();
      node.close();
      catalog.stopAll();
      var records =
          List.of(node.folder().resolve("format"), catalog.diskOf(member).resolve("format"));
      for (Path record : records) {
        Files.write(record, recordOf(3));
      }

      node.start();
      catalog.start(member);
      assertThat(catalog.hasJoined(member)).isFalse();
      records.forEach(record -> assertThat(record).hasBinaryContent(recordOf(3)));

      catalog.startAll();
      var deadline = Deadline.after(LocalCatalog.PATIENCE.toSeconds(), TimeUnit.SECONDS);
      for (Path record : records) {
        while (!Arrays.equals(
            Files.readAllBytes(record), recordOf(ClusterVersion.NEWEST.number()))) {
          assertThat(deadline.isExpired()).as("%s is never raised", record).isFalse();
          Thread.sleep(10);
        }
      }
    }
  }

  private static byte[] recordOf(int format) {
    return ByteBuffer.allocate(8).putInt(format).putInt(~format).array();
  }

  private static void assertRefused(Path folder, int format, Runnable start) throws IOException {
    Path record = folder.resolve("format");
    Files.deleteIfExists(record);
    if (format != 0) {
      Files.write(record, recordOf(format));
    }
    Map<Path, FileTime> before = lastChanges(folder);

    assertThatThrownBy(start::run)
        .hasMessageContaining(
            format == LATER_THAN_ANY
                ? "too old: it supports cluster version %s, and the cluster is at 999"
                    .formatted(VersionRange.OF_THIS_BUILD)
                : "of format " + format + ", which must be migrated");

    assertThat(lastChanges(folder)).isEqualTo(before);
  }

  private static Map<Path, FileTime> lastChanges(Path folder) throws IOException {
    var times = new HashMap<Path, FileTime>();
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.toList()) {
        times.put(path, Files.getLastModifiedTime(path));
      }
    }
    return times;
  }
}
