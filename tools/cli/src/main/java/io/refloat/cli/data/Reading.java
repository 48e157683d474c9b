package io.refloat.cli.data;

import static io.refloat.cli.frame.Escapes.argument;
import static io.refloat.cli.frame.Escapes.escape;

import com.google.protobuf.ByteString;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Output;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.ColumnTest;
import io.refloat.client.Regex;
import io.refloat.client.Row;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import java.io.PrintStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code get} and {@code scan} share: which cells to read, and how they are printed. */
final class Reading {
  private static final int CELLS_BETWEEN_CHECKS = 4_096;

  @Option(names = "--column", paramLabel = "F[:Q]", description = "Only this; may be repeated.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--qualifier-from",
      paramLabel = "Q",
      description = "Only the columns from this one on, in each family.")
  private String fromQualifier = "";

  @Option(
      names = "--qualifier-to",
      paramLabel = "Q",
      description = "Only the columns before this one, in each family.")
  private String untilQualifier = "";

  @Option(
      names = "--qualifier-regex",
      paramLabel = "RE",
      description = "Only the columns with a match of this RE2 pattern in their qualifier.")
  private @Nullable String qualifierRegex;

  @Option(
      names = "--value-regex",
      paramLabel = "RE",
      description = "Only the cells with a match of this RE2 pattern in their value.")
  private @Nullable String valueRegex;

  @Option(
      names = "--where",
      arity = "3",
      paramLabel = TestText.LABEL,
      hideParamSyntax = true,
      description =
          "Only the rows in which that column's newest value passes; may be repeated. "
              + TestText.OPERATORS
              + ".")
  private List<String> tests = new ArrayList<>();

  @Option(names = "--or-missing", description = "With --where: a column that holds nothing passes.")
  private boolean orMissing;

  @Option(
      names = "--cells-per-row",
      paramLabel = "N",
      description = "Only the first cells of each row.")
  private @Nullable Integer cellsPerRow;

  @Option(
      names = "--keys-only",
      description = "Only the key of each row that has any of those cells.")
  private boolean keysOnly;

  @Option(names = "--versions", paramLabel = "N", description = "Of each cell. Default: 1.")
  private @Nullable Integer versions;

  @Option(
      names = "--tsv",
      description =
          "Row, F:Q and value, as 'refloat import' reads them. With --versions, also @MICROS, with"
              + " an s after it if a server picked it. A copy"
              + " needs that, or it has only the newest versions, and with new timestamps."
              + " A scan then begins and ends with lines by which import checks that it is whole.")
  private boolean tsv;

  /**
   * Off by default. It gains rows that are too large for one reply; its speed was not measured. It
   * is off because later pieces may be read at a later instant, so that half of a change can show.
   * Turn it on only for a row that is refused as too large. See journal/decisions/wide-rows.md.
   */
  @Option(
      names = "--in-pieces",
      description = "Read rows of any size. One over 1 MB may then show only part of a change.")
  private boolean inPieces;

  private record PrintedCell(String row, String column, String value, BigInteger timestampMicros) {}

  private record PrintedKey(String row) {}

  private Cells cells() {
    Cells cells =
        Cells.NEWEST
            .versions(versions == null ? 1 : versions)
            .qualifiersBetween(argument(fromQualifier), argument(untilQualifier));
    if (tsv && versions != null) {
      cells = cells.tellPicked();
    }
    for (String column : columns) {
      cells = ColumnName.parse(column).addTo(cells);
    }
    if (qualifierRegex != null) {
      cells = cells.qualifiersMatching(Regex.anywhere(qualifierRegex));
    }
    if (valueRegex != null) {
      cells = cells.valuesMatching(Regex.anywhere(valueRegex));
    }
    if (cellsPerRow != null) {
      cells = cells.firstCells(cellsPerRow);
    }
    for (ColumnTest test : TestText.parse(tests, orMissing)) {
      cells = cells.inRowsPassing(test);
    }
    return keysOnly ? cells.keysOnly() : cells;
  }

  /**
   * Prints cells as they come, and returns how many there were. Only a success ends the array, or
   * the last line.
   *
   * @param part what the lines are, if they have timestamps, or null if they are no export
   */
  long print(Table table, Scan scan, TableTime time, @Nullable ExportPart part, Output output) {
    long count = 0;
    var lines = new TsvPrinter(versions != null, time, versions != null ? part : null);
    boolean asTsv = isTsv(output);
    if (asTsv) {
      lines.begin(output.stream());
    }
    for (Row row : table.scan((inPieces ? scan.inPieces() : scan).select(time.applyTo(cells())))) {
      String key = escape(row.key());
      PrintStream out = output.stream();
      for (Cell cell : row.cells()) {
        if (asTsv) {
          lines.print(key, cell, out);
        } else {
          print(key, cell, time, count == 0, output);
        }
        // A check flushes. After the first, an export that is killed cannot pass for an empty one.
        count++;
        if ((count % CELLS_BETWEEN_CHECKS == 0 || (asTsv && count == 1)) && out.checkError()) {
          throw new CommandFailure(
              "cannot write the output: its disk is full, or its reader has left");
        }
      }
    }
    if (asTsv) {
      lines.end(output.stream());
    } else if (count == 0) {
      output.result(List.of(), () -> "");
    } else if (output.json()) {
      output.stream().println("\n]");
    }
    return count;
  }

  /** Ends the output with a line that {@code import} refuses, also if there was no row. */
  void markFailed(Output output) {
    if (isTsv(output)) {
      output.stream().print("\n" + CellLines.CUT_OFF);
    }
  }

  private boolean isTsv(Output output) {
    return tsv && !keysOnly && !output.json();
  }

  private void print(String key, Cell cell, TableTime time, boolean isFirst, Output output) {
    var printed =
        new PrintedCell(
            key,
            cell.family() + ":" + escape(cell.qualifier()),
            escape(cell.value()),
            new BigInteger(time.digitsOf(cell)));
    PrintStream out = output.stream();
    if (output.json()) {
      out.print(
          (isFirst ? "[\n" : ",\n") + Output.toJson(keysOnly ? new PrintedKey(key) : printed));
    } else if (keysOnly) {
      out.println(key);
    } else {

      String value =
          looksLikeCounter(cell.value()) ? cell.counter() + " (counter)" : printed.value();
      out.println(
          printed.row() + "  " + printed.column() + "  " + time.instantOf(cell) + "  " + value);
    }
  }

  /** No text begins with either byte, and every counter of ordinary size does. */
  private static boolean looksLikeCounter(ByteString value) {
    return value.size() == Long.BYTES && (value.byteAt(0) == 0 || value.byteAt(0) == -1);
  }

  /** For a copy: as {@code import} reads them, and every version unless fewer were asked for. */
  void useExportFormat() {
    tsv = true;
    versions = Objects.requireNonNullElse(versions, Integer.MAX_VALUE);
  }
}
