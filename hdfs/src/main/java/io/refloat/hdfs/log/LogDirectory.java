package io.refloat.hdfs.log;

import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/**
 * A log's directory, whose one child holds the segments and is called {@code open} or {@code
 * fenced}. The writer adds and deletes segments only under {@code open}, so renaming that ends both
 * at one instant. It is reached by its inode, so a later log of the same name is never mistaken for
 * it.
 */
public record LogDirectory(StoreRoot root, StoragePath name, long inode) {
  private static final String OPEN = "/open";
  private static final String FENCED = "/fenced";

  /** The segments in order, at one moment. */
  record Listing(List<SegmentFile> segments, boolean fenced) {}

  /** Takes {@code name} for an empty log, unless it is taken. */
  public static Optional<LogDirectory> create(StoreRoot root, StoragePath name, boolean fenced)
      throws IOException {
    String staged = root.stagingPath();
    root.tree().mkdir(staged);
    root.tree().mkdir(staged + (fenced ? FENCED : OPEN));
    long inode =
        root.tree()
            .stat(staged)
            .orElseThrow(() -> new IOException(staged + " has gone"))
            .getFileId();
    return root.publish(staged, name)
        ? Optional.of(new LogDirectory(root, name, inode))
        : Optional.empty();
  }

  HdfsTree tree() {
    return root.tree();
  }

  Listing list() throws IOException {
    Optional<List<HdfsFileStatus>> open = tree().list(path(OPEN));
    Optional<List<HdfsFileStatus>> found = open.isPresent() ? open : tree().list(path(FENCED));
    if (found.isEmpty()) {
      throw root.notFound(name);
    }
    return new Listing(found.get().stream().map(SegmentFile::of).toList(), open.isEmpty());
  }

  /**
   * Moves a spare into the log. After an exception it may be called again, to learn the outcome.
   */
  void add(SegmentFile segment) throws IOException {
    String place = path(OPEN) + "/" + segment.name();
    if (tree().rename(segment.path(), place) != HdfsTree.Renamed.DONE
        && !tree().syncEditLog(place)) {
      requireOpen();
      throw new StorageException(Reason.UNAVAILABLE, "a new segment of " + name + " has gone");
    }
  }

  void drop(SegmentFile segment) throws IOException {
    if (!tree().delete(path(OPEN) + "/" + segment.name())) {
      requireOpen();
    }
  }

  void requireOpen() throws IOException {
    if (tree().stat(path(OPEN)).isEmpty()) {
      throw new StorageException(Reason.FENCED, name + " has been fenced");
    }
  }

  /** Does nothing if the log is fenced or deleted already. */
  void markFenced() throws IOException {
    tree().rename(path(OPEN), path(FENCED));
  }

  /** Says whether it is fenced, and makes sure that no restart of the NameNode forgets it. */
  boolean confirmFenced() throws IOException {
    return tree().syncEditLog(path(FENCED));
  }

  private String path(String state) {
    return HdfsTree.pathOf(inode) + state;
  }
}
