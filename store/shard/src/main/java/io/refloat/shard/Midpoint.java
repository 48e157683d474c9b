package io.refloat.shard;

import io.refloat.shard.file.FileSample;
import io.refloat.shard.file.ReadScope;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where a shard's files divide most evenly.
 *
 * @param bytes roughly how much of the files lies within the shard
 * @param row the first of the upper part, or empty if one row has nearly all
 */
@SuppressWarnings("ArrayRecordComponent")
public record Midpoint(long bytes, byte[] row) {
  /**
   * Among all files together, by their sizes. Each file has at least one, and each costs a read.
   */
  private static final int SAMPLES = 32;

  /** Its multiples spread evenly over the range from 0 to 1, however many are taken. */
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  /**
   * Samples one file of a shard that has {@code allBytes}. Each is sampled at other places, by its
   * {@code index}, since many files over the same keys would otherwise all give the same few rows.
   */
  static FileSample sample(FileSample.Extent file, int index, long allBytes, ReadScope scope) {
    long bytes = file.bytes();
    int steps = bytes <= 0 ? 0 : (int) Math.ceilDiv(SAMPLES * bytes, Math.max(allBytes, bytes));
    return FileSample.of(file, steps, (0.5 + index * GOLDEN_RATIO) % 1, scope);
  }

  static Midpoint of(List<FileSample> files) {
    var weights = new TreeMap<byte[], Double>(Arrays::compareUnsigned);
    for (FileSample file : files) {
      file.rows()
          .forEach(
              row -> weights.merge(row, (double) file.bytes() / file.rows().size(), Double::sum));
    }
    double all = weights.values().stream().mapToDouble(Double::doubleValue).sum();
    byte[] best = {};
    // To cut off less than this is not worth a split, as beside a row that is far larger than
    // others.
    double bestSmallerPart = all / 10;
    double below = 0;
    for (Map.Entry<byte[], Double> row : weights.entrySet()) {
      if (Math.min(below, all - below) > bestSmallerPart) {
        bestSmallerPart = Math.min(below, all - below);
        best = row.getKey();
      }
      below += row.getValue();
    }
    return new Midpoint(files.stream().mapToLong(FileSample::bytes).sum(), best);
  }
}
