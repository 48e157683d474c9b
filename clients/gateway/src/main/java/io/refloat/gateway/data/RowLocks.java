package io.refloat.gateway.data;

import com.google.protobuf.ByteString;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;

/**
 * Has this gateway's transactions on one row take turns, where they would otherwise keep making
 * each other begin again. No right answer depends on it, so a turn that lasts, as one does whose
 * caller has fallen silent, lets the next begin beside it.
 */
final class RowLocks {
  private static final Duration LONGEST_TURN = Duration.ofSeconds(1);

  private final ConcurrentMap<Key, CompletableFuture<Boolean>> lastTurns =
      new ConcurrentHashMap<>();
  private final Environment environment;

  private record Key(String table, ByteString row) {}

  RowLocks(Environment environment) {
    this.environment = environment;
  }

  /** The wait also ends at {@code givenUp}, which {@code work} must then notice. */
  <T> T holding(String table, ByteString row, CompletableFuture<?> givenUp, Supplier<T> work) {
    var key = new Key(table, row);
    var turn = new CompletableFuture<Boolean>();
    CompletableFuture<Boolean> before =
        Objects.requireNonNullElse(
            lastTurns.put(key, turn), CompletableFuture.completedFuture(true));
    CompletableFuture.anyOf(before, givenUp).join();
    Runnable handOn =
        () -> {
          lastTurns.remove(key, turn);
          turn.complete(true);
        };
    Environment.Alarm limit = environment.after(LONGEST_TURN, handOn);
    try {
      return work.get();
    } finally {
      limit.cancel();
      // On a thread of its own, or a long queue of calls that have ended would overflow the stack.
      var _ = before.thenRunAsync(handOn, task -> environment.start("row-turn", task));
    }
  }
}
