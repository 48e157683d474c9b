package io.refloat.drill.load;

import com.google.common.collect.Comparators;
import io.refloat.client.Family;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The families of a load's table, and the style of its rows.
 *
 * @param maxAge the limit on age; zero for none
 */
public record LoadSchema(Duration maxAge, RowStyle rows) {
  public static final LoadSchema PLAIN = new LoadSchema(Duration.ZERO, RowStyle.PLAIN);

  /** A metrics company has no table without a limit on age. */
  public static final LoadSchema KEPT_FOR_A_WEEK =
      new LoadSchema(Duration.ofDays(7), RowStyle.PLAIN);

  private static final int MOST_DAYS = 3_650;

  /** Only {@link ExpiringRows} may expire in a drill, so a shorter limit applies to them alone. */
  private static final Duration LONGER_THAN_A_DRILL = Duration.ofDays(1);

  public LoadSchema {
    if (maxAge.isNegative() || maxAge.toNanosPart() != 0 || maxAge.toDays() > MOST_DAYS) {
      throw new IllegalArgumentException(
          "a drill's limit on age is in whole seconds, and at most " + MOST_DAYS + " days");
    }
  }

  List<Family> families() {
    if (maxAge.isZero()) {
      return RowFormat.FAMILIES;
    }
    Duration lasting = Comparators.max(maxAge, LONGER_THAN_A_DRILL);
    return Stream.concat(
            RowFormat.FAMILIES.stream().map(family -> family.withMaxAge(lasting)),
            Stream.of(Family.named(RowFormat.EXPIRING_FAMILY).withMaxAge(maxAge)))
        .toList();
  }
}
