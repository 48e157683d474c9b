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
      Path file =
          Files.isWritable(IN_MEMORY)
              ? Files.createTempFile(IN_MEMORY, "refloat-fuzz", "")
              : Files.createTempFile("refloat-fuzz", "");
      file.toFile().deleteOnExit();
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
