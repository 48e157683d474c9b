package io.refloat.hbase.differential;

import static java.util.stream.Collectors.joining;
import static org.apache.hadoop.hbase.util.Bytes.toStringBinary;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.jspecify.annotations.Nullable;

/** Makes a request, which is an action, a list of them or a scan, and puts its answer into text. */
final class Answers {
  static final String FAILED = "failed: ";

  private static final long BEGUN = System.currentTimeMillis() - 3_600_000;

  private Answers() {}

  @SuppressWarnings("unchecked")
  static String from(Table table, Object request) throws InterruptedException {
    try {
      if (request instanceof List<?> actions) {
        var results = new Object[actions.size()];
        table.batch((List<Row>) actions, results);
        return textOf(Arrays.asList(results));
      }
      return textOf(request instanceof Scan scan ? scan(table, scan) : act(table, (Row) request));
    } catch (IOException e) {
      return FAILED + e;
    }
  }

  @SuppressWarnings("unchecked")
  static String from(AsyncTable<?> table, Object request) throws InterruptedException {
    try {
      if (request instanceof List<?> actions) {
        return textOf(table.batchAll((List<Row>) actions).get());
      }
      return textOf(
          (request instanceof Scan scan ? table.scanAll(scan) : act(table, (Row) request)).get());
    } catch (ExecutionException e) {
      return FAILED + e.getCause();
    }
  }

  static List<Result> scan(Table table, Scan scan) throws IOException {
    var results = new ArrayList<Result>();
    try (ResultScanner scanner = table.getScanner(scan)) {
      for (Result next = scanner.next(); next != null; next = scanner.next()) {
        results.add(next);
      }
    }
    return results;
  }

  static String textOf(@Nullable Object answer) {
    if (answer instanceof List<?> list) {
      return list.stream().map(Answers::textOf).collect(joining("\n"));
    }
    if (answer instanceof CheckAndMutateResult checked) {
      return checked.isSuccess() + " " + textOf(checked.getResult());
    }
    if (answer instanceof Result result && !result.isEmpty()) {
      return toStringBinary(result.getRow())
          + Arrays.stream(result.rawCells()).map(Answers::textOfCell).collect(joining());
    }
    return answer instanceof Result result && result.getExists() != null
        ? "exists: " + result.getExists()
        : "-";
  }

  /** Timestamps that servers picked differ between the stores. */
  private static String textOfCell(Cell cell) {
    long millis = cell.getTimestamp();
    return " %s:%s@%s=%s%s"
        .formatted(
            toStringBinary(CellUtil.cloneFamily(cell)),
            toStringBinary(CellUtil.cloneQualifier(cell)),
            millis > BEGUN && millis < BEGUN + 86_400_000 ? "now" : millis,
            toStringBinary(CellUtil.cloneValue(cell)).replace("\\x00", "."),
            CellUtil.isDelete(cell) ? " (a marker)" : "");
  }

  private static @Nullable Object act(Table table, Row action) throws IOException {
    if (action instanceof Put put) {
      table.put(put);
      return null;
    } else if (action instanceof Delete delete) {
      table.delete(delete);
      return null;
    } else if (action instanceof Increment increment) {
      return table.increment(increment);
    } else if (action instanceof Append append) {
      return table.append(append);
    } else if (action instanceof RowMutations mutations) {
      return table.mutateRow(mutations);
    } else if (action instanceof Get get) {
      return table.get(get);
    }
    return table.checkAndMutate((CheckAndMutate) action);
  }

  private static CompletableFuture<?> act(AsyncTable<?> table, Row action) {
    if (action instanceof Put put) {
      return table.put(put);
    } else if (action instanceof Delete delete) {
      return table.delete(delete);
    } else if (action instanceof Increment increment) {
      return table.increment(increment);
    } else if (action instanceof Append append) {
      return table.append(append);
    } else if (action instanceof RowMutations mutations) {
      return table.mutateRow(mutations);
    } else if (action instanceof Get get) {
      return table.get(get);
    }
    return table.checkAndMutate((CheckAndMutate) action);
  }
}
