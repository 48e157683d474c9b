package io.refloat.shard;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the reads that may be using a set of files, so that those are not deleted under them. */
final class ReaderCount {
  /** The reads, and one more until the files are replaced. Once at 0, it stays there. */
  private final AtomicInteger holds = new AtomicInteger(1);

  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private final CompletableFuture<Void> earlierDrained;

  ReaderCount() {
    this(CompletableFuture.completedFuture(null));
  }

  private ReaderCount(CompletableFuture<Void> earlierDrained) {
    this.earlierDrained = earlierDrained;
  }

  /**
   * The count for the files that replace these. A flush and a compaction may both be draining, and
   * a read that holds up the first of them also uses the files that the second has replaced.
   */
  ReaderCount next() {
    return new ReaderCount(CompletableFuture.allOf(earlierDrained, drained));
  }

  /** Returns false if it is too late, and the caller must look for the new files. */
  boolean enter() {
    return holds.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  void leave() {
    if (holds.decrementAndGet() == 0) {
      drained.complete(null);
    }
  }

  /**
   * Waits for the last read, once the files have been replaced. Every read ends in bounded time.
   */
  void drain() {
    retire().join();
  }

  /** The same without the wait. Only one of the two may be called, and only once. */
  CompletableFuture<Void> retire() {
    leave();
    return CompletableFuture.allOf(drained, earlierDrained);
  }
}
