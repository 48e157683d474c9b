package io.refloat.shard.columns;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/**
 * Values that spell a number in the one usual way, such as {@code -12.50}, and so can be kept as
 * one.
 */
final class NumberText {
  static final int MOST_DIGITS = 18;
  static final int NO_NUMBER = -1;

  private NumberText() {}

  /** How many decimals {@code text[from, to)} has, or {@link #NO_NUMBER}. */
  static int decimals(byte[] text, int from, int to) {
    int first = from < to && text[from] == '-' ? from + 1 : from;
    int point = endOfDigits(text, first, to);
    boolean isUsual =
        point > first
            && to - first <= MOST_DIGITS
            && (text[first] != '0' || point == first + 1)
            && (point == to
                || (text[point] == '.' && point + 1 < to && endOfDigits(text, point + 1, to) == to))
            && (first == from || unscaled(text, from, to) != 0);
    return isUsual ? Math.max(to - point - 1, 0) : NO_NUMBER;
  }

  /** Such a number without its point. */
  static long unscaled(byte[] text, int from, int to) {
    long number = 0;
    for (int at = from; at < to; at++) {
      number = text[at] >= '0' ? number * 10 + text[at] - '0' : number;
    }
    return text[from] == '-' ? -number : number;
  }

  static byte[] spell(long unscaled, int decimals) {
    return BigDecimal.valueOf(unscaled, decimals)
        .toPlainString()
        .getBytes(StandardCharsets.US_ASCII);
  }

  private static int endOfDigits(byte[] text, int from, int to) {
    int at = from;
    while (at < to && text[at] >= '0' && text[at] <= '9') {
      at++;
    }
    return at;
  }
}
