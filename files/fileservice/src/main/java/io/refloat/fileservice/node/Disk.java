package io.refloat.fileservice.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** The calls through which a disk can be slow, full or broken. The defaults are the real disk. */
public interface Disk {
  Disk REAL = new Disk() {};

  /** Opens a file, or a folder in order to sync it. */
  default FileChannel open(Path path, OpenOption... options) throws IOException {
    return FileChannel.open(path, options);
  }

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

  /** How much of it to set aside against other programs that may fill it. */
  default long ballastBytes() {
    return 32 << 20;
  }

  /** The size of a disk, and how much of that can still be written. */
  record Space(long freeBytes, long totalBytes) {}
}
