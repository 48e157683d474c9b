package io.refloat.drill.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.OptionalLong;

/**
 * A recorded row's key is 16 hex digits, and is kept as the unsigned {@code long} that they spell,
 * which sorts the same way. It is a bare number because histories hold tens of millions.
 */
public final class RowKeys {
  private static final int DIGITS = 16;

  private RowKeys() {}

  public static String text(long row) {
    return HexFormat.of().toHexDigits(row);
  }

  public static byte[] bytes(long row) {
    return text(row).getBytes(US_ASCII);
  }

  /** The row that has this key, unless no recorded row could. */
  public static OptionalLong parse(byte[] key) {
    long row = 0;
    for (byte digit : key) {
      if (!HexFormat.isHexDigit(digit) || Character.isUpperCase(digit)) {
        return OptionalLong.empty();
      }
      row = row << 4 | HexFormat.fromHexDigit(digit);
    }
    return key.length == DIGITS ? OptionalLong.of(row) : OptionalLong.empty();
  }

  /** The last row whose key sorts before {@code key}, which may be any bytes. */
  static OptionalLong lastBefore(byte[] key) {
    if (Arrays.compareUnsigned(bytes(0), key) >= 0) {
      return OptionalLong.empty();
    }
    if (key.length <= DIGITS) {
      // A map has a key for each shard, and the search below formats 64 rows for each.
      byte[] padded = Arrays.copyOf(key, DIGITS);
      Arrays.fill(padded, key.length, DIGITS, (byte) '0');
      OptionalLong first = parse(padded);
      if (first.isPresent()) {
        return OptionalLong.of(first.getAsLong() - 1);
      }
    }
    long row = 0;
    for (long bit = Long.MIN_VALUE; bit != 0; bit >>>= 1) {
      if (Arrays.compareUnsigned(bytes(row | bit), key) < 0) {
        row |= bit;
      }
    }
    return OptionalLong.of(row);
  }
}
