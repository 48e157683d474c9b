package io.refloat.shard.run;

import io.refloat.shard.model.Epoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which runs to merge. Once a shard has too many, the newest that have been written equally seldom
 * become one. With k runs allowed, no edit is written more than d times in the first C(k + d, d) -
 * 1 seals. {@code TieringBenchmark} compares this with other rules.
 */
public record Tiering(int mostRuns) {
  /** A run this large is left alone, so that no merge takes long or needs much memory. */
  static final long LARGE_BYTES = 16 << 20;

  /** Runs this small together cost less to write again than to open and read apart. */
  private static final long TINY_BYTES = 4 << 10;

  /** A run so many times the newer ones together stays out, or a trickle would rewrite a flood. */
  private static final int LARGEST_STEP = 4;

  private static final int FEWEST_ALLOWED = 9;
  private static final int LIMITS = 5;

  /**
   * What the rule looks at in a run.
   *
   * @param depth how often its oldest edits have been written, not counting in tiny runs
   */
  public record Weight(long bytes, int depth) {}

  /** The runs from an index up to the newest become one of this depth. */
  public record Merge(int from, int depth) {}

  /** A server's shards are sealed together. Their limits differ, so that they merge apart. */
  public static Tiering of(Epoch epoch) {
    long hash = (epoch.value() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
    return new Tiering(FEWEST_ALLOWED + (int) (hash % LIMITS));
  }

  /** The merge for adjacent runs, the oldest first, or null if they are fine as they are. */
  public @Nullable Merge plan(List<Weight> runs) {
    int first = runs.size();
    while (first > 0 && runs.get(first - 1).bytes() < LARGE_BYTES) {
      first--;
    }
    return runs.size() - first > mostRuns ? shallowest(runs, first) : tiny(runs);
  }

  private static Merge shallowest(List<Weight> runs, int first) {
    int from = runs.size() - 2;
    int depth = runs.get(from).depth();
    long bytes = runs.get(from).bytes() + runs.getLast().bytes();
    while (from > first
        && runs.get(from - 1).depth() <= depth
        && runs.get(from - 1).bytes() <= LARGEST_STEP * bytes) {
      bytes += runs.get(--from).bytes();
    }
    return new Merge(from, depth + 1);
  }

  private static @Nullable Merge tiny(List<Weight> runs) {
    int from = runs.size();
    long bytes = 0;
    while (from > 0 && (bytes += runs.get(from - 1).bytes()) <= TINY_BYTES) {
      from--;
    }
    return runs.size() - from > 1 ? new Merge(from, runs.get(from).depth()) : null;
  }
}
