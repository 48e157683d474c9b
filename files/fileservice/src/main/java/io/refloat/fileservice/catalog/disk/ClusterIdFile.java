package io.refloat.fileservice.catalog.disk;

import io.refloat.protocol.ClusterBinding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Says which cluster a member's directory belongs to. It lies outside the log, so that it is known
 * before anything is asked of the other members or offered to them.
 */
record ClusterIdFile(Path path) {
  private static final int BYTES = 2 * Long.BYTES;

  /** {@code UNKNOWN} on a new disk, and on a bad one, which must not need a human. */
  long read() {
    try {
      byte[] bytes = Files.readAllBytes(path);
      long id = bytes.length == BYTES ? ByteBuffer.wrap(bytes).getLong() : ClusterBinding.UNKNOWN;
      return Arrays.equals(bytes, encode(id)) ? id : ClusterBinding.UNKNOWN;
    } catch (IOException e) {
      return ClusterBinding.UNKNOWN;
    }
  }

  /** Durable on return. A write that is torn reads as none. */
  void write(long id) throws IOException {
    Files.write(path, encode(id));
    DurableFiles.sync(path);
    DurableFiles.sync(path.resolveSibling("."));
  }

  /** The id, and its complement as a check. */
  private static byte[] encode(long id) {
    return ByteBuffer.allocate(BYTES).putLong(id).putLong(~id).array();
  }
}
