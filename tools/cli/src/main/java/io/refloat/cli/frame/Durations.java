package io.refloat.cli.frame;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lengths of time as people write them: 500ms, 30s, 5m, 12h, 7d. A bare number is seconds. */
public final class Durations {
  private static final Pattern FORM = Pattern.compile("(\\d{1,9})([a-z]*)");
  private static final List<Unit> UNITS =
      List.of(
          new Unit("d", ChronoUnit.DAYS),
          new Unit("h", ChronoUnit.HOURS),
          new Unit("m", ChronoUnit.MINUTES),
          new Unit("s", ChronoUnit.SECONDS),
          new Unit("ms", ChronoUnit.MILLIS));

  private record Unit(String suffix, ChronoUnit length) {}

  private Durations() {}

  public static Duration parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (parts.matches()) {
      String suffix = parts.group(2).isEmpty() ? "s" : parts.group(2);
      for (Unit unit : UNITS) {
        if (unit.suffix().equals(suffix)) {
          return Duration.of(Long.parseLong(parts.group(1)), unit.length());
        }
      }
    }
    throw new IllegalArgumentException(
        "'" + text + "' is not a time such as 500ms, 30s, 5m (minutes), 12h or 7d");
  }

  /** In the largest unit that gives a whole number. */
  public static String format(Duration duration) {
    for (Unit unit : UNITS) {
      long millis = unit.length().getDuration().toMillis();
      if (duration.toMillis() % millis == 0) {
        return duration.toMillis() / millis + unit.suffix();
      }
    }
    throw new AssertionError("milliseconds divide anything");
  }
}
