package io.refloat.shard.columns;

/**
 * Turns floating-point numbers that have few decimals into integers and back, bit for bit. A scale
 * is {@link #NONE}, or tells doubles from floats and gives the number of decimals.
 */
final class DecimalScale {
  static final int NONE = 0;

  /** Every scale fits in these bits. */
  static final int MASK = 31;

  private static final double[] POWERS = {
    1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
  };
  private static final int FIRST_OF_DOUBLES = 1;
  private static final int FIRST_OF_FLOATS = 16;
  private static final int MOST_DECIMALS_OF_DOUBLES = 10;
  private static final int MOST_DECIMALS_OF_FLOATS = 5;

  private DecimalScale() {}

  /** One under which all of these are integers. */
  static int of(long[] values, int from, int to) {
    int scale = lowest(values, from, to, FIRST_OF_DOUBLES, MOST_DECIMALS_OF_DOUBLES);
    return scale != NONE
        ? scale
        : lowest(values, from, to, FIRST_OF_FLOATS, MOST_DECIMALS_OF_FLOATS);
  }

  static long toInteger(long bits, int scale) {
    return scale < FIRST_OF_FLOATS
        ? Math.round(Double.longBitsToDouble(bits) * POWERS[scale - FIRST_OF_DOUBLES])
        : Math.round(Float.intBitsToFloat((int) bits) * POWERS[scale - FIRST_OF_FLOATS]);
  }

  static long toBits(long integer, int scale) {
    return scale < FIRST_OF_FLOATS
        ? Double.doubleToRawLongBits(integer / POWERS[scale - FIRST_OF_DOUBLES])
        : Integer.toUnsignedLong(
            Float.floatToRawIntBits((float) (integer / POWERS[scale - FIRST_OF_FLOATS])));
  }

  private static int lowest(long[] values, int from, int to, int first, int mostDecimals) {
    for (int scale = first; scale <= first + mostDecimals; scale++) {
      int at = from;
      while (at < to && toBits(toInteger(values[at], scale), scale) == values[at]) {
        at++;
      }
      if (at == to) {
        return scale;
      }
    }
    return NONE;
  }
}
