package io.refloat.cli.data;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Verdict;
import io.refloat.client.BulkLoad;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.TableInfo;
import io.refloat.protocol.text.TextLines;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat import}. */
@Command(
    name = "import",
    description = {
      "Write the cells on standard input: row, F:Q and value, with tabs between them.",
      "A fourth field, @TIME, gives the version's timestamp: " + TableTime.SYNTAX + ".",
      "An s after microseconds says that a server picked it, so that a gateway's put at its millisecond replaces it.",
      "An export is checked against its first and last lines, and an empty input is refused.",
      "The input is UTF-8. Inside a field, write \\\\, \\t, \\n, \\r and \\xNN. Every line ends with a newline. The input"
          + " is first copied to a temporary file and checked, so a bad line changes nothing. Of two lines for one version the later"
          + " wins. Exit code 0 means that every cell was acknowledged."
    },
    footer = {"refloat import metrics < cells.tsv", "refloat import metrics --bulk < cells.tsv"})
public final class ImportCommand extends ClientCommand {
  private static final int BATCH_CELLS = 20_000;
  private static final int BATCH_BYTES = 4 << 20;
  private static final int CELLS_PER_UPDATE = 100_000;

  @Parameters(paramLabel = "TABLE")
  private String table;

  /**
   * Off by default. It was three times as quick on large input, and loads all or nothing. It is off
   * because it pauses the shards for a moment and needs the role admin. Turn it on for more than
   * some megabytes. See journal/decisions/bulk-load.md.
   */
  @Option(
      names = "--bulk",
      description =
          "Sort the cells and attach them as files, past the log: all at one instant, or none.")
  private boolean bulk;

  @Override
  protected void run(RefloatClient client) throws IOException {
    TableInfo target = client.admin().table(table);
    long cells = bulk ? loadFiles(client, target) : writeRows(client, target);
    output().result(Map.of("cells", cells), () -> "Imported " + cells + " cell(s).");
  }

  private long loadFiles(RefloatClient client, TableInfo target) throws IOException {
    try (BulkLoad load = client.beginBulkLoad(table)) {
      if (TableTime.of(target).inMillis()) {
        load.inMillis();
      }
      long cells = read(linesOf(System.in, target), "sorting", line -> line.addTo(load));
      load.onProgress(
          percent ->
              output().progress(percent < 100 ? "writing files: " + percent + "%" : "attaching"));
      load.commit();
      return cells;
    } catch (UncheckedIOException e) {
      throw new CommandFailure(
          "cannot sort in %s: %s; nothing was imported"
              .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
          e);
    } catch (RefloatException e) {
      String effect =
          e.effect() == RefloatException.Effect.NONE
              ? "nothing was imported"
              : "'refloat op list' says whether all was imported, or nothing";
      throw new CommandFailure(e.getMessage() + "; " + effect, e);
    }
  }

  private long writeRows(RefloatClient client, TableInfo target) throws IOException {
    var file = Files.createTempFile("refloat-import", ".tsv");
    try (var spool = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE)) {
      output().progress("reading");
      System.in.transferTo(Channels.newOutputStream(spool));
      long cells;
      LongPredicate replaced;
      try (var columns = new RepeatedColumns(spool.size())) {
        cells = read(linesOf(spool, target), "checking", columns::add);
        replaced = columns.replaced();
      }
      write(client.table(table).pinnedTo(target.id()), linesOf(spool, target), cells, replaced);
      return cells;
    }
  }

  private static CellLines linesOf(FileChannel spool, TableInfo target) throws IOException {
    return linesOf(Channels.newInputStream(spool.position(0)), target);
  }

  private static CellLines linesOf(InputStream in, TableInfo target) {
    return new CellLines(in, TableTime.of(target));
  }

  private long read(CellLines lines, String doing, Consumer<CellLines.Line> action)
      throws IOException {
    long cells = 0;
    try {
      for (CellLines.Line line; (line = lines.next()) != null; cells++) {
        if (cells % CELLS_PER_UPDATE == 0) {
          output().progress("%s: %,d cells".formatted(doing, cells));
        }
        action.accept(line);
      }
    } catch (TextLines.BadLineException badLine) {
      throw new CommandFailure(
          badLine.getMessage() + "; nothing was imported", badLine, Verdict.INVALID);
    }
    lines.remarks().forEach(output()::note);
    return cells;
  }

  /** One batch at a time, which keeps two lines for the same cell in their order. */
  private void write(Table target, CellLines lines, long total, LongPredicate replaced)
      throws IOException {
    boolean isPinned = false;
    for (long written = 0; written < total; ) {
      output().progress("imported %,d of %,d cells".formatted(written, total));
      var batch = new LinkedHashMap<ByteString, RowChange>();
      // The first cell goes alone, so that all others are sent with the families pinned.
      int mostRows = isPinned ? BATCH_CELLS : 1;
      isPinned = true;
      long cells = 0;
      CellLines.Line line;
      for (int added = 0, bytes = 0;
          batch.size() < mostRows
              && added < BATCH_CELLS
              && bytes < BATCH_BYTES
              && (line = lines.next()) != null;
          cells++) {
        if (!replaced.test(written + cells)) {
          line.addTo(batch.computeIfAbsent(line.row(), lines::changeOf));
          added++;
          bytes += line.bytes();
        }
      }
      try {
        target.writeAll(List.copyOf(batch.values()));
      } catch (RefloatException e) {
        throw new CommandFailure(
            "the first %d cells were imported, and perhaps some more; then %s"
                .formatted(written, e.getMessage()),
            e,
            written > 0 ? Verdict.of(e).afterChanges() : Verdict.of(e));
      }
      written += cells;
    }
  }
}
