package io.refloat.cli.data;

import com.google.common.base.Strings;
import java.security.SecureRandom;
import java.util.HexFormat;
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
      Pattern.compile(BEGINS + "(?: (\\p{XDigit}{8}))?, part ([1-9]\\d{0,8}) of ([1-9]\\d{0,8})");

  final Export export;
  final int number;
  private final CRC32C checksum = new CRC32C();
  private long cells;

  /**
   * What its parts have in common.
   *
   * @param id tells them from those of any other export. A scan has one part, and needs none
   */
  record Export(String id, int parts) {
    static final Export OF_A_SCAN = new Export("", 1);

    static Export withNewId(int parts) {
      return new Export(HexFormat.of().toHexDigits(new SecureRandom().nextInt()), parts);
    }
  }

  ExportPart(Export export, int number) {
    this.export = export;
    this.number = number;
  }

  /** Empty unless that is a first line. */
  static Optional<ExportPart> begunBy(String line) {
    if (!line.startsWith(BEGINS)) {
      return Optional.empty();
    }
    return Optional.of(FIRST_LINE.matcher(line))
        .filter(Matcher::matches)
        .map(ExportPart::of)
        .filter(it -> it.number <= it.export.parts());
  }

  private static ExportPart of(Matcher line) {
    var export = new Export(Strings.nullToEmpty(line.group(1)), Integer.parseInt(line.group(3)));
    return new ExportPart(export, Integer.parseInt(line.group(2)));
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
    return (BEGINS + " " + export.id()).strip() + ", part " + number + " of " + export.parts();
  }

  String lastLine() {
    return ENDS + ", " + totals();
  }

  String totals() {
    return String.format(Locale.ROOT, "%d cells, crc32c %08x", cells, checksum.getValue());
  }
}
