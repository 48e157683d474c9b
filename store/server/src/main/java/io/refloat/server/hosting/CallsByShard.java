package io.refloat.server.hosting;

import io.refloat.server.lifecycle.Lifetime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;

/**
 * Makes blocking calls side by side, but those that concern one shard in their order. The oldest
 * that has not ended is always under way, so a call may wait for any earlier one. For one thread.
 */
final class CallsByShard {
  private static final int MOST_AT_ONCE = 64;

  private final Lifetime lifetime;
  private final Queue<CountDownLatch> begun = new ArrayDeque<>();
  private final Map<Long, CountDownLatch> lastByShard = new HashMap<>();

  CallsByShard(Lifetime lifetime) {
    this.lifetime = lifetime;
  }

  /** A call that names no shard may concern any, and so is made alone. */
  void add(List<Long> shards, Lifetime.Work call) throws InterruptedException {
    if (shards.isEmpty()) {
      awaitAll();
      call.run();
      return;
    }
    if (begun.size() == MOST_AT_ONCE) {
      begun.remove().await();
    }
    var ended = new CountDownLatch(1);
    var earlier = new ArrayList<CountDownLatch>();
    for (long shard : shards) {
      CountDownLatch last = lastByShard.put(shard, ended);
      if (last != null && !last.equals(ended)) {
        earlier.add(last);
      }
    }
    begun.add(ended);
    lifetime.start(
        "repeat-report",
        () -> {
          for (CountDownLatch other : earlier) {
            other.await();
          }
          call.run();
          ended.countDown();
        });
  }

  /** If a call fails, the lifetime ends, which interrupts this. */
  void awaitAll() throws InterruptedException {
    while (!begun.isEmpty()) {
      begun.remove().await();
    }
  }
}
