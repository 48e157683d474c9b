package io.refloat.fileservice.segment;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** How writers and repair choose among nodes that are equally good for a new copy. */
public final class NodeTieBreak {
  private NodeTieBreak() {}

  /**
   * Draws once more if the first has little room. So a few that are filling up get next to nothing.
   * Leaving them out instead would, once most are, send the whole cluster's writes to the last few;
   * this way none gets over twice its share.
   */
  public static <N> N leaningToRoom(List<N> nodes, Predicate<N> isTight, RandomGenerator random) {
    return leaningToRoom(() -> nodes.get(random.nextInt(nodes.size())), isTight);
  }

  /** The same for any way of drawing. */
  public static <N> N leaningToRoom(Supplier<N> draw, Predicate<N> isTight) {
    N first = draw.get();
    return isTight.test(first) ? draw.get() : first;
  }
}
