package io.refloat.fileservice.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.catalog.LocalCatalog;
import io.refloat.protocol.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderFormatTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {0, FolderFormat.CURRENT + 1})
  void aCatalogMemberRefusesAnotherFormatBeforeItWritesAnything(int format) throws IOException {
    try (var catalog = LocalCatalog.started(root, 1)) {
      Address member = catalog.members().getFirst();
      catalog.create("file");
      catalog.stopAll();

      assertRefused(catalog.diskOf(member), format, () -> catalog.start(member));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, FolderFormat.CURRENT + 1})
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

  private static void assertRefused(Path folder, int format, Runnable start) throws IOException {
    Path record = folder.resolve("format");
    Files.deleteIfExists(record);
    if (format != 0) {
      Files.write(record, ByteBuffer.allocate(8).putInt(format).putInt(~format).array());
    }
    Map<Path, FileTime> before = lastChanges(folder);

    assertThatThrownBy(start::run)
        .hasMessageContaining("of format " + format)
        .hasMessageContaining("only format " + FolderFormat.CURRENT);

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
