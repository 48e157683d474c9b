package io.refloat.drill.load;

import io.refloat.drill.history.RowRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The ways in which rows are spread unevenly over shards. */
public enum Skew {
  /** The largest of a few hundred gets about eight times the mean. */
  LOG_NORMAL,
  /** As in the measurements of HBase: the largest of 100 gets 19%, and of 1,200 gets 13%. */
  ZIPF;

  private static final double SIGMA = 0.8;
  private static final double EXPONENT = 0.99;

  public Shares over(List<RowRange> ranges, RandomGenerator random) {
    var weights = new ArrayList<Double>();
    for (int rank = 1; rank <= ranges.size(); rank++) {
      weights.add(
          switch (this) {
            case LOG_NORMAL -> Math.exp(random.nextGaussian(0, SIGMA));
            case ZIPF -> Math.pow(rank, -EXPONENT);
          });
    }
    if (this == ZIPF) {
      Collections.shuffle(weights, random);
    }
    return new Shares(ranges, weights);
  }
}
