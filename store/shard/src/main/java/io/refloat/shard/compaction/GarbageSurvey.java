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
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Measures, by reading a little of a shard's files, the garbage that their summaries cannot show.
 * See journal/decisions/garbage.md.
 *
 * @param rows the shard's
 * @param references how many the table has to each file that is known to have others' rows too
 */
public record GarbageSurvey(
    List<SortedFile> files, KeyRange rows, Garbage garbage, Map<StoragePath, Integer> references) {
  /** Among all files together, by their sizes. */
  private static final int SAMPLES = 64;

  /** Of the samples, every such one is drawn first. */
  private static final int FIRST_PASS_STEP = 4;

  /** A cell that has more versions and tombstones before it is taken to be live. */
  private static final int MOST_MOVES = 1_000;

  /**
   * What lies where in the files.
   *
   * @param used the bytes within the shard's references
   * @param cutOut what lies among the shard's rows, but in none of its references
   * @param charged the shard's part of what its files take. A file is divided evenly among the
   *     table's references to it, so the charges of all shards add up to what the table stores
   * @param outside by path, what lies outside the shard's rows
   * @param deadFraction the part of the used bytes that a compaction would drop, going by a sample
   */
  public record Findings(
      long used, long cutOut, long charged, Map<StoragePath, Long> outside, double deadFraction) {}

  /** Whether somebody has deleted or loaded rows, and so may be waiting for their space. */
  boolean isUrgent() {
    return hasDeletes()
        || files.stream().anyMatch(this::isNarrowed)
        || (mayOverwrite() && files.stream().anyMatch(it -> it.ref().loadEpoch() != 0));
  }

  boolean hasDeletes() {
    return files.stream().anyMatch(GarbageSurvey::defiesEstimates);
  }

  /** Whether time alone can change what it finds. */
  boolean dependsOnTime() {
    return files.stream().anyMatch(it -> it.summary() == null);
  }

  public Findings measure(ReadScope scope) {
    var extents = new ArrayList<Extent>();
    var outside = new LinkedHashMap<StoragePath, Long>();
    long cutOut = 0;
    long charged = 0;
    for (List<SortedFile> pieces : piecesByFile()) {
      SortedFile file = pieces.getFirst();
      List<Extent> own = pieces.stream().map(it -> extentOf(it, scope)).toList();
      long used = bytesOf(own);
      long within = isNarrowed(file) ? Extent.withValues(file, rows, scope).bytes() : used;
      Integer all = references.get(file.ref().path());
      extents.addAll(own);
      outside.put(file.ref().path(), file.cellBytes() - within);
      cutOut += within - used;
      charged +=
          all == null ? used : file.cellBytes() * pieces.size() / Math.max(all, pieces.size());
    }
    return new Findings(bytesOf(extents), cutOut, charged, outside, deadFraction(extents, scope));
  }

  private Collection<List<SortedFile>> piecesByFile() {
    return files.stream()
        .filter(SortedFile::hasCells)
        .collect(groupingBy(it -> it.ref().path(), LinkedHashMap::new, toList()))
        .values();
  }

  /** What a file overwrites of itself is in its summary. */
  private boolean mayOverwrite() {
    return piecesByFile().size() > 1;
  }

  /** Most shards overwrite nothing, and a first few samples show that. */
  private double deadFraction(List<Extent> extents, ReadScope scope) {
    if (!hasDeletes() && !mayOverwrite()) {
      return 0;
    }
    int dead = countDead(extents, step -> step % FIRST_PASS_STEP == 0, scope);
    if (dead > 0 || hasDeletes()) {
      dead += countDead(extents, step -> step % FIRST_PASS_STEP != 0, scope);
    }
    return (double) dead / SAMPLES;
  }

  private int countDead(List<Extent> extents, IntPredicate isDrawn, ReadScope scope) {
    long all = bytesOf(extents);
    int dead = 0;
    int step = 0;
    long before = 0;
    for (Extent extent : extents) {
      for (; step < SAMPLES && placeOf(step, all) < before + extent.bytes(); step++) {
        if (isDrawn.test(step)) {
          long offset = extent.from() + placeOf(step, all) - before;
          StoredCell cell = FileSample.cellNear(offset, jitterOf(step), extent.file(), scope);
          dead += cell != null && isDead(cell, extent.file(), scope) ? 1 : 0;
          scope.dropBlocks();
        }
      }
      before += extent.bytes();
    }
    return dead;
  }

  private static long bytesOf(List<Extent> extents) {
    return extents.stream().mapToLong(Extent::bytes).sum();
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
