package io.refloat.shard.compaction;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.file.SortedFile;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Files to merge into one, chosen by size tiers: a file is rewritten only once the newer files
 * together are as large. So a cell is rewritten about once each time that its shard doubles.
 */
public record CompactionPlan(List<SortedFile> inputs, CompactionScope reach) {
  private static final int FEWEST_INPUTS = 4;
  private static final int MOST_INPUTS = 12;

  /** With the longest keys, the report of so many is still one that a coordinator takes. */
  private static final int MOST_REPORTED = 1_024;

  private static final int FILES_WHEN_FAR_BEHIND = 64;
  private static final long MOST_BYTES_OF_WIDE_MERGE = 64 << 20;

  /** Smaller files count as this large: a trip to storage costs more than their bytes do. */
  private static final long SMALL_FILE_BLOCKS = 4;

  /**
   * The plan for some neighbours among a shard's files, given the oldest first, or null if they are
   * fine as they are.
   */
  public static @Nullable CompactionPlan of(
      List<SortedFile> byAge, List<SortedFile> files, int blockBytes) {
    if (byAge.size() < FEWEST_INPUTS) {
      return null;
    }

    long[] sizes =
        byAge.stream()
            .mapToLong(file -> Math.max(file.ref().bytes(), SMALL_FILE_BLOCKS * blockBytes))
            .toArray();
    long newerBytes = Arrays.stream(sizes).sum();
    for (int from = 0; from + FEWEST_INPUTS <= byAge.size(); from++) {
      newerBytes -= sizes[from];
      if (sizes[from] <= newerBytes) {
        boolean behind = byAge.size() - from > MOST_INPUTS;
        List<SortedFile> inputs =
            behind ? cheapest(byAge, sizes) : byAge.subList(from, byAge.size());
        return new CompactionPlan(inputs, CompactionScope.of(inputs, files));
      }
    }
    return null;
  }

  /** These of a shard's files, whatever their sizes and however few. */
  public static CompactionPlan ofAll(List<SortedFile> inputs, List<SortedFile> files) {
    return new CompactionPlan(byAge(inputs), CompactionScope.of(inputs, files));
  }

  /**
   * For a shard that a load or range deletes have left with very many files: the most neighbours
   * that one brief merge can take. Null if those are no more than an ordinary one takes.
   */
  static @Nullable CompactionPlan ofManySmall(List<SortedFile> byAge) {
    if (byAge.size() < FILES_WHEN_FAR_BEHIND) {
      return null;
    }
    var pieces =
        byAge.stream().collect(Collectors.groupingBy(it -> it.ref().path(), Collectors.counting()));
    long[] sizes =
        byAge.stream()
            .mapToLong(it -> it.ref().bytes() / pieces.getOrDefault(it.ref().path(), 1L))
            .toArray();
    List<SortedFile> widest = List.of();
    long bytes = 0;
    int from = 0;
    for (int to = 0; to < sizes.length; to++) {
      bytes += sizes[to];
      while (bytes > MOST_BYTES_OF_WIDE_MERGE || to - from >= MOST_REPORTED) {
        bytes -= sizes[from++];
      }
      if (to + 1 - from > widest.size()) {
        widest = byAge.subList(from, to + 1);
      }
    }
    return widest.size() > MOST_INPUTS ? ofAll(widest, byAge) : null;
  }

  /** The newest of the inputs, as many as one report can name. */
  public CompactionPlan reportable(List<SortedFile> files) {
    return inputs.size() <= MOST_REPORTED
        ? this
        : ofAll(inputs.subList(inputs.size() - MOST_REPORTED, inputs.size()), files);
  }

  /** The oldest first. */
  static List<SortedFile> byAge(List<SortedFile> files) {
    return files.stream().sorted(Comparator.comparing(CompactionPlan::age)).toList();
  }

  public boolean canBeHalved() {
    return inputs.size() > 2;
  }

  /**
   * The newer half, for when long keys or old files make a block of every input too much to hold.
   */
  public CompactionPlan halved(List<SortedFile> files) {
    List<SortedFile> fewer = inputs.subList(inputs.size() / 2, inputs.size());
    return new CompactionPlan(fewer, CompactionScope.of(fewer, files));
  }

  /**
   * The neighbours whose merge removes the most files for its bytes. A shard that is behind may be
   * one that is moved, split or lost too often for a long compaction ever to end.
   */
  private static List<SortedFile> cheapest(List<SortedFile> byAge, long[] sizes) {
    List<SortedFile> best = List.of();
    long leastPerFile = Long.MAX_VALUE;
    for (int count = MOST_INPUTS; count >= FEWEST_INPUTS; count--) {
      for (int from = 0; from + count <= sizes.length; from++) {
        long perFile = Arrays.stream(sizes, from, from + count).sum() / (count - 1);
        if (perFile < leastPerFile) {
          leastPerFile = perFile;
          best = byAge.subList(from, from + count);
        }
      }
    }
    return best;
  }

  /** A file with no cells must not pass for the oldest, or it would drag all the others in. */
  private static Sequence age(SortedFile file) {
    return file.hasCells() ? file.newest() : file.checkpointAsOf();
  }
}
