package io.refloat.fileservice.node;

import io.refloat.environment.Callbacks;
import io.refloat.environment.Deadline;
import io.refloat.fileservice.segment.WireBytes;
import io.refloat.protocol.files.ReadManyReply.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * The reads of one call that a slow disk has left over. They go side by side, each in a turn of its
 * own, so that other calls get theirs. Those that have not begun by a deadline are handed back, so
 * the call ends in time however many it holds, and nothing that was read is thrown away.
 */
final class ReadBatch {
  private static final Result NOT_BEGUN =
      Result.newBuilder()
          .setCode(WireBytes.READ_NOT_BEGUN.value())
          .setDescription("the disk is too slow for so many reads in one call")
          .build();

  private final DiskThreads threads;
  private final IntFunction<Result> read;
  private final Deadline lastStart;
  private final CompletableFuture<List<Result>> done = new CompletableFuture<>();

  // Guarded by this.
  private final List<Result> results;
  private int next;
  private int lanes;

  /** Goes on after the {@code first} results, until there are {@code count}. */
  ReadBatch(
      DiskThreads threads,
      IntFunction<Result> read,
      List<Result> first,
      int count,
      Deadline lastStart) {
    this.threads = threads;
    this.read = read;
    this.lastStart = lastStart;
    next = first.size();
    results = new ArrayList<>(first);
    results.addAll(Collections.nCopies(count - next, NOT_BEGUN));
  }

  CompletableFuture<List<Result>> run(int atOnce) {
    synchronized (this) {
      lanes = atOnce;
    }
    for (int i = 0; i < atOnce; i++) {
      takeTurn();
    }
    return done;
  }

  private void takeTurn() {
    Callbacks.whenDone(
        threads.answer(this::readNext),
        (hasRead, failure) -> {
          if (Boolean.TRUE.equals(hasRead)) {
            takeTurn();
          } else if (failure != null) {
            done.completeExceptionally(failure);
          } else if (endLane()) {
            done.complete(results);
          }
        });
  }

  private boolean readNext() {
    int index;
    synchronized (this) {
      if (next == results.size() || lastStart.hasPassed()) {
        return false;
      }
      index = next++;
    }
    Result result = read.apply(index);
    synchronized (this) {
      results.set(index, result);
    }
    return true;
  }

  private synchronized boolean endLane() {
    return --lanes == 0;
  }
}
