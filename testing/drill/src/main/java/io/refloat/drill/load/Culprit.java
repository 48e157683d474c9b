package io.refloat.drill.load;

import io.refloat.client.Cells;
import io.refloat.client.RefloatException;
import io.refloat.client.Regex;
import io.refloat.client.Row;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/**
 * A caller that misbehaves in a load's table, through a client of its own, until the load stops. It
 * heeds no refusal. What it writes and is told is checked with the rest of the load.
 */
public final class Culprit {
  private static final int THREADS = 16;
  private static final int BATCH_ROWS = 500;
  private static final int FLOOD_ROW_BYTES = 1_000;
  private static final int BACKFILL_ROW_BYTES = 64;
  private static final int ROWS_OF_A_FILL = 1 << 24;
  private static final int HOT_PAIRS_OF_A_THREAD = 8;
  private static final Scan FRUITLESS =
      Scan.all().select(Cells.NEWEST.valuesMatching(Regex.anywhere("no such value")));

  private final Table table;
  private final Crew crew;
  private final Ledger ledger;
  private final BulkRows bulk;
  private final Requests requests;
  private final long hotRow;
  private final LongAdder done = new LongAdder();

  Culprit(Table table, Crew crew, Ledger ledger, BulkRows bulk, RandomGenerator random) {
    this.table = table;
    this.crew = crew;
    this.ledger = ledger;
    this.bulk = bulk;
    requests = new Requests(List.of(table), ledger, bulk);
    hotRow = RowKind.COUNTER.rowAt(random.nextLong());
  }

  void start(Job job, List<RowRange> shards) {
    switch (job) {
      case FLOOD -> crew.start("flood", () -> flood(shards));
      case SCANS -> repeat("runaway-scans", this::scan);
      case HOT_ROW -> repeat("hot-row", this::hammer);
      case BACKFILL -> crew.start("backfill", () -> backfill(shards.getLast()));
    }
  }

  /** Rows that were acknowledged, scans that ended, or answers about the hot row, so far. */
  public long done() {
    return done.sum();
  }

  /** Whether a recorded call was its own. Its batches and scans stay out of the history. */
  public boolean sent(Call call) {
    return call.row() == hotRow && call.kind() != Call.Kind.SCAN;
  }

  private void flood(List<RowRange> shards) throws InterruptedException {
    Shares shares = bulk.drawShares(List.of(shards)).getFirst();
    var writers = new Writers(THREADS, BATCH_ROWS);
    while (!crew.isStopping()) {
      bulk.pour(table, shares, ROWS_OF_A_FILL, FLOOD_ROW_BYTES, writers, crew::isStopping, done);
    }
  }

  /** Each fill has a stretch of its own, so that keys go on rising from one to the next. */
  private void backfill(RowRange last) throws InterruptedException {
    List<RowRange> stretches = last.cut(Fill.MAX_FILLS);
    var writers = new Writers(THREADS, BATCH_ROWS, Writers.Order.BY_KEY);
    for (int next = 0; !crew.isStopping(); next++) {
      var shares = new Shares(List.of(stretches.get(next)), List.of(1.0));
      bulk.pour(table, shares, ROWS_OF_A_FILL, BACKFILL_ROW_BYTES, writers, crew::isStopping, done);
    }
  }

  private void repeat(String name, Runnable step) {
    for (int thread = 0; thread < THREADS; thread++) {
      crew.start(
          name + "-" + thread,
          () -> {
            while (!crew.isStopping()) {
              step.run();
            }
          });
    }
  }

  private void scan() {
    try {
      table.scan(FRUITLESS).stream().findFirst().ifPresent(this::reportUnwanted);
      done.increment();
    } catch (RefloatException e) {
      Call.Outcome _ = ledger.outcomeOfRead(e);
    }
  }

  private void reportUnwanted(Row row) {
    String summary = "a scan gave a row that its filter does not pass";
    ledger.violations.add(
        new Violation(Promise.COMPLETE_SCAN, summary, List.of(row.key().toStringUtf8())));
  }

  private void hammer() {
    var calls = new ArrayList<CompletableFuture<Call>>();
    for (int pair = 0; pair < HOT_PAIRS_OF_A_THREAD; pair++) {
      calls.add(requests.increment(hotRow, ledger.now()));
      calls.add(requests.get(hotRow, ledger.now()));
    }
    done.add(calls.stream().filter(call -> call.join().outcome().answered()).count());
  }
}
