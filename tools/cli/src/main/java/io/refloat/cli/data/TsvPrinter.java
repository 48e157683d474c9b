package io.refloat.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.refloat.cli.frame.Escapes;
import io.refloat.client.Cell;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Prints the lines that {@link CellLines} reads. An export has billions, so none becomes a string.
 * Each line's newline is written with the next line, so that the output of a process that is killed
 * does not look whole.
 */
final class TsvPrinter {
  /** For the separators, and a timestamp with its marks. */
  private static final int MOST_OTHER_BYTES = 32;

  /** Without them, an import would take the versions of a cell for one. */
  private final boolean withTimestamps;

  private final TableTime time;

  /** Null unless the lines are an export. */
  private final @Nullable ExportPart part;

  /** Begins with {@code headBytes} of a newline and the last cell's key and family. */
  private ByteBuffer line = ByteBuffer.allocate(0);

  private int headBytes;
  private boolean isFirst = true;
  private String key = "";
  private String family = "";

  TsvPrinter(boolean withTimestamps, TableTime time, @Nullable ExportPart part) {
    this.part = part;
    this.time = time;
    this.withTimestamps = withTimestamps;
  }

  void begin(PrintStream out) {
    if (part != null) {
      out.print(part.firstLine());
      isFirst = false;
    }
  }

  /** Only for a success. */
  void end(PrintStream out) {
    if (part != null) {
      out.print("\n" + part.lastLine());
    }
    if (!isFirst) {
      out.println();
    }
  }

  void print(String escapedKey, Cell cell, PrintStream out) {
    int rest =
        Escapes.MOST_BYTES_PER_BYTE * (cell.qualifier().size() + cell.value().size())
            + MOST_OTHER_BYTES;
    if (!escapedKey.equals(key)
        || !cell.family().equals(family)
        || headBytes + rest > line.capacity()) {
      beginLines(escapedKey, cell.family(), rest);
    }
    line.position(headBytes);
    Escapes.escapeInto(line, cell.qualifier());
    Escapes.escapeInto(line.put((byte) '\t'), cell.value());
    if (withTimestamps) {
      line.put(
          ("\t@" + time.digitsOf(cell) + (cell.picked() ? CellLines.PICKED : "")).getBytes(UTF_8));
    }
    if (part != null) {
      part.add(line.array(), 1, line.position() - 1);
    }
    int from = isFirst ? 1 : 0;
    isFirst = false;
    out.write(line.array(), from, line.position() - from);
  }

  private void beginLines(String newKey, String newFamily, int rest) {
    key = newKey;
    family = newFamily;
    byte[] head = ("\n" + key + "\t" + family + ":").getBytes(UTF_8);
    headBytes = head.length;
    line = headBytes + rest > line.capacity() ? ByteBuffer.allocate(headBytes + rest) : line;
    line.put(0, head);
  }
}
