package io.refloat.shard.file;

import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Deletions;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.cells.TombstoneCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Is shown a file's cells in order. The same cells always give the same summary. */
final class FileSummaryBuilder {
  /** At this size every other one is dropped, and the step doubles. */
  private static final int MOST_SAMPLED = 64;

  /**
   * Its multiples spread evenly and never repeat, so no period in the cells can bias the sample.
   */
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private final StoredCell last = new StoredCell();
  private final SortedMap<Integer, Long> highestTimestamps = new TreeMap<>();
  private final List<FileSummary.SampledPut> sample = new ArrayList<>();
  private TombstoneCounts tombstones = TombstoneCounts.NONE;
  private boolean sparesOlder;
  private long rows;
  private long columns;
  private long cells;
  private int versions;
  private long highestOfFamily = -1;
  private long stepBytes;
  private long bytesToNextSample;
  private double jitter;

  FileSummaryBuilder(int firstStepBytes) {
    stepBytes = Math.max(firstStepBytes, 2);
    bytesToNextSample = stepBytes / 2;
  }

  void add(StoredCell cell) {
    boolean newRow = cells == 0 || !cell.hasRowOf(last);
    if (cell.family() != last.family()) {
      endFamily();
    }
    if (newRow || cell.family() != last.family() || !cell.hasQualifierOf(last)) {
      columns++;
      versions = 0;
    }
    rows += newRow ? 1 : 0;
    cells++;
    tombstones = tombstones.plus(cell.kind());
    sparesOlder = sparesOlder || Deletions.sparesOlder(cell);
    if (cell.kind() == CellType.PUT) {
      highestOfFamily = Math.max(highestOfFamily, cell.timestamp());
      sample(cell, Long.BYTES + cell.columnBytes() + (newRow ? cell.rowTo() - cell.rowFrom() : 0));
      versions = Math.min(versions, Integer.MAX_VALUE - 1) + 1;
    }
    last.moveTo(cell);
  }

  FileSummary finish() {
    endFamily();
    return new FileSummary(
        rows, columns, cells, tombstones, highestTimestamps, sample, sparesOlder);
  }

  private void endFamily() {
    if (highestOfFamily >= 0) {
      highestTimestamps.merge(last.family(), highestOfFamily, Math::max);
    }
    highestOfFamily = -1;
  }

  private void sample(StoredCell put, int bytes) {
    bytesToNextSample -= bytes;
    while (bytesToNextSample < 0) {
      sample.add(
          new FileSummary.SampledPut(put.family(), put.timestamp(), put.limitsVersion(), versions));
      if (sample.size() == MOST_SAMPLED) {
        for (int i = 0; i < MOST_SAMPLED / 2; i++) {
          sample.set(i, sample.get(2 * i + 1));
        }
        sample.subList(MOST_SAMPLED / 2, MOST_SAMPLED).clear();
        stepBytes *= 2;
      }
      jitter = (jitter + GOLDEN_RATIO) % 1;
      bytesToNextSample += (long) (stepBytes * (0.5 + jitter));
    }
  }
}
