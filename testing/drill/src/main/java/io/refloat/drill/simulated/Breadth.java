package io.refloat.drill.simulated;

import io.refloat.drill.model.ModelPlan;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * What a wide run adds to its seed's {@link Knobs}.
 *
 * @param clients that share both the recorded load and the model's workers
 * @param heapBytes that each server plans with
 */
record Breadth(int clients, long heapBytes, ModelPlan model) {
  /** With keys of this length, a page of the map holds about fifty shards. */
  private static final int LONGEST_KEY_BYTES = 4 << 10;

  private static final int SHARDS_FOR_TWO_PAGES = 56;
  private static final int SEEDS_PER_PAGED_MAP = 6;
  private static final Duration BETWEEN_REQUESTS_OF_ALL = Duration.ofMillis(15);

  static Breadth draw(long seed) {
    RandomGenerator random = new SplittableRandom(seed).split();
    int workers = oneOf(random, List.of(2, 4, 16));
    boolean paged = seed % SEEDS_PER_PAGED_MAP == 0;
    return new Breadth(
        oneOf(random, List.of(1, 4, 24)),
        oneOf(random, List.of(32L, 96L, 256L)) << 20,
        new ModelPlan(
            random.nextLong(),
            "model",
            workers,
            oneOf(random, List.of(0, 1, 1)),
            BETWEEN_REQUESTS_OF_ALL.multipliedBy(workers),
            paged ? SHARDS_FOR_TWO_PAGES : oneOf(random, List.of(1, 3)),
            paged ? LONGEST_KEY_BYTES : 0));
  }

  private static <T> T oneOf(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
