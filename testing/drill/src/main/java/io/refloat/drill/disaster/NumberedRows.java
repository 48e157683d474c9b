package io.refloat.drill.disaster;

import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.Family;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Rows whose changes are numbered from 1. Each replaces or deletes a whole row, so the number of
 * the last one says all that the row must hold. Only one thread at a time may change a row.
 */
public final class NumberedRows {
  public static final List<Family> FAMILIES =
      List.of(Family.named("a"), Family.named("b").withMaxAge(Duration.ofDays(7)));

  private static final int CHANGES_PER_DELETE = 7;

  /** Odd, so that multiplying by it spreads the rows over all keys and keeps them distinct. */
  private static final int SPREAD = 0x9e3779b1;

  private final int valueBytes;
  private final AtomicIntegerArray sent;
  private final AtomicIntegerArray acknowledged;

  public NumberedRows(int rows, int valueBytes) {
    this.valueBytes = valueBytes;
    sent = new AtomicIntegerArray(rows);
    acknowledged = new AtomicIntegerArray(rows);
  }

  public int count() {
    return sent.length();
  }

  /** Makes the next change of each of these rows, and waits for all of them. */
  public void change(Table table, IntStream chosen) {
    List<Integer> rows = chosen.distinct().boxed().toList();
    table.writeAll(rows.stream().map(row -> changeOf(row, sent.incrementAndGet(row))).toList());
    rows.forEach(row -> acknowledged.set(row, sent.get(row)));
  }

  /** For each row, the last change that has been acknowledged. */
  public int[] acknowledged() {
    return IntStream.range(0, count()).map(acknowledged::get).toArray();
  }

  /** For each row, the last change that has been sent. */
  public int[] sent() {
    return IntStream.range(0, count()).map(sent::get).toArray();
  }

  /** Names each row that no change from its {@code earliest} to its {@code latest} explains. */
  public List<String> faultsOf(Table table, int[] earliest, int[] latest) {
    var found = new HashMap<String, List<ByteString>>();
    for (Row row : table.scan(Scan.all())) {
      found.put(row.key().toStringUtf8(), row.cells().stream().map(Cell::value).toList());
    }
    var faults = new ArrayList<String>();
    for (int each = 0; each < count(); each++) {
      int row = each;
      List<ByteString> values = found.getOrDefault(keyOf(row), List.of());
      found.remove(keyOf(row));
      if (IntStream.rangeClosed(earliest[row], latest[row])
          .noneMatch(number -> values.equals(valuesOf(row, number)))) {
        faults.add(
            "row %s is as none of its changes from %d to %d left it"
                .formatted(keyOf(row), earliest[row], latest[row]));
      }
    }
    found.keySet().forEach(key -> faults.add("nobody wrote row " + key));
    return faults;
  }

  private RowChange changeOf(int row, int number) {
    List<ByteString> values = valuesOf(row, number);
    RowChange change = RowChange.of(keyOf(row));
    return values.isEmpty()
        ? change.deleteRow()
        : change
            .put("a", ByteString.EMPTY, values.getFirst())
            .put("b", ByteString.EMPTY, values.getLast());
  }

  private List<ByteString> valuesOf(int row, int number) {
    if (number == 0 || (row + number) % CHANGES_PER_DELETE == 0) {
      return List.of();
    }
    var bytes = new byte[valueBytes];
    new SplittableRandom(((long) row << Integer.SIZE) + number).nextBytes(bytes);
    return List.of(ByteString.copyFromUtf8(row + "/" + number), ByteString.copyFrom(bytes));
  }

  private static String keyOf(int row) {
    return "%08x".formatted(row * SPREAD);
  }
}
