package io.refloat.drill.model;

import com.google.protobuf.ByteString;
import io.refloat.client.Row;
import io.refloat.client.Table;
import io.refloat.drill.history.Violation;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Sends one request after another to rows of its own, and now and then alters the table. */
final class ModelWorker {
  /** Roughly. A smaller piece is a row's last. */
  private static final int FULL_PIECE_BYTES = 512 << 10;

  /** From a write to a get that is meant to meet it. */
  private static final Duration LONGEST_LAG = Duration.ofMillis(16);

  private final Environment environment;
  private final int number;
  private final ModelPlan plan;
  private final ModelTable table;
  private final ModelLedger ledger;
  private final RandomGenerator random;
  private final RequestChooser chooser;
  private final FilterChooser filters;
  private final CheckedRequests requests;
  private final List<OwnedRow> rows = new ArrayList<>();
  private final Set<ByteString> givenUp = new HashSet<>();
  private boolean hasReadAcrossADrop;

  ModelWorker(
      int number,
      ModelPlan plan,
      Table handle,
      ModelTable table,
      ModelLedger ledger,
      RandomGenerator random) {
    this.environment = ledger.environment;
    this.number = number;
    this.plan = plan;
    this.table = table;
    this.ledger = ledger;
    this.random = random;
    chooser = new RequestChooser(random, ledger::now);
    filters = new FilterChooser(new SplittableRandom(plan.seed() + number));
    requests = new CheckedRequests(handle, table.schema, ledger);
    for (int slot = 0; slot < ModelPlan.SLOTS; slot++) {
      rows.add(newRow(slot));
    }
  }

  void step() throws InterruptedException {
    OwnedRow row = chooser.oneOf(rows);
    try {
      send(row);
    } catch (Mismatch mismatch) {
      report(mismatch, row);
    }
  }

  /** Reads all of each row, and tries until it is answered. */
  void readAll(ModelTable.Work beforeRetry) throws InterruptedException {
    for (OwnedRow row : List.copyOf(rows)) {
      try {
        while (!requests.readInPieces(row, DrawnSelection.EVERYTHING, _ -> {})) {
          beforeRetry.run();
        }
      } catch (Mismatch mismatch) {
        report(mismatch, row);
      }
    }
  }

  /** However many workers there are, the table meets an operation about equally often. */
  private void send(OwnedRow row) throws InterruptedException {
    int percent = random.nextInt(100);
    if (!hasReadAcrossADrop && row.profile == OwnedRow.Profile.MANY_COLUMNS) {
      hasReadAcrossADrop = true;
      giveUpUnless(readAcrossADrop(row), row);
    } else if (chooser.oneIn(8 * plan.workers())) {
      table.inTurn(() -> operate(row));
    } else if (percent < 52) {
      giveUpUnless(requests.write(row, chooser.change(row)), row);
    } else if (percent < 58) {
      giveUpUnless(writeAndGet(row), row);
    } else if (percent < 80) {
      get(row, filters.narrow(chooser.selection(row)));
    } else if (percent < 88) {
      int first = rows.indexOf(row);
      List<OwnedRow> range = rows.subList(first, random.nextInt(first, rows.size()) + 1);
      requests.scan(
          range,
          filters.keys(range),
          givenUp,
          filters.narrow(chooser.selection(row)),
          chooser.oneOf(List.of(1, 2, 100)),
          /* reversed= */ percent >= 85);
    } else {
      requests.readInPieces(
          row, filters.narrow(chooser.selection(row)), piece -> disturb(row, piece));
    }
  }

  private void get(OwnedRow row, DrawnSelection asked) {
    if (filters.oneIn(4)) {
      requests.getAll(
          rows.reversed().stream().filter(it -> it.equals(row) || filters.oneIn(2)).toList(),
          asked);
    } else {
      requests.get(row, asked);
    }
  }

  private void operate(OwnedRow row) throws InterruptedException {
    int percent = random.nextInt(100);
    if (percent < 70) {
      table.set(chooser.limits(chooser.family()));
    } else if (percent < 75) {
      table.dropAndAdd(chooser.limits(chooser.family()));
    } else {
      table.reshape(row.key, chooser);
    }
  }

  /** Between two pieces of a row: changes its shard, or the family in which the read stands. */
  private void disturb(OwnedRow row, Row piece) throws InterruptedException {
    if (piece.cells().stream().mapToLong(cell -> cell.value().size()).sum() < FULL_PIECE_BYTES) {
      return;
    }
    switch (random.nextInt(4)) {
      case 0 -> dropLastFamilyOf(piece);
      case 1 -> table.inTurn(() -> table.reshape(row.key, chooser));
      default -> {}
    }
  }

  /**
   * Makes sure that the row has several pieces and cells in every family, and then drops the family
   * in which a read stands. That is done once and early, while a drop takes little away. Returns
   * false if a write's outcome is unknown.
   */
  private boolean readAcrossADrop(OwnedRow row) throws InterruptedException {
    if (!requests.write(row, chooser.widening())
        || !requests.write(row, chooser.changeAtBothEnds())) {
      return false;
    }
    requests.readInPieces(row, DrawnSelection.EVERYTHING, this::dropLastFamilyOf);
    return true;
  }

  private void dropLastFamilyOf(Row piece) throws InterruptedException {
    table.inTurn(() -> table.dropAndAdd(chooser.limits(piece.cells().getLast().family())));
  }

  private boolean writeAndGet(OwnedRow row) {
    var whenToGet = new CompletableFuture<Boolean>();
    Duration lag = LONGEST_LAG.dividedBy(1L << random.nextInt(8));
    environment.after(lag, () -> whenToGet.complete(true));
    return requests.writeAndGet(row, chooser.changeAtBothEnds(), whenToGet);
  }

  private void giveUpUnless(boolean outcomeIsKnown, OwnedRow row) {
    if (!outcomeIsKnown) {
      ledger.rowsGivenUp.increment();
      giveUp(row);
    }
  }

  private void report(Mismatch mismatch, OwnedRow asked) {
    OwnedRow row = mismatch.rowOr(asked);
    var evidence = new ArrayList<>(row.events());
    evidence.addAll(table.latestAlterations());
    String summary = "%s of %s: %s".formatted(row, plan.table(), mismatch.getMessage());
    ledger.add(new Violation(mismatch.promise, summary, evidence));
    giveUp(row);
  }

  /** A write whose outcome is unknown may take effect at any later time. */
  private void giveUp(OwnedRow row) {
    givenUp.add(row.key);
    int slot = rows.indexOf(row);
    if (slot >= 0) {
      rows.set(slot, newRow(slot));
    }
  }

  private OwnedRow newRow(int slot) {
    OwnedRow.Profile profile = OwnedRow.Profile.SMALL_VALUES;
    if (number < plan.heavyWorkers() && slot % 2 == 1) {
      profile = slot == 1 ? OwnedRow.Profile.LARGE_VALUES : OwnedRow.Profile.MANY_COLUMNS;
    }
    return new OwnedRow(
        plan.key(number, slot, givenUp.size()), profile, table.schema, ledger.timeOff);
  }
}
