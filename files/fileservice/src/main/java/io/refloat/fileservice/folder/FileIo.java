package io.refloat.fileservice.folder;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** Calls on files, which tests and simulations replace. The defaults are the real ones. */
public interface FileIo {
  FileIo SYSTEM = new FileIo() {};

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
}
