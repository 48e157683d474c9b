package io.refloat.drill.rackloss;

import io.refloat.drill.stage.Units;
import java.time.Duration;
import java.util.List;

/**
 * The longest that each client of the live load waited for any one request, from when it was due,
 * between the fault and the lost nodes' return.
 *
 * @param eachS in the order of the members, and of their clients
 */
public record LongestWaits(double leastS, double medianS, double mostS, List<Double> eachS) {
  static LongestWaits of(List<Long> nanos) {
    List<Double> each = nanos.stream().map(Duration::ofNanos).map(Units::seconds).toList();
    List<Double> sorted = each.stream().sorted().toList();
    return new LongestWaits(
        sorted.getFirst(), sorted.get(sorted.size() / 2), sorted.getLast(), each);
  }
}
