package io.refloat.drill.standin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What becomes of the files that stand-ins report.
 *
 * @param commit puts them in storage before they are reported, and never blocks
 * @param compactAt a shard with so many files replaces some by its next
 * @param compacted how many of its newest those are, at most
 */
public record StandInFiles(
    Function<List<String>, CompletableFuture<?>> commit, int compactAt, int compacted) {
  /** Storage never hears of them. */
  public static final StandInFiles ONLY_NAMES =
      new StandInFiles(_ -> CompletableFuture.completedFuture(null), 8, Integer.MAX_VALUE);
}
