package io.refloat.fileservice.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLogDirectorySyncTest {
  @Test
  void theDirectoryIsSyncedOnceForEachFileThatTheLogBegins(@TempDir Path root) throws IOException {
    var folder = new RaftFolder(root);
    Files.createDirectories(folder.files());
    var names = new RaftLogDirectorySync(folder);

    Files.createFile(folder.file("log_inprogress_0"));
    assertThat(names.syncThrough(1)).isTrue();
    assertThat(names.syncThrough(1)).isFalse();

    Files.move(folder.file("log_inprogress_0"), folder.file("log_0-9"));
    assertThat(names.syncThrough(1)).isTrue();
    Files.createFile(folder.file("log_inprogress_10"));
    assertThat(names.syncThrough(1)).isTrue();
    assertThat(names.syncThrough(1)).isFalse();

    Files.delete(folder.file("log_inprogress_10"));
    Files.createFile(folder.file("log_inprogress_10"));
    assertThat(names.syncThrough(2)).isTrue();
  }
}
