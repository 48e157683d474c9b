package io.refloat.drill.load;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Longs;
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
import java.util.stream.IntStream;

/**
 * Turns a write's number into cells, and cells back into that number. Every byte follows from the
 * row and the number, so a reader can tell a torn, altered or doubled write with no memory of it.
 */
final class RowFormat {
  static final String FAMILY = "a";
  static final String EXPIRING_FAMILY = "e";
  static final ByteString QUALIFIER = ByteString.copyFromUtf8("x");
  static final int VERSIONS = 3;
  static final Cells EVERYTHING = Cells.NEWEST.versions(VERSIONS);

  private static final Column MAIN = new Column(FAMILY, QUALIFIER, 1);
  private static final Column SIBLING = new Column(FAMILY, ByteString.copyFromUtf8("y"), 2);
  private static final Column COUSIN = new Column("b", ByteString.copyFromUtf8("z"), 3);
  private static final List<Column> COLUMNS = List.of(MAIN, SIBLING, COUSIN);
  private static final Column EXPIRING = new Column(EXPIRING_FAMILY, QUALIFIER, 1);
  private static final List<ByteString> POINTS =
      IntStream.range(0, RowStyle.POINTS)
          .mapToObj(point -> ByteString.copyFromUtf8("m" + (100 + point)))
          .toList();
  static final List<Family> FAMILIES =
      List.of(Family.named(FAMILY).withMaxVersions(VERSIONS), Family.named(COUSIN.family()));

  private static final int KEY_BYTES = 16;
  private static final int SMALL_VALUE_BYTES = 16;
  private static final long GARBLED = -1;
  static final int METRICS_ROW_BYTES = KEY_BYTES + RowStyle.POINTS * Long.BYTES;

  private final int valueBytes;
  private final RowStyle style;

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

  RowFormat(int rowBytes, RowStyle style) {
    this.style = style;
    valueBytes = rowBytes - KEY_BYTES;
    Preconditions.checkArgument(valueBytes >= SMALL_VALUE_BYTES, "a row takes at least 32 bytes");
  }

  RowFormat withRowBytes(int rowBytes) {
    return new RowFormat(rowBytes, style);
  }

  static ByteString key(long row) {
    return UnsafeByteOperations.unsafeWrap(RowKeys.bytes(row));
  }

  /** The key and values that a write sends. */
  int bytesOf(Call write) {
    if (holdsPoints(write.row())) {
      return METRICS_ROW_BYTES;
    }
    return KEY_BYTES
        + switch (write.kind()) {
          case PUT, CHECK_AND_PUT ->
              valueBytes + (Shape.THREE_CELLS.isOf(write.value()) ? 2 * SMALL_VALUE_BYTES : 0);
          case INCREMENT -> Long.BYTES;
          case DELETE, EXPIRY, GET, SCAN, SCANNED -> 0;
        };
  }

  RowChange put(long row, long number) {
    RowChange change = RowChange.of(key(row));
    if (holdsPoints(row)) {
      for (int point = 0; point < POINTS.size(); point++) {
        byte[] value = Longs.toByteArray(point(row, number, point));
        change = change.put(FAMILY, POINTS.get(point), UnsafeByteOperations.unsafeWrap(value));
      }
      return change;
    }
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
    return change.put(firstColumnOf(row).family(), QUALIFIER, value(row, number));
  }

  private static Column firstColumnOf(long row) {
    return RowKind.EXPIRING.includes(row) ? EXPIRING : MAIN;
  }

  private boolean holdsPoints(long row) {
    return style == RowStyle.METRICS && (RowKind.FRESH.includes(row) || RowKind.BULK.includes(row));
  }

  /** The first point of a row is the number of its write. */
  private static long point(long row, long number, int point) {
    return point == 0
        ? number
        : new SplittableRandom(Long.rotateLeft(row, 29) + number * POINTS.size() + point)
            .nextLong();
  }

  RowChange checkAndPut(long row, long expected, long number) {
    return expected == Call.ABSENT
        ? put(row, number).onlyIfAbsent(FAMILY, QUALIFIER)
        : put(row, number).onlyIf(FAMILY, QUALIFIER, value(row, expected));
  }

  /** What a write puts in the cell that every row has. */
  ByteString value(long row, long number) {
    return value(row, number, firstColumnOf(row));
  }

  private ByteString value(long row, long number, Column column) {
    var bytes = new byte[column.equals(firstColumnOf(row)) ? valueBytes : SMALL_VALUE_BYTES];
    new SplittableRandom(Long.rotateLeft(row, 29) + number * 4 + column.salt()).nextBytes(bytes);
    ByteBuffer.wrap(bytes).putLong(number);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** The number of the write that a row holds, or its count. Any flaw is reported. */
  long read(long row, List<Cell> cells, ViolationLog violations) {
    if (cells.isEmpty()) {
      return Call.ABSENT;
    }
    boolean named = holdsPoints(row) || firstColumnOf(row).holds(cells.getFirst());
    long number = named ? numberIn(cells.getFirst()) : GARBLED;
    if (!isWhole(row, number, cells)) {
      violations.add(flaw(Promise.ATOMIC_ROW, "is not what any one write left", row, cells));
    } else if (holdsPoints(row) ? cells.size() > POINTS.size() : holdsAWriteTwice(cells)) {
      violations.add(flaw(Promise.EXACTLY_ONCE, "holds one write as two versions", row, cells));
    }
    return number;
  }

  private boolean isWhole(long row, long number, List<Cell> cells) {
    if (RowKind.COUNTER.includes(row)) {
      return cells.stream().allMatch(it -> MAIN.holds(it) && it.value().size() == Long.BYTES);
    }
    if (holdsPoints(row)) {
      return hasEveryPoint(row, number, cells);
    }
    int at = 0;
    for (Column column : Shape.THREE_CELLS.isOf(number) ? COLUMNS : List.of(firstColumnOf(row))) {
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

  private static boolean hasEveryPoint(long row, long number, List<Cell> cells) {
    int point = -1;
    for (Cell cell : cells) {
      boolean again = point >= 0 && cell.qualifier().equals(POINTS.get(point));
      point += again ? 0 : 1;
      if (point == POINTS.size()
          || !cell.family().equals(FAMILY)
          || !cell.qualifier().equals(POINTS.get(point))
          || cell.value().size() != Long.BYTES
          || numberIn(cell) != point(row, number, point)) {
        return false;
      }
    }
    return point == POINTS.size() - 1;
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
