package io.refloat.server.hosting;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.refloat.shard.Edit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * A copy of a shard's edits since it was told to flush, for as long as they are few. If a close
 * follows, they can be handed over, and no last file need be written. For any thread.
 */
final class RecentEdits {
  private static final int HEAP_BESIDE_AN_EDIT = 32;

  private final RecentEditsPool pool;
  private final Deque<byte[]> edits = new ArrayDeque<>();
  private long lastCounter;
  private long bytes;
  private volatile boolean isDropped;

  RecentEdits(RecentEditsPool pool) {
    this.pool = pool;
  }

  void add(Edit edit) {
    if (!isDropped) {
      append(edit);
      pool.shrink();
    }
  }

  private synchronized void append(Edit edit) {
    if (isDropped || bytes + edit.bytes().length > pool.mostBytesOfOne()) {
      drop();
      return;
    }
    edits.add(edit.bytes());
    lastCounter = edit.counter();
    bytes += edit.bytes().length;
    pool.count(edit.bytes().length + HEAP_BESIDE_AN_EDIT);
  }

  /** The edits after one counter and up to another, if there are some and all are here. */
  synchronized Optional<ByteString> between(long after, long through) {
    long count = through - after;
    if (through != lastCounter || count < 1 || count > edits.size()) {
      return Optional.empty();
    }
    byte[][] wanted = edits.stream().skip(edits.size() - count).toArray(byte[][]::new);
    return Optional.of(UnsafeByteOperations.unsafeWrap(Bytes.concat(wanted)));
  }

  synchronized void forgetThrough(long counter) {
    while (!edits.isEmpty() && lastCounter - edits.size() < counter) {
      int length = edits.remove().length;
      bytes -= length;
      pool.count(-length - HEAP_BESIDE_AN_EDIT);
    }
  }

  synchronized void drop() {
    isDropped = true;
    forgetThrough(lastCounter);
    pool.remove(this);
  }
}
