package io.refloat.localcluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDiskTest {
  private static final String CONTENT = "acknowledged".repeat(100);

  @TempDir Path home;
  private NodeDisk disk;
  private Path file;

  @BeforeEach
  void writeAFile() throws IOException {
    disk = new NodeDisk(home.resolve("data"));
    file = Files.createDirectories(disk.path().resolve("deep")).resolve("file");
    Files.writeString(file, CONTENT);
  }

  @Test
  void aWipedDiskIsEmpty() throws IOException {
    disk.wipe();

    assertThat(disk.path()).isEmptyDirectory();
  }

  @Test
  void aRolledBackDiskForgetsAllThatFollowedTheSave() throws IOException {
    disk.save();
    Files.writeString(file, "newer");
    Path added = Files.writeString(disk.path().resolve("added"), "newer");

    disk.rollBack();

    assertThat(file).hasContent(CONTENT);
    assertThat(added).doesNotExist();
  }

  @Test
  void everyKindOfCorruptionChangesTheFile() throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      Files.writeString(file, CONTENT);

      assertThat(disk.corrupt(1, new SplittableRandom(seed))).isEqualTo(1);
      assertThat(Files.readAllBytes(file)).asString().isNotEqualTo(CONTENT);
    }
  }
}
