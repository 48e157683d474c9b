package io.refloat.coordinator.time;

import java.util.List;
import java.util.Optional;

/**
 * A reading on which more than half of some clocks agree.
 *
 * @param backers how many of them do
 * @param voters how many there are
 */
record Consensus(long offsetMicros, int backers, int voters) {
  /** Their median, if most are near it. Between two middle ones it stays near {@code present}. */
  static Optional<Consensus> among(List<Long> offsets, long present, long toleranceMicros) {
    if (offsets.isEmpty()) {
      return Optional.empty();
    }
    List<Long> sorted = offsets.stream().sorted().toList();
    int count = sorted.size();
    long median = Math.clamp(present, sorted.get((count - 1) / 2), sorted.get(count / 2));
    long near = sorted.stream().filter(it -> Math.abs(it - median) <= toleranceMicros).count();
    return 2 * near > count
        ? Optional.of(new Consensus(median, (int) near, count))
        : Optional.empty();
  }
}
