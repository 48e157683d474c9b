package io.refloat.shard;

import io.refloat.shard.file.ReadScope;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;

/**
 * The rows that a change is reading without the shard's lock, because that takes too long or too
 * much memory. No other change may touch such a row meanwhile. Those that wait take turns in order,
 * so a slow change gets through however busy its row is.
 */
final class RowClaims {
  private static final CompletableFuture<Void> NOBODY = CompletableFuture.completedFuture(null);

  /** Each completes when that turn, and every turn before it, is over. */
  private final Map<ByteBuffer, CompletableFuture<Void>> lastInLine = new ConcurrentHashMap<>();

  private final Set<ByteBuffer> claimed = ConcurrentHashMap.newKeySet();

  private final Lock shardLock;

  RowClaims(Lock shardLock) {
    this.shardLock = shardLock;
  }

  /** Under the shard's lock, a no holds until that is released. */
  boolean isClaimed(byte[] row) {
    return !claimed.isEmpty() && claimed.contains(ByteBuffer.wrap(row));
  }

  /** Waits for its turn at the row, though not past the deadline of {@code scope}. */
  <T> T whileClaimed(byte[] row, ReadScope scope, Supplier<T> work) {
    ByteBuffer key = ByteBuffer.wrap(row);
    var over = new CompletableFuture<Void>();
    CompletableFuture<Void> before = lastInLine.put(key, over);
    try {
      if (before != null) {
        scope.awaitEmptyHanded(before);
      }
      return claim(key, work);
    } finally {
      (before == null ? NOBODY : before)
          .thenRun(
              () -> {
                lastInLine.remove(key, over);
                over.complete(null);
              });
    }
  }

  private <T> T claim(ByteBuffer key, Supplier<T> work) {
    shardLock.lock();
    try {
      claimed.add(key);
    } finally {
      shardLock.unlock();
    }
    try {
      return work.get();
    } finally {
      claimed.remove(key);
    }
  }
}
