package io.refloat.shard.compaction;

import io.refloat.shard.file.FileSummary;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps apart the files of cells that expire at different times, so that each can be dropped whole
 * in its turn. A window is a fifth of the limit on age, and a file belongs to that of its median
 * cell.
 */
final class TimeWindows {
  /**
   * What has expired in the oldest window then stays below the garbage that would have it
   * rewritten.
   */
  private static final int WINDOWS_PER_AGE = 5;

  /** More show that cells do not come in the order of their timestamps. */
  private static final int MOST_WINDOWS = 2 * WINDOWS_PER_AGE;

  /** A smaller window joins the next: it is cheaper to rewrite than to keep a file for. */
  private static final int FEWEST_BLOCKS = 64;

  private record Window(long ageMicros, long number) {}

  private TimeWindows() {}

  /**
   * Merges what a past window still has apart, and otherwise goes by size tiers within the present
   * one.
   */
  static @Nullable CompactionPlan plan(List<SortedFile> byAge, Schema schema, int blockBytes) {
    List<List<SortedFile>> windows =
        schema.limitsAge()
            ? group(byAge, schema, (long) FEWEST_BLOCKS * blockBytes)
            : List.of(byAge);
    if (windows.size() > MOST_WINDOWS) {
      return CompactionPlan.of(byAge, byAge, blockBytes);
    }
    CompactionPlan present = CompactionPlan.of(windows.getLast(), byAge, blockBytes);
    return present != null
        ? present
        : windows.subList(0, windows.size() - 1).stream()
            .filter(it -> it.size() > 1)
            .findFirst()
            .map(it -> CompactionPlan.ofAll(it, byAge))
            .orElse(null);
  }

  /** Files stay in their order, so one of late cells joins the window in which it was written. */
  private static List<List<SortedFile>> group(
      List<SortedFile> byAge, Schema schema, long fewestBytes) {
    var groups = new ArrayList<List<SortedFile>>();
    var latest = new Window(0, 0);
    int from = 0;
    long bytes = 0;
    for (int i = 0; i < byAge.size(); i++) {
      Window own = windowOf(byAge.get(i), schema);
      if (own != null && (own.ageMicros != latest.ageMicros || own.number > latest.number)) {
        if (bytes >= fewestBytes) {
          groups.add(byAge.subList(from, i));
          from = i;
          bytes = 0;
        }
        latest = own;
      }
      bytes += byAge.get(i).cellBytes();
    }
    groups.add(byAge.subList(from, byAge.size()));
    return groups;
  }

  /** Null if the file is too small to tell. */
  private static @Nullable Window windowOf(SortedFile file, Schema schema) {
    FileSummary summary = file.summary();
    if (summary == null || summary.sample().isEmpty()) {
      return null;
    }
    // Each shard has its own borders, or all would end their windows together.
    double offset = new SplittableRandom(Arrays.hashCode(file.ref().range().start())).nextDouble();
    return summary.sample().stream()
        .map(
            put -> {
              FamilySpec family = schema.withId(put.family());
              long age = family == null ? 0 : family.maxAgeMicros();
              double micros = schema.unit().microsOf(put.timestamp());
              return new Window(
                  age, age == 0 ? 0 : (long) (micros * WINDOWS_PER_AGE / age + offset));
            })
        .sorted(Comparator.comparingLong(Window::ageMicros).thenComparingLong(Window::number))
        .toList()
        .get(summary.sample().size() / 2);
  }
}
