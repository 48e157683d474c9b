package io.refloat.server.serving;

import io.refloat.environment.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Brings the blocks that reads will need into the cache, many side by side. A turn to read is
 * scarce because a reply may be large; spent waiting for storage, one block after another, turns
 * would let a server answer only a few reads for each round trip.
 */
final class Prefetcher {
  private final Environment environment;
  private final Semaphore room;

  Prefetcher(Environment environment, int atOnce) {
    this.environment = environment;
    this.room = new Semaphore(atOnce, true);
  }

  /**
   * Runs as many of {@code fetches} as can begin in time, and waits for them. Returns how many
   * could not.
   */
  int fetch(List<Runnable> fetches) {
    var limit = TimeLimit.fromNow(environment);
    var begun = new ArrayList<CompletableFuture<Void>>();
    for (Runnable fetch : fetches) {
      room.acquireUninterruptibly();
      if (limit.hasPassed()) {
        room.release();
        break;
      }
      begun.add(begin(fetch));
    }
    begun.forEach(CompletableFuture::join);
    return fetches.size() - begun.size();
  }

  /** Never waits for room, and so takes no longer than the slowest fetch would have alone. */
  void fetchWhatFits(List<Runnable> fetches) {
    var begun = new ArrayList<CompletableFuture<Void>>();
    for (int i = 0; i < fetches.size() && room.tryAcquire(); i++) {
      begun.add(begin(fetches.get(i)));
    }
    begun.forEach(CompletableFuture::join);
  }

  private CompletableFuture<Void> begin(Runnable fetch) {
    return CompletableFuture.runAsync(fetch, work -> environment.start("prefetch", work))
        // The read itself will meet the same trouble, and report it.
        .exceptionally(_ -> null)
        .thenRun(room::release);
  }
}
