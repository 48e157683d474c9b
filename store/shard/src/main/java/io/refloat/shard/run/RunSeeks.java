package io.refloat.shard.run;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts what a shard's reads spend on looking into one run after another, and says which runs that
 * has paid to merge. So that work is at most about doubled, whatever the reads do next, and a shard
 * that nobody reads merges no more than {@link Tiering} asks. Thread-safe. See
 * journal/decisions/reading-many-runs.md.
 */
public final class RunSeeks {
  // In nanoseconds of a processor. Only their ratios matter.
  private static final long FILTER_COST = 200;
  private static final long SEEK_COST = 2_500;
  private static final long COST_OF_A_MERGE = 100_000;

  /** To merge it, and to store it again if the shard is written to. */
  private static final long COST_OF_A_BYTE = 8;

  /** What the reads so far have spent on any one run that they all met. */
  private final AtomicLong spent = new AtomicLong();

  // Guarded by this. A run is known by the edit that it follows, which its merger inherits.
  private final Map<Long, Long> spentBeforeRun = new HashMap<>();
  private long spentAtLook;

  public void noteRead(boolean isScan) {
    spent.addAndGet(isScan ? SEEK_COST : FILTER_COST);
  }

  public synchronized void noteSealed(SortedRun run, List<SortedRun> all) {
    spentBeforeRun.keySet().retainAll(all.stream().map(it -> it.outline().after()).toList());
    spentBeforeRun.put(run.outline().after(), spent.get());
  }

  /** Whether there have been so many reads since the last yes that a {@link #plan} is worth it. */
  public synchronized boolean haveGrown() {
    long now = spent.get();
    if (now - spentAtLook < COST_OF_A_MERGE / 10) {
      return false;
    }
    spentAtLook = now;
    return true;
  }

  /** The most runs that are paid for, of those given oldest first. Null if no two are. */
  public synchronized Tiering.@Nullable Merge plan(List<SortedRun> runs) {
    long now = spent.get();
    Tiering.Merge paid = null;
    long wasted = 0;
    long bytes = 0;
    int depth = 0;
    for (int from = runs.size() - 1; from >= 0; from--) {
      SortedRun run = runs.get(from);
      bytes += run.outline().bytes();
      depth = Math.max(depth, run.weight().depth());
      if (bytes > Tiering.LARGE_BYTES) {
        break;
      }
      if (wasted >= COST_OF_A_MERGE + COST_OF_A_BYTE * bytes) {
        paid = new Tiering.Merge(from, depth + 1);
      }
      wasted += now - spentBeforeRun.getOrDefault(run.outline().after(), now);
    }
    return paid;
  }
}
