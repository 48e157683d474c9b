package io.refloat.cli.operations;

import io.refloat.cli.frame.Durations;
import io.refloat.client.Family;
import java.util.List;

/** A family and its limits on the command line: {@code NAME[,versions=N][,age=TIME]}. */
final class FamilyText {
  static final String LABEL = "F[,versions=N][,age=TIME]";

  private FamilyText() {}

  /** A limit that is not given stays as in {@code existing}, or else has its default. */
  static Family parse(String text, List<Family> existing) {
    List<String> parts = List.of(text.split(",", -1));
    String name = parts.getFirst();
    Family family =
        existing.stream().filter(it -> it.name().equals(name)).findAny().orElse(Family.named(name));
    for (String limit : parts.subList(1, parts.size())) {
      String value = limit.substring(limit.indexOf('=') + 1);
      if (limit.matches("versions=\\d{1,9}")) {
        family = family.withMaxVersions(Integer.parseInt(value));
      } else if (limit.startsWith("age=")) {
        family = family.withMaxAge(Durations.parse(value));
      } else {
        throw new IllegalArgumentException("a family is " + LABEL + ", not '" + text + "'");
      }
    }
    return family;
  }

  static String format(Family family) {
    return family.name()
        + (family.maxVersions() == 1 ? "" : ",versions=" + family.maxVersions())
        + (family.maxAge().isZero() ? "" : ",age=" + Durations.format(family.maxAge()));
  }
}
