package io.refloat.server.checkpoint;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Chooses the files of earlier rounds that are kept for too little. A file stays for as long as any
 * one of its runs does, long after most have been merged or flushed. Those few are still in memory,
 * so the next round writes them again, and the file can go.
 */
final class SparseCheckpoints {
  /** The files of rounds may take this many times the bytes of the runs that are needed. */
  private static final int MOST_AMPLIFICATION = 2;

  /** Keeps a round short. The rest is left to the next. */
  private static final long MOST_REWRITTEN_BYTES = 16 << 20;

  private SparseCheckpoints() {}

  /**
   * The emptiest files, until the others are dense enough together.
   *
   * @param neededBytes by the number of a file, the size of its runs that are still needed
   * @param fileBytes by the same, the size of all the runs that it was written with
   */
  static Set<Long> choose(Map<Long, Long> neededBytes, Map<Long, Long> fileBytes) {
    ToLongFunction<Long> needed = file -> requireNonNull(neededBytes.get(file));
    ToLongFunction<Long> size = file -> requireNonNull(fileBytes.get(file));
    List<Long> emptiestFirst =
        neededBytes.keySet().stream()
            .sorted(
                comparingDouble(file -> (double) needed.applyAsLong(file) / size.applyAsLong(file)))
            .toList();
    long excess =
        emptiestFirst.stream().mapToLong(size).sum()
            - MOST_AMPLIFICATION * emptiestFirst.stream().mapToLong(needed).sum();
    var chosen = new HashSet<Long>();
    long rewritten = 0;
    for (Long file : emptiestFirst) {
      if (excess <= 0 || rewritten >= MOST_REWRITTEN_BYTES) {
        break;
      }
      chosen.add(file);
      rewritten += needed.applyAsLong(file);
      excess -= size.applyAsLong(file) - needed.applyAsLong(file);
    }
    return chosen;
  }
}
