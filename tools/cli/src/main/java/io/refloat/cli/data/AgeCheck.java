package io.refloat.cli.data;

import static java.util.stream.Collectors.toMap;

import io.refloat.client.Family;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the given timestamps that are past their family's limit on age, by this machine's clock.
 */
final class AgeCheck {
  // As microseconds these are in 1970. As seconds or milliseconds they are of 2001 or later.
  private static final Instant FIRST_IN_ANOTHER_UNIT = Instant.ofEpochSecond(1_000);
  private static final Instant END_OF_OTHER_UNITS = Instant.ofEpochSecond(10_000_000);

  private final Map<String, Duration> limits;
  private final TableTime time;
  private final Instant now;
  private long expired;

  AgeCheck(TableTime time, Instant now) {
    limits = time.families().stream().collect(toMap(Family::name, Family::maxAge));
    this.time = time;
    this.now = now;
  }

  /** Throws an {@link IllegalArgumentException} for one that can only be in the wrong unit. */
  void add(String family, long timestamp) {
    Duration limit = limits.getOrDefault(family, Duration.ZERO);
    Instant given = time.instantOf(timestamp);
    if (limit.isZero() || Duration.between(given, now).compareTo(limit) <= 0) {
      return;
    }
    if (!given.isBefore(FIRST_IN_ANOTHER_UNIT) && given.isBefore(END_OF_OTHER_UNITS)) {
      throw new IllegalArgumentException(
          "the timestamp is %s, so the cell would expire at once. Give %s"
              .formatted(given, TableTime.SYNTAX));
    }
    expired++;
  }

  Optional<String> remark() {
    return expired == 0
        ? Optional.empty()
        : Optional.of(
            "%d cell(s) are already past their family's limit on age, so reads will not find them"
                .formatted(expired));
  }
}
