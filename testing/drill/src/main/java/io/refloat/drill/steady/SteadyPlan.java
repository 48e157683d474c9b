package io.refloat.drill.steady;

import io.refloat.drill.stage.NodeOptions;
import io.refloat.drill.stage.Shape;
import java.time.Duration;
import java.util.Set;

/**
 * What a steady drill does.
 *
 * @param clients that share the open-loop traffic. The other parts use only the first
 * @param writesPerSecond of that traffic
 * @param warmUp before each timed part, on that part's own work
 * @param length of each timed part, roughly
 */
public record SteadyPlan(
    Shape shape,
    Set<Part> parts,
    int clients,
    int writesPerSecond,
    Duration warmUp,
    Duration length,
    NodeOptions options) {
  /** The measurements, in the order in which they are made. */
  public enum Part {
    /** What unflushed edits take of the servers' heaps. */
    HEAP,
    /** 32 threads, 1,000 rows at a time, as fast as they go. */
    BATCHED,
    /** 64 threads, one row at a time, as fast as they go. */
    SINGLE,
    /** Open-loop traffic, on whatever the other parts have written. */
    LATENCY
  }

  public SteadyPlan {
    if (writesPerSecond < 1) {
      throw new IllegalArgumentException("the open-loop traffic must be above zero");
    }
    if (!length.isPositive()) {
      throw new IllegalArgumentException("a measurement must take some time");
    }
  }
}
