package io.refloat.server.hosting;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The shards that take no more writes, and wait for a closing checkpoint. */
public final class ClosingShards {
  private static final int MOST_SHARDS_IN_A_FILE = 512;

  /** A server that takes long over any one close is evicted. */
  private static final long FULL_FILE_BYTES = 64 << 20;

  private final Signal news;
  private final SequencedSet<HostedShard> waiting = new LinkedHashSet<>(); // guarded by this

  ClosingShards(Environment environment) {
    news = new Signal(environment);
  }

  synchronized void add(HostedShard shard) {
    waiting.add(shard);
    news.raise();
  }

  /** Blocks until some wait, and gives those for one file. For one thread. */
  public List<HostedShard> take() throws InterruptedException {
    List<HostedShard> next = poll();
    for (; next.isEmpty(); next = poll()) {
      news.await();
    }
    return next;
  }

  /** Of one table, so that its undo keeps no other's rows. */
  private synchronized List<HostedShard> poll() {
    var taken = new ArrayList<HostedShard>();
    long bytes = 0;
    for (HostedShard shard : waiting) {
      if (shard.table() == waiting.getFirst().table()
          && taken.size() < MOST_SHARDS_IN_A_FILE
          && bytes < FULL_FILE_BYTES) {
        taken.add(shard);
        bytes += shard.ledger().unwrittenBytes();
      }
    }
    taken.forEach(waiting::remove);
    return taken;
  }
}
