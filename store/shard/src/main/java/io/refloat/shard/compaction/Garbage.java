package io.refloat.shard.compaction;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.cells.TombstoneCounts;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.file.FileSummary;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FormerLimits;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.TimestampUnit;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * Reckons from their summaries how much of a shard's files is dead. Only {@link #mayBeDropped} is
 * exact, and only it decides what is deleted.
 *
 * @param agreed a time that has certainly passed
 */
public record Garbage(Schema schema, ClusterInstant agreed) {
  /** Whether all that the file holds are puts that have expired, or whose family was dropped. */
  public boolean isAllDead(SortedFile file) {
    return hasOnlyPuts(file, (family, highest) -> highest < family.oldestKept(agreed));
  }

  /**
   * Whether a {@link CompactionFilter} with these durable horizons would keep none of its cells.
   */
  public boolean mayBeDropped(SortedFile file, Horizons horizons) {
    return isAllDead(file)
        && hasOnlyPuts(
            file,
            (family, highest) ->
                horizons.hideAll(family.id(), file.ref().range(), file.newest(), highest));
  }

  /** What the limits hide of a file, or belongs to dropped families. */
  public long bytesPastLimits(SortedFile file) {
    FileSummary summary = file.summary();
    if (summary == null || summary.sample().isEmpty()) {
      return 0;
    }
    return file.cellBytes()
        * summary.sample().stream().filter(this::isDead).count()
        / summary.sample().size();
  }

  /** What tombstones hide in earlier files, if each hits a row or a column of the average size. */
  public long bytesDeleted(TombstoneCounts tombstones, List<SortedFile> earlier) {
    if (tombstones.total() == 0) {
      return 0;
    }
    double deleted = 0;
    double rows = 1;
    double columns = 1;
    for (SortedFile file : earlier) {
      FileSummary summary = file.summary();
      if (summary != null) {
        deleted += file.cellBytes();
        // The files may all have the same rows, as those of time series do.
        rows = Math.max(rows, (double) summary.rows());
        columns += summary.columns();
      }
    }
    double ofRows =
        tombstones.ofRows() + tombstones.ofFamilies() / Math.max(1.0, schema.families().size());
    return (long) (deleted * Math.min(1, ofRows / rows + tombstones.ofColumns() / columns));
  }

  private boolean isDead(FileSummary.SampledPut put) {
    FamilySpec family = schema.withId(put.family());
    return family == null
        || isPast(put, family.maxVersions(), family.oldestKept(agreed))
        || (wasHiddenBy(family.former(), put, family.unit())
            // A sample does not say which row it is from.
            && family.returned().histories().stream()
                .allMatch(it -> wasHiddenBy(it, put, family.unit())));
  }

  private static boolean wasHiddenBy(
      List<FormerLimits> former, FileSummary.SampledPut put, TimestampUnit unit) {
    return former.stream()
        .anyMatch(
            it ->
                !it.ending()
                    && put.limitsVersion() <= it.version()
                    && isPast(put, it.maxVersions(), unit.atOrAfter(it.oldestKeptMicros())));
  }

  private static boolean isPast(FileSummary.SampledPut put, int maxVersions, long oldestKept) {
    return put.timestamp() < oldestKept
        || put.newerVersions() >= Integer.toUnsignedLong(maxVersions);
  }

  /** The test is given the highest timestamp of each family that the table still has. */
  private boolean hasOnlyPuts(SortedFile file, BiPredicate<FamilySpec, Long> test) {
    FileSummary summary = file.summary();
    return summary != null
        && summary.tombstones().total() == 0
        && summary.highestTimestamps().entrySet().stream()
            .allMatch(
                it -> {
                  FamilySpec family = schema.withId(it.getKey());
                  return family == null || test.test(family, it.getValue());
                });
  }
}
