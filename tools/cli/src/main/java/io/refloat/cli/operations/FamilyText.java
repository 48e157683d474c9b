package io.refloat.cli.operations;

import io.refloat.cli.frame.Durations;
import io.refloat.client.Family;
import io.refloat.client.FamilyChange;
import io.refloat.protocol.DurationWords;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A family and its limits on the command line: {@code NAME[,versions=N][,age=TIME]}. */
final class FamilyText {
  static final String LABEL = "F[,versions=N][,age=TIME]";

  private FamilyText() {}

  /** A limit that is not given has its default. */
  static Family parse(String text) {
    return parse(text, Family::named, Family::withMaxVersions, Family::withMaxAge);
  }

  /** A limit that is not given is left alone. */
  static FamilyChange parseChange(String text) {
    return parse(text, FamilyChange::of, FamilyChange::withMaxVersions, FamilyChange::withMaxAge);
  }

  private static <T> T parse(
      String text,
      Function<String, T> named,
      BiFunction<T, Integer, T> withVersions,
      BiFunction<T, Duration, T> withAge) {
    List<String> parts = List.of(text.split(",", -1));
    T family = named.apply(parts.getFirst());
    for (String limit : parts.subList(1, parts.size())) {
      String value = limit.substring(limit.indexOf('=') + 1);
      if (limit.matches("versions=\\d{1,10}") && Long.parseLong(value) <= Integer.MAX_VALUE) {
        family = withVersions.apply(family, Integer.parseInt(value));
      } else if (limit.startsWith("age=")) {
        family = withAge.apply(family, Durations.parse(value));
      } else {
        throw new IllegalArgumentException("a family is " + LABEL + ", not '" + text + "'");
      }
    }
    return family;
  }

  /** A sentence for each limit on age among {@code texts}. */
  static List<String> agesInWords(List<String> texts) {
    return texts.stream()
        .map(FamilyText::parse)
        .filter(family -> !family.maxAge().isZero())
        .map(
            it ->
                "Cells of family '%s' will expire when they are %s old."
                    .formatted(it.name(), DurationWords.of(it.maxAge())))
        .toList();
  }

  static String format(Family family) {
    return family.name()
        + (family.maxVersions() == 1 ? "" : ",versions=" + family.maxVersions())
        + (family.maxAge().isZero() ? "" : ",age=" + Durations.format(family.maxAge()));
  }
}
