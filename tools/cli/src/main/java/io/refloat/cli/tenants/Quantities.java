package io.refloat.cli.tenants;

import io.refloat.client.LimitChange;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The sizes and rates of limits, as people type and read them. MB is 10^6 bytes, and MiB 2^20. */
final class Quantities {
  private static final String PREFIXES = "kmgtp";
  private static final String NUMBER = "(\\d{1,19}(?:\\.\\d{1,9})?) ?";

  private Quantities() {}

  static final class Bytes extends Converter {
    Bytes() {
      super("(?:([kmgtp])(i)?)?b", "a size, such as 2TB or 500GiB");
    }
  }

  static final class BytesPerSecond extends Converter {
    BytesPerSecond() {
      super("(?:([kmgtp])(i)?)?b/s", "a rate, such as 5MB/s");
    }
  }

  static final class PerSecond extends Converter {
    PerSecond() {
      super("(?:([kmgtp])(i)?)?/s", "a rate, such as 1M/s or 20000/s");
    }
  }

  /** To three digits, such as "1.25M". */
  static String format(double amount) {
    var rounded = BigDecimal.valueOf(Math.round(amount)).round(new MathContext(3));
    int steps = Math.min((rounded.precision() - rounded.scale() - 1) / 3, PREFIXES.length());
    String prefix = steps == 0 ? "" : "kMGTP".substring(steps - 1, steps);
    return rounded.movePointLeft(3 * steps).stripTrailingZeros().toPlainString() + prefix;
  }

  abstract static class Converter implements ITypeConverter<Long> {
    private final Pattern pattern;
    private final String example;

    Converter(String unit, String example) {
      pattern = Pattern.compile(NUMBER + unit);
      this.example = example;
    }

    @Override
    public Long convert(String typed) {
      if (typed.equals("none")) {
        return LimitChange.NONE;
      }
      Matcher parts = pattern.matcher(typed.toLowerCase(Locale.ROOT));
      if (!parts.matches()) {
        throw new TypeConversionException("'" + typed + "' is not " + example + ", or 'none'");
      }
      int steps = parts.group(2) == null ? 0 : PREFIXES.indexOf(parts.group(2)) + 1;
      BigDecimal unit = BigDecimal.valueOf(parts.group(3) == null ? 1_000 : 1_024).pow(steps);
      BigDecimal amount = new BigDecimal(parts.group(1)).multiply(unit);
      if (amount.compareTo(BigDecimal.ONE) < 0) {
        throw new TypeConversionException(
            "a limit cannot be 0: 'none' removes one, and 'limit pause' stops a caller");
      }
      if (amount.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
        throw new TypeConversionException("'" + typed + "' is too much");
      }
      return amount.longValue();
    }
  }
}
