package io.refloat.hdfs;

import io.refloat.hdfs.names.HdfsCall;
import io.refloat.hdfs.names.InodeLocator;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.FileWriter;
import io.refloat.storage.Locator;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import io.refloat.storage.StorageSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.io.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a file in the staging directory, and commits it by a rename. */
final class HdfsFileWriter implements FileWriter {
  private static final Logger log = LoggerFactory.getLogger(HdfsFileWriter.class);

  /** A DataNode sets a whole block aside for every open file, and most of ours are small. */
  private static final long BLOCK_BYTES = 32 << 20;

  private final StoreRoot root;
  private final StoragePath name;
  private final HdfsSpace space;
  private final String staged;
  private final DFSOutputStream out;
  private long written;
  private boolean over;

  HdfsFileWriter(StoreRoot root, StoragePath name, HdfsSpace space) throws IOException {
    this.space = space;
    this.root = root;
    this.name = name;
    this.staged = root.stagingPath();
    this.out = root.tree().create(staged, BLOCK_BYTES);
  }

  @Override
  public void write(ByteBuffer bytes) {
    written += bytes.remaining();
    StorageSpace now = space.get();
    if (now.level() == StorageSpace.Level.EXHAUSTED && written > StorageSpace.SMALL_FILE_BYTES) {
      throw new StorageException(Reason.FULL, "no room for " + name + ": " + now.detail());
    }
    var copy = new byte[bytes.remaining()];
    bytes.get(copy);
    try {
      out.write(copy);
    } catch (IOException e) {
      throw HdfsCall.failure(name, e);
    }
  }

  @Override
  public Locator commit() {
    return HdfsCall.about(
        name,
        () -> {
          out.hflush();
          root.tree().requireEnoughCopies(out.getCurrentBlockReplication());
          out.close();
          boolean published = root.publish(staged, name);
          over = true;
          if (!published) {
            throw new StorageException(Reason.ALREADY_EXISTS, name + " exists already");
          }
          return new InodeLocator(out.getFileId()).issueFor(name);
        });
  }

  @Override
  public void close() {
    if (over) {
      return;
    }
    over = true;
    IOUtils.closeStream(out);
    try {
      root.tree().delete(staged);
    } catch (IOException e) {
      log.warn("The discarded {} stays in {} for now: {}", name, staged, e.toString());
    }
  }
}
