package io.refloat.shard.compaction;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.file.FileSample;
import io.refloat.shard.file.FileSample.Extent;
import io.refloat.shard.file.FileSummary;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Measures, by reading a little of a shard's files, the garbage that their summaries cannot show.
 * See journal/bugs/summaries-missed-garbage.md.
 *
 * @param rows the shard's
 */
public record GarbageSurvey(List<SortedFile> files, KeyRange rows, Garbage garbage) {
  /** Among all files together, by their sizes. */
  private static final int SAMPLES = 64;

  /** A cell that has more versions and tombstones before it is taken to be live. */
  private static final int MOST_MOVES = 1_000;

  /** Reads nothing. */
  boolean mayFindAny() {
    return files.stream().anyMatch(it -> isNarrowed(it) || defiesEstimates(it));
  }

  /** Whether time alone can change what it finds. */
  boolean dependsOnTime() {
    return files.stream().anyMatch(it -> it.summary() == null);
  }

  /** What lies among the shard's rows, but in none of its references. */
  long bytesCutOut(ReadScope scope) {
    long bytes = 0;
    var byPath =
        files.stream()
            .filter(this::isNarrowed)
            .collect(groupingBy(it -> it.ref().path(), LinkedHashMap::new, toList()));
    for (List<SortedFile> pieces : byPath.values()) {
      bytes += Extent.withValues(pieces.getFirst(), rows, scope).bytes();
      for (SortedFile piece : pieces) {
        bytes -= extentOf(piece, scope).bytes();
      }
    }
    return bytes;
  }

  /** The part of the bytes referred to that a compaction would drop, going by a sample. */
  double deadFraction(ReadScope scope) {
    if (files.stream().noneMatch(GarbageSurvey::defiesEstimates)) {
      return 0;
    }
    List<Extent> extents =
        files.stream().filter(SortedFile::hasCells).map(it -> extentOf(it, scope)).toList();
    long all = extents.stream().mapToLong(Extent::bytes).sum();
    int dead = 0;
    int step = 0;
    long before = 0;
    for (Extent extent : extents) {
      for (; step < SAMPLES && placeOf(step, all) < before + extent.bytes(); step++) {
        long offset = extent.from() + placeOf(step, all) - before;
        StoredCell cell = FileSample.cellNear(offset, jitterOf(step), extent.file(), scope);
        dead += cell != null && isDead(cell, extent.file(), scope) ? 1 : 0;
        scope.dropBlocks();
      }
      before += extent.bytes();
    }
    return (double) dead / SAMPLES;
  }

  private static Extent extentOf(SortedFile file, ReadScope scope) {
    Extent extent = Extent.withValues(file, file.ref().range(), scope);
    scope.dropBlocks();
    return extent;
  }

  private static long placeOf(int step, long allBytes) {
    return (long) ((step + jitterOf(step)) / SAMPLES * (double) allBytes);
  }

  /** The golden ratio's multiples never repeat, so no period in the rows can bias the sample. */
  private static double jitterOf(int step) {
    return (step * (1 + Math.sqrt(5)) / 2) % 1;
  }

  private boolean isDead(StoredCell cell, SortedFile file, ReadScope scope) {
    FamilySpec family = garbage.schema().withId(cell.family());
    boolean expiredUnseen =
        file.summary() == null
            && family != null
            && cell.timestamp() < family.oldestKept(garbage.agreed());
    return cell.kind() != CellType.PUT || expiredUnseen || isHidden(cell, scope);
  }

  /** Shows a compaction's filter only what can hide the put, and then the put. */
  private boolean isHidden(StoredCell put, ReadScope scope) {
    var filter =
        new CompactionFilter(
            garbage.schema(), garbage.agreed(), Horizons.NONE, CompactionScope.FROM_THE_START);
    StoredCell row = StoredCell.beforeRow(put.copyRow());
    var cells =
        new MergedCursor(
            files.stream()
                .filter(it -> it.mayHave(row, scope))
                .map(it -> it.cursor(scope))
                .toList(),
            row);
    for (int moves = 0; moves < MOST_MOVES; moves++) {
      StoredCell cell = cells.current();
      if (cell == null || cell.compareTo(put) >= 0) {
        return cell != null && cell.compareTo(put) == 0 && !filter.keeps(cell);
      }
      if (cell.kind() != CellType.DELETE_ROW && cell.family() != put.family()) {
        cells.seek(row.beforeFamily(put.family()));
      } else if (isOfOneColumn(cell) && !cell.hasQualifierOf(put)) {
        cells.seek(row.beforeColumn(put.family(), put.copyQualifier()));
      } else {
        var _ = filter.keeps(cell);
        cells.next();
      }
    }
    return false;
  }

  private static boolean isOfOneColumn(StoredCell cell) {
    return cell.kind() == CellType.PUT || cell.kind() == CellType.DELETE_COLUMN;
  }

  private boolean isNarrowed(SortedFile file) {
    return file.hasCells() && !file.ref().range().covers(rows);
  }

  /** A summary says how many tombstones there are, but not how much they hide. */
  private static boolean defiesEstimates(SortedFile file) {
    FileSummary summary = file.summary();
    return summary == null ? file.hasCells() : summary.tombstones().total() > 0;
  }
}
