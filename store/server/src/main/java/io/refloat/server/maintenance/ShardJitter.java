package io.refloat.server.maintenance;

/** Spreads shards over a period, so that those which began together do not act together. */
final class ShardJitter {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private ShardJitter() {}

  /** From 0 to below 1, and far apart for consecutive numbers. */
  static double of(long number) {
    return ((number * GOLDEN_RATIO) >>> Integer.SIZE) / (double) (1L << Integer.SIZE);
  }
}
