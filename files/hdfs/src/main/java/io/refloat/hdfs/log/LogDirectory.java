package io.refloat.hdfs.log;

import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/**
 * A log's directory, whose one child holds the segments and is named for the log's {@link State}.
 * Segments are added and deleted by paths that name a state, so renaming the child ends that at one
 * instant. It is reached by its inode, so a later log of the same name is never mistaken for it.
 */
public record LogDirectory(StoreRoot root, StoragePath name, long inode) {
  /** A log goes through these in order. */
  enum State {
    /** The writer adds and deletes segments. */
    OPEN,
    /** Fences recover the segments that are not closed. */
    FENCED,
    /** Nothing changes any more. */
    SEALED;

    private String child() {
      return "/" + name().toLowerCase(Locale.ROOT);
    }
  }

  /** The segments in order, at one moment. One that was recovered is given in that form. */
  record Listing(List<SegmentFile> segments, boolean fenced) {}

  /** Takes {@code name} for an empty log, unless it is taken. */
  public static Optional<LogDirectory> create(StoreRoot root, StoragePath name, boolean fenced)
      throws IOException {
    String staged = root.stagingPath();
    LogDirectory log = stage(root, staged, name, fenced);
    return root.publish(staged, name) ? Optional.of(log) : Optional.empty();
  }

  /** An empty log at the path {@code staged}, which has yet to be given its name. */
  static LogDirectory stage(StoreRoot root, String staged, StoragePath name, boolean fenced)
      throws IOException {
    root.tree().mkdir(staged);
    root.tree().mkdir(staged + (fenced ? State.SEALED : State.OPEN).child());
    long inode =
        root.tree()
            .stat(staged)
            .orElseThrow(() -> new IOException(staged + " has gone"))
            .getFileId();
    return new LogDirectory(root, name, inode);
  }

  HdfsTree tree() {
    return root.tree();
  }

  Listing list() throws IOException {
    for (State state : State.values()) {
      Optional<List<HdfsFileStatus>> files = tree().list(path(state));
      if (files.isPresent()) {
        return new Listing(segmentsAmong(files.get()), state != State.OPEN);
      }
    }
    throw root.notFound(name);
  }

  /** A recovered file counts only beside the writer's, as it may have come after a trim. */
  private static List<SegmentFile> segmentsAmong(List<HdfsFileStatus> files) {
    var segments = new ArrayList<SegmentFile>();
    for (HdfsFileStatus status : files) {
      SegmentFile file = SegmentFile.of(status);
      if (!file.recovered()) {
        segments.add(file);
      } else if (!segments.isEmpty() && segments.getLast().number() == file.number()) {
        segments.set(segments.size() - 1, file);
      }
    }
    return segments;
  }

  /**
   * Moves a spare into the log. After an exception it may be called again, to learn the outcome.
   */
  void add(SegmentFile segment) throws IOException {
    String place = path(State.OPEN) + "/" + segment.name();
    if (tree().rename(segment.path(), place) != HdfsTree.Renamed.DONE
        && !tree().syncEditLog(place)) {
      requireOpen();
      throw new StorageException(Reason.UNAVAILABLE, "a new segment of " + name + " has gone");
    }
  }

  /** Lets the staged file stand for {@code segment}, unless another does or the state has ended. */
  void addRecovered(State state, SegmentFile segment, String staged) throws IOException {
    String folder = path(state) + "/";
    if (tree().rename(staged, folder + segment.recoveredName()) != HdfsTree.Renamed.DONE) {
      // Not by its inode, in case the NameNode has answered a repetition of the rename.
      tree().delete(staged);
    } else if (tree().stat(folder + segment.name()).isEmpty()) {
      tree().delete(folder + segment.recoveredName());
    }
  }

  void drop(SegmentFile segment) throws IOException {
    if (!tree().delete(path(State.OPEN) + "/" + segment.name())) {
      requireOpen();
    }
    tree().delete(path(State.OPEN) + "/" + segment.recoveredName());
  }

  void requireOpen() throws IOException {
    if (tree().stat(path(State.OPEN)).isEmpty()) {
      throw new StorageException(Reason.FENCED, name + " has been fenced");
    }
  }

  /** Does nothing if the log is fenced or deleted already. */
  void markFenced() throws IOException {
    tree().rename(path(State.OPEN), path(State.FENCED));
  }

  /** Does nothing unless the log is fenced, and not yet sealed. */
  void markSealed() throws IOException {
    tree().rename(path(State.FENCED), path(State.SEALED));
  }

  /** Says whether it is in that state, and makes sure that the NameNode forgets nothing so far. */
  boolean confirm(State state) throws IOException {
    return tree().syncEditLog(path(state));
  }

  /** Whether an operator has said to settle for what can be read of the log. */
  boolean isLossAccepted() throws IOException {
    return tree().stat(acceptance()).isPresent();
  }

  /** For the end of an error's message. */
  String howToAcceptLoss() {
    return "'hdfs dfs -mkdir %s' settles for what is left, which may lack acknowledged writes"
        .formatted(acceptance());
  }

  private String acceptance() {
    return HdfsTree.pathOf(inode) + "/accept-loss";
  }

  private String path(State state) {
    return HdfsTree.pathOf(inode) + state.child();
  }
}
