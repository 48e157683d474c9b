package io.refloat.drill.load;

import io.refloat.drill.history.RowRange;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Chooses rows unevenly: a few shards, and a few rows, are far busier than the rest. The members of
 * a team have the same hot spots, and mostly busy rows of their own.
 */
final class KeySpread {
  private static final int HOT_SPOTS = 16;
  private static final double HOT_SHARE = 0.2;
  private static final long HOT_SPOT_KEYS = 1L << 50;

  /**
   * A larger table has more sets of narrower spots, so that no shard is hotter than at this size.
   */
  private static final int SHARDS_TO_A_SET = 12_000;

  private static final int ONE_SHARED_ROW_IN = 20;
  private static final int MEMBER_SHIFT = 40;

  private final long seed;
  private final int member;
  private final int sets;
  private final long[] hotSpots;

  KeySpread(long seed, int shards, int member) {
    this.seed = seed;
    this.member = member;
    sets = Math.max(shards / SHARDS_TO_A_SET, 1);
    hotSpots = new SplittableRandom(seed).longs((long) HOT_SPOTS * sets).toArray();
  }

  /** Anywhere, but one time in five in a hot spot. Those make up a 1,024th of all keys. */
  long place(RandomGenerator random) {
    if (random.nextDouble() >= HOT_SHARE) {
      return random.nextLong();
    }
    int set = sets == 1 ? 0 : random.nextInt(sets);
    return hotSpots[set * HOT_SPOTS + rank(HOT_SPOTS, random)]
        + random.nextLong(HOT_SPOT_KEYS / sets);
  }

  /**
   * Always the same row for the same kind and rank. Members race on some rows, but never on a mixed
   * one, whose check needs few writes at a time.
   */
  long row(RowKind kind, int rank) {
    boolean shared = kind != RowKind.MIXED && (rank + 1) % ONE_SHARED_ROW_IN == 0;
    long owner = shared ? 0 : member;
    long name = kind.rowAt(owner << MEMBER_SHIFT | (long) rank << RowKind.BITS);
    return kind.rowAt(place(new SplittableRandom(~seed + name)));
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
