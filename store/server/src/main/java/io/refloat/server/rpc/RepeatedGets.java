package io.refloat.server.rpc;

import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets like gets of one call share a read, as those of a hot row are. All had arrived before it was
 * made, and none is answered before it is confirmed, so it lies within the time of each. A get of a
 * later call may follow a write that this read has missed, and shares nothing. Thread-safe.
 */
final class RepeatedGets {
  /** A shared answer is not metered, so it must fit in what its call was admitted with. */
  private static final int BYTES_FOR_EACH_GET = 512;

  private static final int MOST_BYTES = ReadHandler.REPLY_BYTES / 4;

  private record Read(Get get, Supplier<Got> answer, int bytes) {}

  private final AtomicLong bytesLeft;
  private volatile @Nullable Read last;

  RepeatedGets(int gets) {
    bytesLeft = new AtomicLong(gets < 2 ? 0 : Math.min(gets * BYTES_FOR_EACH_GET, MOST_BYTES));
  }

  /** Null if it must be read. */
  @Nullable Supplier<Got> answerTo(Get get) {
    Read read = last;
    return read != null && areAlike(read.get, get) && bytesLeft.addAndGet(-read.bytes) >= 0
        ? read.answer
        : null;
  }

  /** {@code answer} gives {@code got}, with whatever must be awaited first. */
  void wasRead(Get get, Got got, Supplier<Got> answer) {
    if (!got.hasRefusal() && got.getRow().getSerializedSize() < bytesLeft.get()) {
      last = new Read(get, answer, got.getRow().getSerializedSize());
    }
  }

  private static boolean areAlike(Get one, Get other) {
    return one.getRow().equals(other.getRow())
        && (one.getTimeoutMillis() == other.getTimeoutMillis()
                ? one
                : one.toBuilder().setTimeoutMillis(other.getTimeoutMillis()).build())
            .equals(other);
  }
}
