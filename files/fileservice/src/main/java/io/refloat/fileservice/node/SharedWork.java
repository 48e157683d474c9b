package io.refloat.fileservice.node;

import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.segment.SegmentId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Work on a whole copy, which on a slow disk outlasts any one call. A repeat of the call joins the
 * work, or gets its result if that came too late for the caller. Thread-safe.
 */
final class SharedWork<R> {
  private final Environment environment;
  private final Timeouts timeouts;
  private final Map<Key, CompletableFuture<R>> known = new ConcurrentHashMap<>();

  private record Key(SegmentId segment, long length) {}

  SharedWork(Environment environment, Timeouts timeouts) {
    this.environment = environment;
    this.timeouts = timeouts;
  }

  /** The result of {@code work} on a copy's first {@code length} bytes. */
  CompletableFuture<R> join(SegmentId segment, long length, Supplier<CompletableFuture<R>> work) {
    var key = new Key(segment, length);
    var result = new CompletableFuture<R>();
    CompletableFuture<R> earlier = known.putIfAbsent(key, result);
    if (earlier != null) {
      return earlier.copy();
    }
    long start = environment.nanos();
    work.get()
        .whenComplete(
            (value, failure) -> {
              Duration took = environment.since(start);
              if (failure == null && took.compareTo(timeouts.late()) > 0) {
                // For so long that a sealer can have the answers of two such disks at once.
                environment.after(took.plus(timeouts.giveUp()), () -> known.remove(key, result));
              } else {
                known.remove(key, result);
              }
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result.copy();
  }

  /** The copy has changed, so what was found of it may be untrue. */
  void forget(SegmentId segment) {
    known.keySet().removeIf(key -> key.segment.equals(segment));
  }
}
