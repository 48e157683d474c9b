package io.refloat.shard;

import io.refloat.shard.file.FileSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where a shard's files divide most evenly.
 *
 * @param bytes roughly how much of the files lies within the shard
 * @param row the first of the upper part, or empty if one row has nearly all
 */
@SuppressWarnings("ArrayRecordComponent")
public record Midpoint(long bytes, byte[] row) {
  /** Ascending. A row that is larger than a part leaves fewer of them. */
  static List<byte[]> cuts(List<FileSample> files, int parts) {
    NavigableMap<byte[], Double> weights = weightsOf(files);
    double part = weights.values().stream().mapToDouble(Double::doubleValue).sum() / parts;
    var cuts = new ArrayList<byte[]>();
    double below = 0;
    long partsBegun = 1;
    for (Map.Entry<byte[], Double> row : weights.entrySet()) {
      if (below >= partsBegun * part && partsBegun < parts) {
        cuts.add(row.getKey());
        partsBegun = Math.max(partsBegun, (long) (below / part)) + 1;
      }
      below += row.getValue();
    }
    return cuts;
  }

  private static NavigableMap<byte[], Double> weightsOf(List<FileSample> files) {
    var weights = new TreeMap<byte[], Double>(Arrays::compareUnsigned);
    for (FileSample file : files) {
      file.rows()
          .forEach(
              row -> weights.merge(row, (double) file.bytes() / file.rows().size(), Double::sum));
    }
    return weights;
  }

  static Midpoint of(List<FileSample> files) {
    NavigableMap<byte[], Double> weights = weightsOf(files);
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
