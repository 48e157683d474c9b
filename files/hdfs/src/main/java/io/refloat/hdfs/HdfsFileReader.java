package io.refloat.hdfs;

import io.refloat.hdfs.names.HdfsCall;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.InodeLocator;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.FileReader;
import io.refloat.storage.Locator;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.jspecify.annotations.Nullable;

/** Reads only at given positions, for which Hadoop's stream keeps no socket and needs no close. */
final class HdfsFileReader implements FileReader {
  private final StoreRoot root;
  private final StoragePath name;
  private final long inode;
  private final long length;
  private volatile @Nullable DFSInputStream stream;

  HdfsFileReader(StoreRoot root, StoragePath name, HdfsFileStatus status) {
    this.root = root;
    this.name = name;
    this.inode = status.getFileId();
    this.length = status.getLen();
  }

  @Override
  public long length() {
    return length;
  }

  @Override
  public Locator locator() {
    return new InodeLocator(inode).issueFor(name);
  }

  @Override
  public ByteBuffer read(long offset, int count) {
    Objects.checkFromIndexSize(offset, count, length);
    return HdfsCall.about(name, () -> ByteBuffer.wrap(fetch(offset, count)));
  }

  private byte[] fetch(long offset, int count) throws IOException {
    var bytes = new byte[count];
    try {
      DFSInputStream open = stream;
      if (open == null) {
        open = root.tree().client().open(HdfsTree.pathOf(inode));
        stream = open;
      }
      open.readFully(offset, bytes);
      return bytes;
    } catch (IOException e) {
      // A stream that has failed remembers the DataNodes that it gave up on.
      stream = null;
      if (HdfsCall.isAbsence(e)) {
        throw root.notFound(name);
      }
      throw e;
    }
  }
}
