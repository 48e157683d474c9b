package io.refloat.fileservice.node;

import io.refloat.fileservice.folder.FileIo;
import java.nio.file.Path;

/** The calls through which a disk can be slow, full or broken. The defaults are the real disk. */
public interface Disk extends FileIo {
  Disk REAL = new Disk() {};

  /** Unlimited if the folder has gone, since making a copy brings it back. */
  default Space space(Path folder) {
    long total = folder.toFile().getTotalSpace();
    return total == 0
        ? new Space(Long.MAX_VALUE / 2, Long.MAX_VALUE / 2)
        : new Space(folder.toFile().getUsableSpace(), total);
  }

  /** How much of it to set aside against other programs that may fill it. */
  default long ballastBytes() {
    return 32 << 20;
  }

  /** The size of a disk, and how much of that can still be written. */
  record Space(long freeBytes, long totalBytes) {}
}
