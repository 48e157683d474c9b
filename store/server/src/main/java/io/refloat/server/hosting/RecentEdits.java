package io.refloat.server.hosting;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.refloat.protocol.Limits;
import io.refloat.shard.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A copy of a shard's edits since it was told to flush, for as long as they are few. If a close
 * follows, they can be handed over, and no last file need be written. For any thread.
 */
final class RecentEdits {
  private final List<byte[]> edits = new ArrayList<>();
  private long lastCounter;
  private long bytes;

  synchronized void add(Edit edit) {
    bytes += edit.bytes().length;
    lastCounter = edit.counter();
    if (bytes <= Limits.MAX_HANDOVER_BYTES) {
      edits.add(edit.bytes());
    } else {
      edits.clear();
    }
  }

  /** The edits after one counter and up to another, if there are some and all are here. */
  synchronized Optional<ByteString> between(long after, long through) {
    long count = through - after;
    if (through != lastCounter || count < 1 || count > edits.size()) {
      return Optional.empty();
    }
    List<byte[]> wanted = edits.subList(edits.size() - (int) count, edits.size());
    return Optional.of(
        UnsafeByteOperations.unsafeWrap(Bytes.concat(wanted.toArray(byte[][]::new))));
  }
}
