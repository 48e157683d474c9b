package io.refloat.cli.frame;

import java.util.List;
import java.util.Locale;

/** Sizes as people read them. */
public final class ByteSizes {
  private static final List<String> UNITS = List.of("KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

  private ByteSizes() {}

  /** Such as "512 B" or "1.5 GiB". */
  public static String format(long bytes) {
    int steps = bytes <= 0 ? 0 : (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes)) / 10;
    return steps == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT, "%.1f %s", (double) bytes / (1L << (10 * steps)), UNITS.get(steps - 1));
  }
}
