package io.refloat.drill.load;

import io.refloat.drill.history.Call;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Workers;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Keeps a write and a read of one row in each range always under way, all recorded. So no pause can
 * fall between two requests, and the longest gap between answers overstates it by about one
 * ordinary request. Good for one action.
 */
final class Pulse {
  private final Environment environment;
  private final List<Supplier<CompletableFuture<Call>>> beats = new ArrayList<>();
  private final Ledger ledger;
  private final CountDownLatch beating;
  private final AtomicLong longestGapNanos = new AtomicLong();
  private volatile long endedNanos = Long.MAX_VALUE;

  Pulse(
      Environment environment,
      Requests requests,
      Ledger ledger,
      List<RowRange> ranges,
      RandomGenerator random) {
    this.environment = environment;
    this.ledger = ledger;
    for (RowRange range : ranges) {
      long row = RowKind.OVERWRITTEN.rowAt(KeySpread.within(range, random));
      beats.add(() -> requests.put(row, RowFormat.Shape.ONE_CELL, ledger.now()));
      beats.add(() -> requests.get(row, ledger.now()));
    }
    beating = new CountDownLatch(beats.size());
  }

  Duration longestGapDuring(Runnable action) throws InterruptedException {
    int tasks = beats.size() + 1;
    Workers.run(
        environment,
        "pulse",
        tasks,
        tasks,
        task -> {
          if (task == 0) {
            act(action);
          } else {
            beat(beats.get(task - 1));
          }
        });
    return Duration.ofNanos(longestGapNanos.get());
  }

  private void act(Runnable action) throws InterruptedException {
    try {
      beating.await();
      action.run();
    } finally {
      endedNanos = ledger.now();
    }
  }

  /** Goes on past the action's end, since the client may learn of it later than its caller did. */
  private void beat(Supplier<CompletableFuture<Call>> request) {
    Call last;
    try {
      last = answerTo(request);
    } finally {
      beating.countDown();
    }
    while (last.invoked() < endedNanos) {
      Call next = answerTo(request);
      longestGapNanos.accumulateAndGet(next.returned() - last.returned(), Math::max);
      last = next;
    }
  }

  private static Call answerTo(Supplier<CompletableFuture<Call>> request) {
    Call call = request.get().join();
    if (!call.outcome().answered()) {
      throw new IllegalStateException("a request was not answered: " + call);
    }
    return call;
  }
}
