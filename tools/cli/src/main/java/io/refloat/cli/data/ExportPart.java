package io.refloat.cli.data;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * One stream of an export, between a first line that promises a last, and that last one. Neither
 * has a tab, so no cell's line can be taken for them.
 */
final class ExportPart {
  private static final String BEGINS = "# refloat export";
  private static final String ENDS = "# end of export";
  private static final Pattern FIRST_LINE =
      Pattern.compile(BEGINS + ", part ([1-9]\\d{0,8}) of ([1-9]\\d{0,8})");

  final int number;
  final int parts;
  private final CRC32C checksum = new CRC32C();
  private long cells;

  ExportPart(int number, int parts) {
    this.number = number;
    this.parts = parts;
  }

  /** Empty unless that is a first line. */
  static Optional<ExportPart> begunBy(String line) {
    if (!line.startsWith(BEGINS)) {
      return Optional.empty();
    }
    return Optional.of(FIRST_LINE.matcher(line))
        .filter(Matcher::matches)
        .map(it -> new ExportPart(Integer.parseInt(it.group(1)), Integer.parseInt(it.group(2))))
        .filter(it -> it.number <= it.parts);
  }

  static boolean isLastLine(String line) {
    return line.startsWith(ENDS) && line.indexOf('\t') < 0;
  }

  /** Takes a cell's line without its ending, which an editor may change. */
  void add(byte[] line, int from, int length) {
    checksum.update(line, from, length);
    checksum.update('\n');
    cells++;
  }

  String firstLine() {
    return BEGINS + ", part " + number + " of " + parts;
  }

  String lastLine() {
    return ENDS + ", " + totals();
  }

  String totals() {
    return String.format(Locale.ROOT, "%d cells, crc32c %08x", cells, checksum.getValue());
  }
}
