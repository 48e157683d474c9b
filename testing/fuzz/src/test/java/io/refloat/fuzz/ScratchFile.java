package io.refloat.fuzz;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** For the decoders that read only from a disk. */
public final class ScratchFile {
  private static final Path IN_MEMORY = Path.of("/dev/shm");

  private ScratchFile() {}

  /** In memory where that can be had, since those decoders sync. It is deleted at exit. */
  public static Path create() {
    try {
      Path file = Files.createTempFile(parent(), "refloat-fuzz", "");
      file.toFile().deleteOnExit();
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same for a folder that will hold these files. */
  public static Path createFolderFor(String... names) {
    try {
      Path folder = Files.createTempDirectory(parent(), "refloat-fuzz");
      folder.toFile().deleteOnExit();
      for (String name : names) {
        folder.resolve(name).toFile().deleteOnExit();
      }
      return folder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path parent() {
    return Files.isWritable(IN_MEMORY) ? IN_MEMORY : Path.of(System.getProperty("java.io.tmpdir"));
  }
}
