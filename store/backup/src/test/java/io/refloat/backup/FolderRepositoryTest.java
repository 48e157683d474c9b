package io.refloat.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
  void pruningTheWrongFolderDeletesNothingOfSomebodyElses() throws IOException {
    Path own = Files.createFile(Files.createDirectory(scratch.resolve("files")).resolve("notes"));
    try (var repository = BackupLocation.parse(scratch.toString()).open()) {
      assertThat(repository.prune()).isZero();
    }
    assertThat(own).exists();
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
