package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Regex;
import java.util.regex.Pattern;

/**
 * What a read has its servers filter by.
 *
 * @param untilQualifier empty for no bound
 * @param qualifierRegex empty for none
 * @param cellsPerFamily 0 for all
 */
record DrawnFilters(
    String fromQualifier,
    String untilQualifier,
    String qualifierRegex,
    Values values,
    int cellsPerFamily,
    boolean omitValues) {
  static final DrawnFilters NONE = new DrawnFilters("", "", "", Values.ANY, 0, false);

  private static final long FIRST_NUMBER = 20;
  private static final long END_OF_NUMBERS = 2_000;

  /** The last two go by the number with which a value begins. */
  enum Values {
    ANY,
    WITH_A_LOW_LAST_BYTE,
    IN_A_RANGE
  }

  Cells addTo(Cells others) {
    Cells cells =
        switch (values) {
          case ANY -> others;
          case WITH_A_LOW_LAST_BYTE -> others.valuesMatching(Regex.anywhere("^.{7}[\\x00-\\x3f]"));
          case IN_A_RANGE ->
              others.valuesBetween(
                  ModelValues.counter(FIRST_NUMBER), ModelValues.counter(END_OF_NUMBERS));
        };
    cells =
        cells.qualifiersBetween(
            ByteString.copyFromUtf8(fromQualifier), ByteString.copyFromUtf8(untilQualifier));
    cells =
        qualifierRegex.isEmpty() ? cells : cells.qualifiersMatching(Regex.anywhere(qualifierRegex));
    cells = cellsPerFamily == 0 ? cells : cells.firstCellsOfEachFamily(cellsPerFamily);
    return omitValues ? cells.withoutValues() : cells;
  }

  boolean includesQualifier(String qualifier) {
    return qualifier.compareTo(fromQualifier) >= 0
        && (untilQualifier.isEmpty() || qualifier.compareTo(untilQualifier) < 0)
        && (qualifierRegex.isEmpty() || Pattern.compile(qualifierRegex).matcher(qualifier).find());
  }

  boolean includesValue(ByteString value) {
    if (values == Values.ANY || value.isEmpty()) {
      return values == Values.ANY;
    }
    long number = ModelValues.numberIn(value);
    return values == Values.IN_A_RANGE
        ? number >= FIRST_NUMBER && number < END_OF_NUMBERS
        : (number & 0xff) <= 0x3f;
  }
}
