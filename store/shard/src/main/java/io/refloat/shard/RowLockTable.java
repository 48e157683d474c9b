package io.refloat.shard;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.file.ReadScope;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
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
final class RowLockTable {
  private static final class Turn {
    final CompletableFuture<Void> come = new CompletableFuture<>();
  }

  /** Guarded by this. */
  private final Map<ByteBuffer, SequencedSet<Turn>> lines = new HashMap<>();

  private final Set<ByteBuffer> claimed = ConcurrentHashMap.newKeySet();

  private final Lock shardLock;

  RowLockTable(Lock shardLock) {
    this.shardLock = shardLock;
  }

  /** Under the shard's lock, a no holds until that is released. */
  boolean isClaimed(byte[] row) {
    return !claimed.isEmpty() && claimed.contains(ByteBuffer.wrap(row));
  }

  /** Waits for its turn at the row, though not past the deadline of {@code scope}. */
  <T> T whileClaimed(byte[] row, ReadScope scope, Supplier<T> work) {
    ByteBuffer key = ByteBuffer.wrap(row);
    var turn = new Turn();
    boolean first = join(key, turn);
    try {
      if (!first) {
        scope.awaitEmptyHanded(turn.come);
      }
      return claim(key, work);
    } finally {
      leave(key, turn).ifPresent(next -> next.come.complete(null));
    }
  }

  /** Returns whether it is the first in line. */
  private synchronized boolean join(ByteBuffer key, Turn turn) {
    SequencedSet<Turn> line = lines.computeIfAbsent(key, _ -> new LinkedHashSet<>());
    line.add(turn);
    return line.size() == 1;
  }

  /** Returns the turn that is now the first. One that gives up waiting leaves nothing behind. */
  private synchronized Optional<Turn> leave(ByteBuffer key, Turn turn) {
    SequencedSet<Turn> line = requireNonNull(lines.get(key));
    line.remove(turn);
    if (line.isEmpty()) {
      lines.remove(key);
      return Optional.empty();
    }
    return Optional.of(line.getFirst());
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
