package io.refloat.cli.data;

import static io.refloat.cli.frame.Escapes.unescape;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks lines of row, F:Q, value and perhaps a timestamp, with tabs between them. Blank
 * lines are skipped. Only its newline shows that a line is whole.
 */
final class CellLines {
  /** Follows a timestamp that a server picked. */
  static final String PICKED = "s";

  /** The largest change, with every byte escaped. */
  private static final int MAX_LINE_BYTES = 4 * Limits.MAX_CHANGE_BYTES;

  private final InputStream in;
  private final Set<String> families;
  private final byte[] buffer = new byte[1 << 16];
  private int position;
  private int limit;
  private long lineNumber;

  record Line(
      ByteString row,
      String family,
      ByteString qualifier,
      ByteString value,
      OptionalLong micros,
      boolean picked) {
    int bytes() {
      return row.size() + family.length() + qualifier.size() + value.size();
    }

    RowChange addTo(RowChange change) {
      if (picked) {
        return change.putPicked(family, qualifier, micros.getAsLong(), value);
      }
      return micros.isPresent()
          ? change.put(family, qualifier, micros.getAsLong(), value)
          : change.put(family, qualifier, value);
    }
  }

  CellLines(InputStream in, Set<String> families) {
    this.in = in;
    this.families = families;
  }

  /** Null at the end. A bad line is a {@link CommandFailure} that gives its number. */
  @Nullable Line next() throws IOException {
    try {
      String text;
      do {
        lineNumber++;
        text = readLine();
      } while (text != null && text.isEmpty());
      return text == null ? null : parse(text);
    } catch (IllegalArgumentException | RefloatException e) {
      throw new CommandFailure("line " + lineNumber + ": " + e.getMessage(), e);
    }
  }

  private Line parse(String text) {
    String[] fields = text.split("\t", -1);
    // The sign keeps a number after a stray tab from passing for a timestamp.
    boolean timed = fields.length == 4 && fields[3].startsWith("@");
    if (fields.length != 3 && !timed) {
      throw new IllegalArgumentException(
          "expected row, F:Q and value with tabs between them, but found %d field(s)"
              .formatted(fields.length));
    }
    int colon = fields[1].indexOf(':');
    if (colon < 0) {
      throw new IllegalArgumentException("the second field must be FAMILY:QUALIFIER");
    }
    String family = fields[1].substring(0, colon);
    if (!families.contains(family)) {
      throw new IllegalArgumentException("the table has no family '%.200s'".formatted(family));
    }
    boolean picked = timed && fields[3].endsWith(PICKED);
    var line =
        new Line(
            unescape(fields[0]),
            family,
            unescape(fields[1].substring(colon + 1)),
            unescape(fields[2]),
            timed ? OptionalLong.of(microsOf(fields[3], picked)) : OptionalLong.empty(),
            picked);
    var _ = line.addTo(RowChange.of(line.row())); // checks the sizes
    return line;
  }

  private static long microsOf(String field, boolean picked) {
    try {
      return Long.parseLong(field.substring(1, field.length() - (picked ? PICKED.length() : 0)));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("a timestamp must be @ and a number of microseconds", e);
    }
  }

  private @Nullable String readLine() throws IOException {
    var line = new ByteArrayOutputStream();
    while (position < limit || refill()) {
      int start = position;
      while (position < limit && buffer[position] != '\n') {
        position++;
      }
      line.write(buffer, start, position - start);
      if (line.size() > MAX_LINE_BYTES) {
        throw new IllegalArgumentException("it is longer than " + MAX_LINE_BYTES + " bytes");
      }
      if (position < limit) {
        position++;
        return withoutReturn(line.toString(ISO_8859_1));
      }
    }
    if (line.size() > 0) {
      throw new IllegalArgumentException(
          "it does not end with a newline, so the input may have been cut off");
    }
    return null;
  }

  private boolean refill() throws IOException {
    position = 0;
    limit = in.read(buffer);
    return limit > 0;
  }

  private static String withoutReturn(String line) {
    return line.endsWith("\r") ? line.substring(0, line.length() - 1) : line;
  }
}
