package io.refloat.protocol;

import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Spells out a length of time, so that nobody takes {@code 6m} for six months. */
public final class DurationWords {
  private DurationWords() {}

  /** In the largest unit that gives a whole number, such as "6 minutes" or "1 day". */
  public static String of(Duration duration) {
    TimeUnit largest = TimeUnit.MICROSECONDS;
    for (TimeUnit unit : TimeUnit.values()) {
      if (Duration.of(unit.convert(duration), unit.toChronoUnit()).equals(duration)) {
        largest = unit;
      }
    }
    long count = largest.convert(duration);
    String plural = largest.name().toLowerCase(Locale.ROOT);
    return count + " " + (count == 1 ? plural.substring(0, plural.length() - 1) : plural);
  }
}
