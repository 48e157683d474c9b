package io.refloat.fileservice.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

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

  /** The size of a disk, and how much of that can still be written. */
  record Space(long freeBytes, long totalBytes) {}
}
