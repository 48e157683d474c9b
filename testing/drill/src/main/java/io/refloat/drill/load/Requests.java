package io.refloat.drill.load;

import com.google.protobuf.ByteString;
import io.refloat.client.Page;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Scanner;
import io.refloat.client.Table;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Call.Kind;
import io.refloat.drill.history.Call.Outcome;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.load.RowFormat.Shape;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends single requests through each client in turn, and records each. Nothing here blocks, and
 * each future gives the recorded call however the request ended.
 */
final class Requests {
  static final int SHORT_SCAN_ROWS = 10;

  private final List<Table> tables;
  private final AtomicInteger turn;
  private final RowFormat format;
  private final Ledger ledger;
  private final BulkRows bulk;
  private final List<ClientWaits> watches;
  private final Consumer<Throwable> onFailure;

  Requests(List<Table> tables, Ledger ledger, BulkRows bulk) {
    this.tables = tables;
    this.format = ledger.format;
    this.ledger = ledger;
    this.bulk = bulk;
    turn = new AtomicInteger();
    watches = new CopyOnWriteArrayList<>();
    onFailure = _ -> {};
  }

  private Requests(Requests same, Consumer<Throwable> onFailure) {
    tables = same.tables;
    format = same.format;
    ledger = same.ledger;
    bulk = same.bulk;
    turn = same.turn;
    watches = same.watches;
    this.onFailure = onFailure;
  }

  /** The same requests. Why one failed, which its record does not say, is told before it ends. */
  Requests tellingFailuresTo(Consumer<Throwable> listener) {
    return new Requests(this, listener);
  }

  CompletableFuture<Call> put(long row, Shape shape, long due) {
    long number = ledger.nextNumber(shape);
    return write(Kind.PUT, row, number, 0, format.put(row, number), due);
  }

  /** Puts the cell of an expiring row, with a timestamp of the client's. */
  CompletableFuture<Call> putDated(long row, long timestampMicros, long due) {
    long number = ledger.nextNumber(Shape.ONE_CELL);
    RowChange change =
        RowChange.of(RowFormat.key(row))
            .put(
                RowFormat.EXPIRING_FAMILY,
                RowFormat.QUALIFIER,
                timestampMicros,
                format.value(row, number));
    return write(Kind.PUT, row, number, 0, change, due);
  }

  CompletableFuture<Call> checkAndPut(long row, long expected, long due) {
    long number = ledger.nextNumber(Shape.ONE_CELL);
    RowChange change = format.checkAndPut(row, expected, number);
    return write(Kind.CHECK_AND_PUT, row, number, expected, change, due);
  }

  CompletableFuture<Call> delete(long row, long due) {
    RowChange change = RowChange.of(RowFormat.key(row)).deleteRow();
    return write(Kind.DELETE, row, Call.ABSENT, 0, change, due);
  }

  CompletableFuture<Call> increment(long row, long due) {
    RowChange change =
        RowChange.of(RowFormat.key(row)).increment(RowFormat.FAMILY, RowFormat.QUALIFIER, 1);
    return write(Kind.INCREMENT, row, 0, 0, change, due);
  }

  private CompletableFuture<Call> write(
      Kind kind, long row, long number, long expected, RowChange change, long due) {
    long invoked = ledger.now();
    return send(
        table -> table.writeAsync(change),
        (result, failure) -> {
          Outcome outcome =
              result == null || result.applied() ? ledger.outcomeOf(failure) : Outcome.NOT_MET;
          long value =
              result != null && kind == Kind.INCREMENT ? result.counters().getFirst() : number;
          return new Call(kind, row, value, expected, outcome, due, invoked, ledger.now());
        });
  }

  CompletableFuture<Call> get(long row, long due) {
    long invoked = ledger.now();
    return send(
        table ->
            table
                .getAsync(RowFormat.key(row), RowFormat.EVERYTHING)
                .thenApply(it -> it.map(Row::cells).orElse(List.of())),
        (cells, failure) -> {
          long returned = ledger.now();
          long value = cells == null ? Call.ABSENT : format.read(row, cells, ledger.violations);
          return new Call(
              Kind.GET, row, value, 0, ledger.outcomeOfRead(failure), due, invoked, returned);
        });
  }

  CompletableFuture<Call> shortScan(RowRange range, long due) {
    var audit = new ScanAudit(range, SHORT_SCAN_ROWS, due, ledger, bulk);
    return send(
        table -> pages(scanner(table, range, SHORT_SCAN_ROWS).firstPageAsync(), audit),
        (_, failure) -> audit.finish(failure));
  }

  /** Blocks, because so many rows should not be checked on the client's threads. */
  Call wholeScan(RowRange range) {
    var audit = new ScanAudit(range, Long.MAX_VALUE, ledger.now(), ledger, bulk);
    var scanned = new CompletableFuture<Void>();
    try {
      scanner(tables.get(nextClient()), range, Long.MAX_VALUE).forEach(audit::accept);
      scanned.complete(null);
    } catch (RuntimeException e) {
      scanned.completeExceptionally(e);
    }
    return ledger.record(scanned, (_, failure) -> audit.finish(failure)).join();
  }

  private static Scanner scanner(Table table, RowRange range, long limit) {
    // From the very start, so that a key below every recorded one is seen too.
    ByteString start = range.first() == 0 ? ByteString.EMPTY : RowFormat.key(range.first());
    Scan scan = Scan.range(start, ByteString.copyFrom(range.endKey()));
    return table.scan(scan.select(RowFormat.EVERYTHING).limit(limit));
  }

  /** Begins to note each client's longest wait. */
  ClientWaits watchClients() {
    var waits = new ClientWaits(tables.size());
    watches.add(waits);
    return waits;
  }

  private <T> CompletableFuture<Call> send(
      Function<Table, CompletableFuture<T>> request,
      BiFunction<@Nullable T, @Nullable Throwable, Call> describe) {
    int client = nextClient();
    return ledger.record(
        request.apply(tables.get(client)),
        (result, failure) -> {
          Call call = describe.apply(result, failure);
          watches.forEach(waits -> waits.add(client, call));
          if (failure != null) {
            onFailure.accept(failure);
          }
          return call;
        });
  }

  private int nextClient() {
    return Math.floorMod(turn.getAndIncrement(), tables.size());
  }

  private static CompletableFuture<Void> pages(CompletableFuture<Page> next, ScanAudit audit) {
    return next.thenCompose(
        page -> {
          page.rows().forEach(audit::accept);
          return page.isLast()
              ? CompletableFuture.completedFuture(null)
              : pages(page.nextAsync(), audit);
        });
  }
}
