package io.refloat.shard.run;

import io.refloat.shard.model.Epoch;
import io.refloat.shard.run.Tiering.Merge;
import io.refloat.shard.run.Tiering.Weight;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Runs against bytes written, by arithmetic on sizes alone: 400 shards are sealed after each 8 MB
 * of log, and a run is half the size of its edits. It asserts nothing, and runs only when named;
 * {@code journal/decisions/shard-runs.md} has the figures.
 */
class TieringBenchmark {
  private static final int SHARDS = 400;
  private static final long ROUND_BYTES = 4 << 20;

  private interface Rule {
    @Nullable Merge plan(int shard, List<Weight> runs);
  }

  @Test
  void compareRules() {
    Map<String, Rule> rules = new LinkedHashMap<>();
    rules.put("never", (_, _) -> null);
    rules.put("doubling", (_, runs) -> doubling(runs));
    rules.put("tiers of 4", (_, runs) -> tiers(runs, 4));
    rules.put("tiers of 8", (_, runs) -> tiers(runs, 8));
    rules.put("binomial 6", (_, runs) -> new Tiering(6).plan(runs));
    rules.put("binomial 10", (_, runs) -> new Tiering(10).plan(runs));
    rules.put("staggered", (shard, runs) -> Tiering.of(new Epoch(30L * shard)).plan(runs));
    for (double skew : List.of(0.0, 0.99)) {
      for (int rounds : List.of(32, 256)) {
        System.out.printf("Zipf exponent %s, %d MB%n", skew, 8 * rounds);
        rules.forEach(
            (name, rule) -> System.out.println("  " + name + measure(rule, skew, rounds)));
      }
    }
  }

  private static String measure(Rule rule, double skew, int rounds) {
    double[] shares =
        IntStream.rangeClosed(1, SHARDS).mapToDouble(n -> Math.pow(n, -skew)).toArray();
    double whole = Arrays.stream(shares).sum();
    var written = new long[rounds];
    var counts = new IntSummaryStatistics();
    for (int shard = 0; shard < SHARDS; shard++) {
      List<Weight> runs = new ArrayList<>();
      for (int round = 0; round < rounds; round++) {
        runs.add(new Weight((long) (ROUND_BYTES * shares[shard] / whole), 1));
        written[round] += runs.getLast().bytes();
        for (Merge merge = rule.plan(shard, runs); merge != null; merge = rule.plan(shard, runs)) {
          List<Weight> inputs = runs.subList(merge.from(), runs.size());
          var output = new Weight(inputs.stream().mapToLong(Weight::bytes).sum(), merge.depth());
          inputs.clear();
          runs.add(output);
          written[round] += output.bytes();
        }
        counts.accept(runs.size());
      }
    }
    var bytes = Arrays.stream(written).summaryStatistics();
    return ": %.2f writes, %.1f runs, at most %d; worst round %d MB"
        .formatted(
            bytes.getAverage() / ROUND_BYTES,
            counts.getAverage(),
            counts.getMax(),
            bytes.getMax() >> 20);
  }

  /** The rule for files: a run is rewritten once the newer ones together are as large. */
  private static @Nullable Merge doubling(List<Weight> runs) {
    int from = runs.size() - 1;
    for (long newer = runs.getLast().bytes(); from > 0 && runs.get(from - 1).bytes() <= newer; ) {
      newer += runs.get(--from).bytes();
    }
    return from < runs.size() - 1 ? new Merge(from, 0) : null;
  }

  private static @Nullable Merge tiers(List<Weight> runs, int width) {
    int from = runs.size() - width;
    int depth = runs.getLast().depth();
    return from >= 0 && runs.get(from).depth() == depth ? new Merge(from, depth + 1) : null;
  }
}
