package io.refloat.server.serving;

import io.refloat.environment.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Runs small reads, so many at once, so that their waits for storage overlap. Each is only an
 * attempt: if it throws, the full read that follows meets the same trouble and reports it.
 */
final class SideBySide {
  private final Executor threads;
  private final Semaphore room;

  SideBySide(Environment environment, int atOnce) {
    this.threads = work -> environment.start("small read", work);
    this.room = new Semaphore(atOnce, true);
  }

  /** Runs as many of {@code reads} as can begin in time, waits for them, and says how many. */
  int run(List<Runnable> reads, TimeLimit limit) {
    var begun = new ArrayList<CompletableFuture<Void>>();
    for (Runnable read : reads) {
      room.acquireUninterruptibly();
      if (limit.hasPassed()) {
        room.release();
        break;
      }
      boolean last = begun.size() == reads.size() - 1;
      begun.add(begin(read, last ? Runnable::run : threads));
    }
    begun.forEach(CompletableFuture::join);
    return begun.size();
  }

  private CompletableFuture<Void> begin(Runnable read, Executor where) {
    return CompletableFuture.runAsync(read, where).exceptionally(_ -> null).thenRun(room::release);
  }
}
