package io.refloat.backup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExclusiveNamingTest {
  @Test
  void withoutHardLinksAWriterThatIsHeldUpAfterItsLastLookReplacesNothing(@TempDir Path folder)
      throws IOException {
    Path manifest = folder.resolve("1.manifest");
    Path unrelated = draft(folder.resolve("1.header"), "other");
    var heldUp =
        new WithoutLinks() {
          @Override
          void rename(Path draft, Path target) throws IOException {
            new WithoutLinks().nameIfAbsent(draft(target, "successor's"), target);
            Files.move(draft, target, ATOMIC_MOVE);
          }
        };

    var failure = catchIOException(() -> heldUp.nameIfAbsent(draft(manifest, "late"), manifest));

    assertThat(manifest).hasContent("successor's");
    assertThat(BackupException.mayPass(failure)).isTrue();
    assertThat(unrelated).exists();
  }

  private static Path draft(Path target, String text) throws IOException {
    return Files.writeString(ExclusiveNaming.newDraftFor(target), text);
  }

  private static class WithoutLinks extends ExclusiveNaming {
    @Override
    void link(Path draft, Path target) throws IOException {
      throw new FileSystemException(target.toString(), null, "Operation not permitted");
    }
  }
}
