package io.refloat.filter;

/** What a server spends on one pattern. A gateway matches larger ones itself. */
public final class ServerPatternLimits {
  /** Compiling cannot be interrupted, and this many take some milliseconds. */
  public static final long MAX_INSTRUCTIONS = 10_000;

  /** Instructions times bytes: 2³⁰, and room for the three that every program has. */
  public static final long MAX_STEPS_PER_MATCH = (1L << 30) + 3 * (10L << 20);

  private ServerPatternLimits() {}
}
