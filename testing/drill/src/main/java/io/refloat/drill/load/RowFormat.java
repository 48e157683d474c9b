package io.refloat.drill.load;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.RowChange;
import io.refloat.drill.history.Call;
import io.refloat.drill.history.Promise;
import io.refloat.drill.history.RowKeys;
import io.refloat.drill.history.Violation;
import io.refloat.drill.history.ViolationLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Turns a write's number into cells, and cells back into that number. Every byte follows from the
 * row and the number, so a reader can tell a torn, altered or doubled write with no memory of it.
 */
final class RowFormat {
  static final String FAMILY = "a";
  static final ByteString QUALIFIER = ByteString.copyFromUtf8("x");
  static final int VERSIONS = 3;
  static final Cells EVERYTHING = Cells.NEWEST.versions(VERSIONS);

  private static final Column MAIN = new Column(FAMILY, QUALIFIER, 1);
  private static final Column SIBLING = new Column(FAMILY, ByteString.copyFromUtf8("y"), 2);
  private static final Column COUSIN = new Column("b", ByteString.copyFromUtf8("z"), 3);
  private static final List<Column> COLUMNS = List.of(MAIN, SIBLING, COUSIN);
  static final List<Family> FAMILIES =
      List.of(Family.named(FAMILY).withMaxVersions(VERSIONS), Family.named(COUSIN.family()));

  private static final int KEY_BYTES = 16;
  private static final int SMALL_VALUE_BYTES = 16;
  private static final long GARBLED = -1;

  private final int valueBytes;

  /** What a write does, which is the last decimal digit of its number. */
  enum Shape {
    ONE_CELL(0),
    THREE_CELLS(1),
    DELETE_TWO_CELLS(2),
    DELETE_ROW_FIRST(3);

    private final int digit;

    Shape(int digit) {
      this.digit = digit;
    }

    long number(long serial) {
      return serial * 10 + digit;
    }

    private boolean isOf(long number) {
      return number % 10 == digit;
    }
  }

  private record Column(String family, ByteString qualifier, int salt) {
    boolean holds(Cell cell) {
      return cell.family().equals(family) && cell.qualifier().equals(qualifier);
    }
  }

  RowFormat(int rowBytes) {
    valueBytes = rowBytes - KEY_BYTES;
    Preconditions.checkArgument(valueBytes >= SMALL_VALUE_BYTES, "a row takes at least 32 bytes");
  }

  static ByteString key(long row) {
    return UnsafeByteOperations.unsafeWrap(RowKeys.bytes(row));
  }

  /** The key and values that a write sends. */
  int bytesOf(Call write) {
    return KEY_BYTES
        + switch (write.kind()) {
          case PUT, CHECK_AND_PUT ->
              valueBytes + (Shape.THREE_CELLS.isOf(write.value()) ? 2 * SMALL_VALUE_BYTES : 0);
          case INCREMENT -> Long.BYTES;
          case DELETE, GET, SCAN, SCANNED -> 0;
        };
  }

  RowChange put(long row, long number) {
    RowChange change = RowChange.of(key(row));
    if (Shape.THREE_CELLS.isOf(number)) {
      change =
          change
              .put(SIBLING.family(), SIBLING.qualifier(), value(row, number, SIBLING))
              .put(COUSIN.family(), COUSIN.qualifier(), value(row, number, COUSIN));
    } else if (Shape.DELETE_TWO_CELLS.isOf(number)) {
      change =
          change.deleteColumn(SIBLING.family(), SIBLING.qualifier()).deleteFamily(COUSIN.family());
    } else if (Shape.DELETE_ROW_FIRST.isOf(number)) {
      change = change.deleteRow();
    }
    return change.put(FAMILY, QUALIFIER, value(row, number));
  }

  RowChange checkAndPut(long row, long expected, long number) {
    return expected == Call.ABSENT
        ? put(row, number).onlyIfAbsent(FAMILY, QUALIFIER)
        : put(row, number).onlyIf(FAMILY, QUALIFIER, value(row, expected));
  }

  /** What a write puts in the cell that every row has. */
  ByteString value(long row, long number) {
    return value(row, number, MAIN);
  }

  private ByteString value(long row, long number, Column column) {
    var bytes = new byte[column.equals(MAIN) ? valueBytes : SMALL_VALUE_BYTES];
    new SplittableRandom(Long.rotateLeft(row, 29) + number * 4 + column.salt()).nextBytes(bytes);
    ByteBuffer.wrap(bytes).putLong(number);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** The number of the write that a row holds, or its count. Any flaw is reported. */
  long read(long row, List<Cell> cells, ViolationLog violations) {
    if (cells.isEmpty()) {
      return Call.ABSENT;
    }
    long number = MAIN.holds(cells.getFirst()) ? numberIn(cells.getFirst()) : GARBLED;
    if (!isWhole(row, number, cells)) {
      violations.add(flaw(Promise.ATOMIC_ROW, "is not what any one write left", row, cells));
    } else if (holdsAWriteTwice(cells)) {
      violations.add(flaw(Promise.EXACTLY_ONCE, "holds one write as two versions", row, cells));
    }
    return number;
  }

  private boolean isWhole(long row, long number, List<Cell> cells) {
    if (RowKind.COUNTER.includes(row)) {
      return cells.stream().allMatch(it -> MAIN.holds(it) && it.value().size() == Long.BYTES);
    }
    int at = 0;
    for (Column column : Shape.THREE_CELLS.isOf(number) ? COLUMNS : COLUMNS.subList(0, 1)) {
      if (at == cells.size() || !column.holds(cells.get(at)) || numberIn(cells.get(at)) != number) {
        return false;
      }
      for (; at < cells.size() && column.holds(cells.get(at)); at++) {
        if (!cells.get(at).value().equals(value(row, numberIn(cells.get(at)), column))) {
          return false;
        }
      }
    }
    return at == cells.size() && (at == 1 || !Shape.DELETE_ROW_FIRST.isOf(number));
  }

  private static boolean holdsAWriteTwice(List<Cell> cells) {
    return cells.size() > 1 && cells.stream().map(Cell::value).distinct().count() < cells.size();
  }

  private static long numberIn(Cell cell) {
    return cell.value().size() < Long.BYTES
        ? GARBLED
        : cell.value().asReadOnlyByteBuffer().getLong();
  }

  private static Violation flaw(Promise promise, String what, long row, List<Cell> cells) {
    return new Violation(
        promise,
        "row " + RowKeys.text(row) + " " + what,
        cells.stream().map(RowFormat::describe).toList());
  }

  private static String describe(Cell cell) {
    return "%s:%s at %d: write %d, %d bytes"
        .formatted(
            cell.family(),
            cell.qualifier().toStringUtf8(),
            cell.timestampMicros(),
            numberIn(cell),
            cell.value().size());
  }
}
