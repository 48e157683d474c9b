package io.refloat.fileservice.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The calls through which a disk can be slow, full or broken. The defaults are the real disk. */
public interface Disk {
  Disk REAL = new Disk() {};

  default int read(FileChannel file, ByteBuffer into, long offset) throws IOException {
    return file.read(into, offset);
  }

  default int write(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
    return file.write(bytes, offset);
  }

  /** Makes a file's bytes and size durable, or a folder's names. */
  default void sync(FileChannel file) throws IOException {
    file.force(false);
  }

  /** Unlimited if the folder has gone, since making a copy brings it back. */
  default Space space(Path folder) {
    long total = folder.toFile().getTotalSpace();
    return total == 0
        ? new Space(Long.MAX_VALUE / 2, Long.MAX_VALUE / 2)
        : new Space(folder.toFile().getUsableSpace(), total);
  }

  /** The size of a disk, and how much of that can still be written. */
  record Space(long freeBytes, long totalBytes) {}
}
