package io.refloat.drill.load;

import com.google.common.primitives.ImmutableLongArray;
import io.refloat.client.Row;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.RowKeys;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.Violation;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Follows one scan: checks the order of its rows and its bulk rows, and records the others. */
final class ScanAudit {
  private final RowRange range;
  private final long limit;
  private final long due;
  private final long invoked;
  private final Ledger ledger;
  private final BulkRows.Walk bulk;
  private final ImmutableLongArray.Builder rowsAndValues = ImmutableLongArray.builder();
  private long count;
  private long lastRow;

  /** Made just before the scan is sent. */
  ScanAudit(RowRange range, long limit, long due, Ledger ledger, BulkRows bulk) {
    this.range = range;
    this.limit = limit;
    this.due = due;
    this.ledger = ledger;
    this.bulk = bulk.walkFrom(range.first());
    this.invoked = ledger.now();
  }

  void accept(Row scanned) {
    OptionalLong parsed = RowKeys.parse(scanned.key().toByteArray());
    if (parsed.isEmpty() || !range.contains(parsed.getAsLong()) || scanned.cells().isEmpty()) {
      report("an empty row, or one that it did not ask for", scanned);
    } else if (count > 0 && Long.compareUnsigned(parsed.getAsLong(), lastRow) <= 0) {
      report("a row twice, or out of order", scanned);
    } else {
      lastRow = parsed.getAsLong();
      if (++count > limit) {
        report("more rows than its limit", scanned);
      }
      if (RowKind.BULK.includes(lastRow)) {
        bulk.saw(lastRow, scanned.cells());
      } else {
        rowsAndValues
            .add(lastRow)
            .add(ledger.format.read(lastRow, scanned.cells(), ledger.violations));
      }
    }
  }

  /** Records the rows, and returns the scan's own call for the caller to record. */
  Call finish(@Nullable Throwable failure) {
    long covered = failure == null && count >= limit ? lastRow : range.last();
    Call.Outcome outcome = ledger.outcomeOfRead(failure);
    long name = ledger.uniqueInTeam(invoked);
    var scan =
        new Call(Call.Kind.SCAN, range.first(), covered, name, outcome, due, invoked, ledger.now());
    ImmutableLongArray seen = rowsAndValues.build();
    for (int index = 0; index < seen.length(); index += 2) {
      ledger.recorder.add(scan.showing(seen.get(index), seen.get(index + 1)));
    }
    ledger.scannedRows.add(count);
    if (failure == null) {
      bulk.endedAt(covered);
    }
    return scan;
  }

  private void report(String what, Row scanned) {
    List<String> evidence =
        List.of(
            "scan of " + range,
            "row " + count + " was " + RowKeys.text(lastRow),
            "then came " + scanned.key().toStringUtf8());
    ledger.violations.add(new Violation(Promise.COMPLETE_SCAN, "a scan gave " + what, evidence));
  }
}
