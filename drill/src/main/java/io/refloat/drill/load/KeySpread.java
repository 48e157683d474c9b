package io.refloat.drill.load;

import io.refloat.drill.history.RowRange;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Chooses rows unevenly: a few shards, and a few rows, are far busier than the rest. */
final class KeySpread {
  private static final int HOT_SPOTS = 16;
  private static final double HOT_SHARE = 0.2;
  private static final int HOT_SPOT_BITS = 50;

  private final long seed;
  private final long[] hotSpots;

  KeySpread(long seed) {
    this.seed = seed;
    hotSpots = new SplittableRandom(seed).longs(HOT_SPOTS).toArray();
  }

  /** Anywhere, but one time in five in a hot spot, each of which is a 16,384th of all keys. */
  long place(RandomGenerator random) {
    if (random.nextDouble() >= HOT_SHARE) {
      return random.nextLong();
    }
    return hotSpots[rank(HOT_SPOTS, random)] + random.nextLong(1L << HOT_SPOT_BITS);
  }

  /** Always the same row for the same kind and rank. */
  long row(RowKind kind, int rank) {
    return kind.rowAt(place(new SplittableRandom(~seed + kind.rowAt((long) rank << RowKind.BITS))));
  }

  /** A place in the range, away from its ends so that a row of any kind there is inside too. */
  static long within(RowRange range, RandomGenerator random) {
    long tenth = Long.divideUnsigned(range.last() - range.first(), 10);
    return range.first() + tenth + 8 * random.nextLong(tenth + 1);
  }

  /** A number below {@code size}, with a chance that falls about as 1/(rank + 1). */
  static int rank(int size, RandomGenerator random) {
    return Math.min((int) StrictMath.pow(size + 1, random.nextDouble()), size) - 1;
  }
}
