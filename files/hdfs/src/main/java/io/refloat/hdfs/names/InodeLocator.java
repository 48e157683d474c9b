package io.refloat.hdfs.names;

import io.refloat.storage.Locator;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;

/** Says which file or log a name stood for. The NameNode never uses an inode's number twice. */
public record InodeLocator(long inode) {
  public Locator issueFor(StoragePath name) {
    return Locator.issue(name, ByteBuffer.allocate(Long.BYTES).putLong(inode).array());
  }

  /** Whether {@code locator} is sound, and was issued for something else that had this name. */
  public boolean contradicts(Locator locator, StoragePath name) {
    return locator.contentFor(name).isPresent() && !locator.equals(issueFor(name));
  }
}
