package io.refloat.drill.model;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.refloat.client.Keys;
import io.refloat.client.Regex;
import io.refloat.client.RowRange;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Adds filters to some of one worker's reads. It has a generator of its own, so the requests under
 * them are the same with or without it.
 */
final class FilterChooser {
  /** Where a key has the digit of its slot. */
  private static final int SLOT_AT = "000/".length();

  private final RandomGenerator random;

  /** A filter on keys, and those of a worker's rows that it passes. */
  record DrawnKeys(Keys keys, List<OwnedRow> rows) {}

  FilterChooser(RandomGenerator random) {
    this.random = random;
  }

  boolean oneIn(int cases) {
    return random.nextInt(cases) == 0;
  }

  /**
   * Values are filtered only among all versions, or the model could not tell which were looked at.
   */
  DrawnSelection narrow(DrawnSelection asked) {
    if (!oneIn(3)) {
      return asked;
    }
    boolean allVersions = asked.versions() >= 100;
    return asked.with(
        new DrawnFilters(
            oneOf("", "", "p", "w12"),
            oneOf("", "", "w3", "y"),
            oneOf("", "", "^[pq]$", "^w.2", "7$|x"),
            allVersions ? oneOf(DrawnFilters.Values.values()) : DrawnFilters.Values.ANY,
            oneOf(0, 0, 1, 3, 1_400),
            oneIn(4)));
  }

  DrawnKeys keys(List<OwnedRow> range) {
    List<OwnedRow> some = range.stream().filter(_ -> !oneIn(3)).toList();
    if (some.isEmpty() || oneIn(2)) {
      return new DrawnKeys(Keys.ALL, range);
    }
    Keys keys =
        switch (random.nextInt(3)) {
          case 0 -> Keys.ALL.in(some.stream().map(it -> RowRange.prefix(throughSlot(it))).toList());
          case 1 ->
              Keys.ALL.matching(
                  Regex.whole(
                      some.stream()
                          .map(it -> throughSlot(it).substring(SLOT_AT).toStringUtf8())
                          .collect(joining("", ".{3}/[", "]/.*"))));
          default -> masksOf(some);
        };
    return new DrawnKeys(keys, some);
  }

  private static Keys masksOf(List<OwnedRow> rows) {
    var mask = new byte[SLOT_AT + 1];
    mask[SLOT_AT] = (byte) 0xff;
    Keys keys = Keys.ALL;
    for (OwnedRow row : rows) {
      keys = keys.fitting(throughSlot(row), ByteString.copyFrom(mask));
    }
    return keys;
  }

  private static ByteString throughSlot(OwnedRow row) {
    return row.key.substring(0, SLOT_AT + 1);
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
