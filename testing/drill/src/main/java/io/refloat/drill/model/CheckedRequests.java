package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.Row;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.client.WriteResult;
import io.refloat.drill.history.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Sends one request and checks its answer, or throws a {@link Mismatch}. A request that is refused
 * for a reason that faults explain must have changed nothing, which later reads show.
 */
final class CheckedRequests {
  private final Table table;
  private final SchemaHistory schema;
  private final ModelLedger ledger;

  /** Is run after a row's first piece, and does not write to it. */
  interface Interlude {
    void after(Row piece) throws InterruptedException;
  }

  CheckedRequests(Table table, SchemaHistory schema, ModelLedger ledger) {
    this.table = table;
    this.schema = schema;
    this.ledger = ledger;
  }

  /** Returns false if the outcome is unknown. */
  boolean write(OwnedRow row, DrawnChange change) {
    long sent = ledger.now();
    try {
      WriteResult result = table.write(change.toRowChange(row.key));
      Interval during = ledger.since(sent);
      ledger.timeOff.noteAnswer();
      row.note(during, change + " gave " + result);
      row.expected.write(change, result, during);
      ledger.writes.increment();
      return true;
    } catch (RefloatException e) {
      row.note(ledger.since(sent), change + " failed: " + e.getMessage());
      excuse(e, change.familiesNamed(), sent);
      return e.effect() == RefloatException.Effect.NONE;
    }
  }

  void get(OwnedRow row, DrawnSelection asked) {
    long sent = ledger.now();
    try {
      List<Cell> cells = table.get(row.key, asked.toCells()).map(Row::cells).orElse(List.of());
      check(row, row.expected, "get", asked, cells, ledger.since(sent));
    } catch (RefloatException e) {
      excuse(e, asked.familiesNamed(), sent);
    }
  }

  void getAll(List<OwnedRow> rows, DrawnSelection asked) {
    long sent = ledger.now();
    try {
      List<Optional<Row>> got =
          table.getAll(rows.stream().map(row -> row.key).toList(), asked.toCells());
      Interval during = ledger.since(sent);
      for (int i = 0; i < rows.size(); i++) {
        OwnedRow row = rows.get(i);
        check(
            row,
            row.expected,
            "getAll",
            asked,
            got.get(i).map(Row::cells).orElse(List.of()),
            during);
      }
    } catch (RefloatException e) {
      excuse(e, asked.familiesNamed(), sent);
    }
  }

  /**
   * Scans neighbouring rows whole.
   *
   * @param unknown rows that may lie among them, of which nothing is expected
   */
  void scan(
      List<OwnedRow> rows,
      FilterChooser.DrawnKeys wanted,
      Set<ByteString> unknown,
      DrawnSelection asked,
      int limit,
      boolean reversed) {
    long sent = ledger.now();
    var scan =
        Scan.range(rows.getFirst().key, Scan.row(rows.getLast().key).end()).where(wanted.keys());
    scan = reversed ? scan.inReverse() : scan;
    NavigableMap<ByteString, List<Cell>> got;
    try {
      got = byKey(table.scan(scan.select(asked.toCells()).limit(limit)), limit, reversed);
    } catch (RefloatException e) {
      excuse(e, asked.familiesNamed(), sent);
      return;
    }
    Interval during = ledger.since(sent);
    var strangers = new TreeMap<>(got);
    for (OwnedRow row : wanted.rows()) {
      if (got.size() < limit || got.ceilingKey(row.key) != null) {
        check(row, row.expected, "scan", asked, got.getOrDefault(row.key, List.of()), during);
      }
      strangers.remove(row.key);
    }
    if (!unknown.containsAll(strangers.keySet())) {
      throw new Mismatch(Promise.COMPLETE_SCAN, "a scan gave a row that it was not asked for");
    }
  }

  /** Returns whether the read was answered. */
  boolean readInPieces(OwnedRow row, DrawnSelection asked, Interlude interlude)
      throws InterruptedException {
    long sent = ledger.now();
    var cells = new ArrayList<Cell>();
    int pieces = 0;
    try {
      for (Row piece : table.scan(Scan.row(row.key).select(asked.toCells()).inPieces())) {
        cells.addAll(piece.cells());
        if (++pieces == 1) {
          interlude.after(piece);
        }
      }
    } catch (RefloatException e) {
      excuse(e, asked.familiesNamed(), sent);
      return false;
    }
    ledger.rowsInPieces.add(pieces > 1 ? 1 : 0);
    check(row, row.expected, pieces + " pieces", asked, cells, ledger.since(sent));
    return true;
  }

  /**
   * Sends a get while a write is under way. However wide the row, it must come as it was before the
   * write or after it. Returns false if the write's outcome is unknown.
   */
  boolean writeAndGet(OwnedRow row, DrawnChange change, CompletableFuture<?> whenToGet) {
    var asked = DrawnSelection.EVERYTHING;
    long sent = ledger.now();
    ExpectedRow before = row.expected.copy();
    var got = whenToGet.thenCompose(_ -> table.getAsync(row.key, asked.toCells()));
    if (!write(row, change)) {
      return false;
    }
    try {
      List<Cell> cells = got.join().map(Row::cells).orElse(List.of());
      checkEither(row, before, "get meanwhile", asked, cells, ledger.since(sent));
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof RefloatException failure)) {
        throw e;
      }
      excuse(failure, Stream.empty(), sent);
    }
    return true;
  }

  private void checkEither(
      OwnedRow row,
      ExpectedRow before,
      String what,
      DrawnSelection asked,
      List<Cell> cells,
      Interval during) {
    try {
      check(row, before, what, asked, cells, during);
    } catch (Mismatch notBefore) {
      try {
        row.expected.copy().read(asked, cells, during);
      } catch (Mismatch notAfter) {
        throw new Mismatch(
            Promise.ATOMIC_ROW,
            "it is neither from before a change (%s) nor from after it (%s)"
                .formatted(notBefore.getMessage(), notAfter.getMessage()));
      }
    }
  }

  private void check(
      OwnedRow row,
      ExpectedRow expected,
      String what,
      DrawnSelection asked,
      List<Cell> cells,
      Interval during) {
    row.note(during, "%s of %s gave %d cells".formatted(what, asked, cells.size()));
    ledger.reads.increment();
    ledger.timeOff.noteAnswer();
    try {
      expected.read(asked, cells, during);
    } catch (Mismatch mismatch) {
      throw mismatch.in(row);
    }
  }

  private void excuse(RefloatException failure, Stream<String> familiesNamed, long sent) {
    boolean noSuchFamily =
        failure.code() == Code.INVALID
            && familiesNamed.anyMatch(family -> schema.mayBeDropped(family, sent));
    if (!noSuchFamily && !ledger.isPassing(failure)) {
      throw new Mismatch(
          Promise.VALID_REQUEST,
          "a valid request failed as " + failure.code() + ": " + failure.getMessage());
    }
    ledger.refused.add(failure.effect() == RefloatException.Effect.NONE ? 1 : 0);
  }

  private static NavigableMap<ByteString, List<Cell>> byKey(
      Iterable<Row> scan, int limit, boolean reversed) {
    var order = ByteString.unsignedLexicographicalComparator();
    var rows = new TreeMap<ByteString, List<Cell>>(reversed ? order.reversed() : order);
    for (Row row : scan) {
      if (row.cells().isEmpty() || rows.size() == limit || rows.ceilingKey(row.key()) != null) {
        String key = ModelPlan.describe(row.key());
        throw new Mismatch(Promise.COMPLETE_SCAN, key + " is empty, too many, or out of order");
      }
      rows.put(row.key(), row.cells());
    }
    return rows;
  }
}
