package io.refloat.fileservice.catalog.raft;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.refloat.fileservice.catalog.disk.RaftFolder;
import io.refloat.fileservice.catalog.disk.SnapshotFile;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.ReadFileReply;
import io.refloat.protocol.files.group.ReadFileRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Copies the snapshot and log of a member that may be running. The caller verifies the result: a
 * log that was purged meanwhile leaves a gap, and one that was being appended to, a torn tail.
 */
record FolderCopy(RaftPeers peers, Address source, RaftFolder into, BooleanSupplier cancelled) {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final int TRIES_FOR_THE_LOG = 5;

  /** The source's side. */
  static ReadFileReply serve(RaftFolder folder, ReadFileRequest request) throws IOException {
    try (InputStream in = Files.newInputStream(folder.file(request.getName()))) {
      in.skipNBytes(request.getOffset());
      byte[] chunk = in.readNBytes(CHUNK_BYTES);
      return ReadFileReply.newBuilder()
          .setContent(UnsafeByteOperations.unsafeWrap(chunk))
          .setMore(chunk.length == CHUNK_BYTES)
          .build();
    }
  }

  /**
   * Keeps {@code ours}, a snapshot that has been verified, if the source's log reaches back to it.
   */
  void run(@Nullable SnapshotFile ours) throws IOException {
    List<String> names = peers.listFiles(source);
    List<String> snapshots = names.stream().filter(RaftFolder::isSnapshot).toList();
    if (ours != null
        && names.stream().anyMatch(name -> RaftFolder.isLogFrom(name, ours.last().index()))) {
      Files.createLink(into.files().resolve(ours.path().getFileName()), ours.path());
    } else if (!snapshots.isEmpty()) {
      copy(snapshots.getLast());
    }
    for (int tries = 1; ; tries++) {
      try {
        copyLog();
        return;
      } catch (IOException e) {
        // A busy source renames its open file now and then. That must not cost the snapshot.
        if (tries == TRIES_FOR_THE_LOG
            || Status.fromThrowable(e).getCode() != Status.Code.ABORTED) {
          throw e;
        }
      }
    }
  }

  private void copyLog() throws IOException {
    for (String name : into.names()) {
      if (RaftFolder.isLog(name)) {
        Files.delete(into.file(name));
      }
    }
    // In reverse order of name, so that the open file, whose name is the first to go, comes first.
    List<String> names =
        peers.listFiles(source).stream().filter(RaftFolder::isLog).toList().reversed();
    var checksums = new HashMap<String, Long>();
    for (String name : names) {
      checksums.put(name, copy(name));
    }
    // A follower may rewrite its log's tail under the same names, and we must not mix two tails.
    for (String name : names) {
      if (!RaftFolder.isOpenLog(name)
          && !Objects.equals(checksums.get(name), read(name, OutputStream.nullOutputStream()))) {
        throw new IOException(name + " changed while it was being copied");
      }
    }
  }

  private long copy(String name) throws IOException {
    try (OutputStream out = Files.newOutputStream(into.file(name))) {
      return read(name, out);
    }
  }

  private long read(String name, OutputStream out) throws IOException {
    var checksum = new CRC32C();
    long offset = 0;
    for (boolean more = true; more; ) {
      if (cancelled.getAsBoolean()) {
        throw new InterruptedIOException("the member is closing");
      }
      ReadFileReply chunk = peers.readFile(source, name, offset);
      chunk.getContent().writeTo(out);
      checksum.update(chunk.getContent().asReadOnlyByteBuffer());
      offset += chunk.getContent().size();
      more = chunk.getMore();
    }
    return checksum.getValue();
  }
}
