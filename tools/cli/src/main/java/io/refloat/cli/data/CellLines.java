package io.refloat.cli.data;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import io.refloat.cli.frame.Escapes;
import io.refloat.client.BulkLoad;
import io.refloat.client.Cell;
import io.refloat.client.Family;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.protocol.Limits;
import io.refloat.protocol.text.TextLines;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks lines of row, F:Q, value and perhaps a timestamp, with tabs between them. Blank
 * lines are skipped, and so are the first and last of an export, which is checked. Only its newline
 * shows that a line is whole.
 */
final class CellLines {
  /** What a failed scan prints last. No line has so many tabs, whatever is joined to it. */
  static final String CUT_OFF = "(cut off)\t\t\t\t";

  /** Follows a timestamp that a server picked. */
  static final String PICKED = "s";

  /** The largest change, with every byte escaped. */
  private static final int MAX_LINE_BYTES = 4 * Limits.MAX_CHANGE_BYTES;

  private final TextLines lines;
  private final ExportCheck exports = new ExportCheck();
  private final Set<String> families;
  private final TableTime time;
  private final AgeCheck ages;

  /** Its timestamp is in the unit that {@link TableTime} gives requests. */
  record Line(
      ByteString row,
      String family,
      ByteString qualifier,
      ByteString value,
      OptionalLong timestamp,
      boolean picked) {
    int bytes() {
      return row.size() + family.length() + qualifier.size() + value.size();
    }

    void addTo(BulkLoad load) {
      if (timestamp.isPresent()) {
        load.put(row, new Cell(family, qualifier, timestamp.getAsLong(), value, picked));
      } else {
        load.put(row, family, qualifier, value);
      }
    }

    RowChange addTo(RowChange change) {
      if (picked) {
        return change.putPicked(family, qualifier, timestamp.getAsLong(), value);
      }
      return timestamp.isPresent()
          ? change.put(family, qualifier, timestamp.getAsLong(), value)
          : change.put(family, qualifier, value);
    }
  }

  CellLines(InputStream in, TableTime time) {
    this.lines = new TextLines(in, MAX_LINE_BYTES);
    families = time.families().stream().map(Family::name).collect(toSet());
    ages = new AgeCheck(time, Instant.now());
    this.time = time;
  }

  /** An empty change, to which lines of this row can be added. */
  RowChange changeOf(ByteString row) {
    return time.applyTo(RowChange.of(row));
  }

  /** Null at the end. Throws {@link TextLines.BadLineException}. */
  @Nullable Line next() throws IOException {
    for (String text = lines.next(); text != null; text = lines.next()) {
      if (text.startsWith(CUT_OFF)) {
        throw lines.bad("the scan that printed this failed, so the input is cut off here");
      }
      if (!lines.isTerminated()) {
        throw lines.bad("it does not end with a newline, so the input may have been cut off");
      }
      try {
        if (!text.isBlank() && exports.isCell(text)) {
          return parse(text);
        }
      } catch (IllegalArgumentException | RefloatException e) {
        throw lines.bad(String.valueOf(e.getMessage()));
      }
    }
    try {
      exports.end();
    } catch (IllegalArgumentException e) {
      throw lines.bad(String.valueOf(e.getMessage()));
    }
    return null;
  }

  /** What the user should know, once all has been read. */
  List<String> remarks() {
    return Stream.concat(exports.remark().stream(), ages.remark().stream()).toList();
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
    boolean picked = timed && fields[3].endsWith(PICKED) && !fields[3].endsWith("ms");
    var line =
        new Line(
            Escapes.keyInFile(fields[0]),
            family,
            Escapes.argument(fields[1].substring(colon + 1)),
            Escapes.argument(fields[2]),
            timed ? OptionalLong.of(timestampOf(fields[3], picked)) : OptionalLong.empty(),
            picked);
    RowChange.checkCell(line.row(), line.qualifier(), line.value());
    line.timestamp().ifPresent(timestamp -> ages.add(family, timestamp));
    return line;
  }

  private long timestampOf(String field, boolean picked) {
    return time.parse(field.substring(1, field.length() - (picked ? PICKED.length() : 0)));
  }
}
