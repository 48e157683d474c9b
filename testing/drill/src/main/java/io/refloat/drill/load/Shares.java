package io.refloat.drill.load;

import io.refloat.drill.history.RowRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How some ranges share the rows of a fill: each in proportion to its weight. */
public record Shares(List<RowRange> ranges, List<Double> weights) {
  public Shares {
    ranges = List.copyOf(ranges);
    weights = List.copyOf(weights);
  }

  public RowRange largest() {
    return ranges.get(indexOfLargest());
  }

  public double percentOfLargest() {
    return 100 * Collections.max(weights) / total();
  }

  /** Gives the largest range {@code percent} of the rows. The others keep their proportions. */
  public Shares withLargestAt(int percent) {
    double others = total() - Collections.max(weights);
    var changed = new ArrayList<>(weights);
    changed.set(indexOfLargest(), others * percent / (100 - percent));
    return new Shares(ranges, changed);
  }

  /** How many of {@code rows} each range gets. None is lost to rounding. */
  Map<RowRange, Long> deal(long rows) {
    var counts = new LinkedHashMap<RowRange, Long>();
    double total = total();
    double sum = 0;
    long given = 0;
    for (int index = 0; index < ranges.size(); index++) {
      sum += weights.get(index);
      long upTo = Math.round(rows * (sum / total));
      counts.put(ranges.get(index), upTo - given);
      given = upTo;
    }
    return counts;
  }

  private int indexOfLargest() {
    return weights.indexOf(Collections.max(weights));
  }

  private double total() {
    return weights.stream().reduce(0.0, Double::sum);
  }
}
