package io.refloat.cli.data;

import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.TableInfo;
import io.refloat.protocol.table.Granularity;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A table's timestamps as commands read and print them, which is always in microseconds. Those of a
 * table of any milliseconds may then be too large for a long, so requests to it count milliseconds.
 */
record TableTime(Granularity granularity, List<Family> families) {
  static final String SYNTAX =
      "microseconds, milliseconds as in 1700000000000ms, or a time as 'get' prints it";

  private static final Pattern NUMBER = Pattern.compile("([0-9]{1,30})(ms)?");

  static TableTime of(RefloatClient client, String table) {
    return of(client.admin().table(table));
  }

  static TableTime of(TableInfo table) {
    return new TableTime(table.granularity(), table.families());
  }

  boolean inMillis() {
    return granularity == Granularity.ANY_MILLIS;
  }

  Cells applyTo(Cells cells) {
    return inMillis() ? cells.inMillis() : cells;
  }

  RowChange applyTo(RowChange change) {
    return inMillis() ? change.inMillis() : change;
  }

  /** Takes any form of {@link #SYNTAX}. */
  long parse(String text) {
    try {
      return parseMicros(microsIn(text));
    } catch (DateTimeParseException | ArithmeticException | NumberFormatException e) {
      throw new IllegalArgumentException(
          "'%.60s' is no timestamp that the table can hold. Give %s".formatted(text, SYNTAX), e);
    }
  }

  private static String microsIn(String text) {
    Matcher number = NUMBER.matcher(text);
    if (number.matches()) {
      return number.group(1) + (number.group(2) == null ? "" : "000");
    }
    Instant time = Instant.parse(text);
    return BigDecimal.valueOf(time.getEpochSecond())
        .add(BigDecimal.valueOf(time.getNano(), 9))
        .movePointRight(6)
        .toBigIntegerExact()
        .toString();
  }

  /** Throws a {@link NumberFormatException} if it is no number that the table can hold. */
  private long parseMicros(String digits) {
    if (!inMillis() || !digits.endsWith("000") || digits.length() == 3) {
      long micros = RowChange.checkedTimestamp(Long.parseLong(digits), granularity);
      return inMillis() ? micros / 1_000 : micros;
    }
    long millis = Long.parseLong(digits.substring(0, digits.length() - 3));
    return RowChange.checkedTimestamp(millis, Granularity.MICROS);
  }

  String digitsOf(Cell cell) {
    return cell.timestamp() + (inMillis() && cell.timestamp() != 0 ? "000" : "");
  }

  Instant instantOf(Cell cell) {
    return instantOf(cell.timestamp());
  }

  Instant instantOf(long timestamp) {
    return Instant.EPOCH.plus(timestamp, inMillis() ? ChronoUnit.MILLIS : ChronoUnit.MICROS);
  }
}
