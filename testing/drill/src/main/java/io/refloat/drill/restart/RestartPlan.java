package io.refloat.drill.restart;

import io.refloat.drill.stage.Shape;

/**
 * The size of a {@link RestartDrill}.
 *
 * @param live the procedures that are live at each restart
 * @param entries the least number of records in the log, not counting heartbeats
 */
public record RestartPlan(int servers, int shards, int live, long entries) {
  private static final int FULL_LIVE = 10_000;
  private static final long FULL_ENTRIES = 10_000_000;

  public RestartPlan {
    if (entries < 1) {
      throw new IllegalArgumentException("the log needs at least 1 entry, not " + entries);
    }
  }

  /** The shape's servers and shards, with live procedures and entries in proportion. */
  public static RestartPlan of(Shape shape) {
    long shards = shape.shards();
    int full = Shape.FULL.shards();
    return new RestartPlan(
        shape.servers(),
        shape.shards(),
        (int) (FULL_LIVE * shards / full),
        FULL_ENTRIES * shards / full);
  }

  public RestartPlan withEntries(long count) {
    return new RestartPlan(servers, shards, live, count);
  }
}
