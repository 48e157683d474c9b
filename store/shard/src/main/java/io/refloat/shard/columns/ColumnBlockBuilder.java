package io.refloat.shard.columns;

import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.ByteWriter;
import io.refloat.shard.cells.StoredCell;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lays sorted cells out as one block by columns. They all lie in one array, and none is chunked.
 */
public final class ColumnBlockBuilder {
  public static final int MOST_CELLS = 8 << 10;

  /** Ends the block. Its last four bytes are negative, where a block by rows has a count. */
  static final long MARK = 0x436f6c73_c01a_b10cL;

  /** Fewer points of a series are not worth a segment of their own. */
  private static final int SHORTEST_SERIES = 6;

  /** Keys share a dictionary, or a head, if that serves so many on average. */
  private static final int KEYS_PER_HEAD = 4;

  private final byte[] source;
  private final LongPacker packer = new LongPacker();
  private final KeyPacker wholeRows;
  private final KeyPacker rowsWithTails;
  private final KeyPacker qualifiersWithTails;
  private final long[] firstCells;
  private final long[] forms;
  private final long[] timestamps;
  private final long[] epochs;
  private final long[] counters;
  private final long[] values;
  private final ByteWriter longValues = new ByteWriter(0);

  /** Null once there are too many. */
  private @Nullable KeyPacker repeatedQualifiers;

  private int rows;
  private int cells;
  private int rowTo = -1;

  /** How many more of the values so far spell a number than do not. Bytes may do so by chance. */
  private int leadOfText;

  /**
   * For exactly so many rows and cells. The cells of a row must share its key's place in the array.
   */
  public ColumnBlockBuilder(byte[] source, int allRows, int allCells) {
    this.source = source;
    wholeRows = KeyPacker.whole(source, allRows);
    rowsWithTails = KeyPacker.withTails(source, allRows);
    qualifiersWithTails = KeyPacker.withTails(source, allCells);
    repeatedQualifiers = allRows < 2 * KEYS_PER_HEAD ? null : KeyPacker.repeating(source, allCells);
    firstCells = new long[allRows + 1];
    firstCells[allRows] = allCells;
    forms = new long[allCells];
    timestamps = new long[allCells];
    epochs = new long[allCells];
    counters = new long[allCells];
    values = new long[allCells];
  }

  public void add(StoredCell cell) {
    if (cell.rowTo() != rowTo) {
      rowTo = cell.rowTo();
      wholeRows.add(cell.rowFrom(), rowTo, StoredCell.NO_FAMILY, 0);
      rowsWithTails.add(cell.rowFrom(), rowTo, StoredCell.NO_FAMILY, 0);
      firstCells[rows++] = cells;
    }
    ByteReader qualifier = cell.qualifier();
    int from = qualifier.skip(qualifier.remaining());
    qualifiersWithTails.add(from, qualifier.position(), cell.family(), 0);
    if (repeatedQualifiers != null) {
      repeatedQualifiers.add(
          from, qualifier.position(), cell.family(), cells - firstCell(rows - 1));
      repeatedQualifiers =
          repeatedQualifiers.heads() * KEYS_PER_HEAD > values.length ? null : repeatedQualifiers;
    }
    forms[cells] = CellForm.of(cell, addValue(cell.value()));
    timestamps[cells] = cell.timestamp();
    epochs[cells] = cell.epoch();
    counters[cells] = cell.counter();
    cells++;
  }

  public byte[] finish() {
    var out = new ByteWriter(4 * cells);
    out.writeVarLong(rows);
    out.writeVarLong(cells);
    (rowsWithTails.heads() * KEYS_PER_HEAD <= rows ? rowsWithTails : wholeRows)
        .writeTo(out, packer);
    packer.write(firstCells, rows + 1, out);
    (repeatedQualifiers != null ? repeatedQualifiers : qualifiersWithTails).writeTo(out, packer);
    for (long[] column : List.of(forms, timestamps, epochs, counters)) {
      packer.write(column, cells, out);
    }
    out.writeSized(longValues.array(), 0, longValues.size());
    if (repeatedQualifiers != null && runDownTheRows(repeatedQualifiers)) {
      writeValuesByQualifier(repeatedQualifiers, out);
    } else {
      out.writeVarLong(1);
      packer.write(values, cells, startsOfSeries(this::firstCell), out);
    }
    out.writeLong(MARK);
    return out.toArray();
  }

  /** Returns its form. */
  private int addValue(ByteReader value) {
    int length = value.remaining();
    int from = value.skip(length);
    int decimals = NumberText.decimals(source, from, from + length);
    leadOfText +=
        decimals != NumberText.NO_NUMBER ? 1 : length > 0 && length <= Long.BYTES ? -1 : 0;
    if (decimals != NumberText.NO_NUMBER && (leadOfText > 0 || length > Long.BYTES)) {
      values[cells] = NumberText.unscaled(source, from, from + length);
      return CellForm.TEXT + decimals;
    }
    if (length <= Long.BYTES) {
      values[cells] = ByteReader.number(source, from, from + length);
      return length;
    }
    values[cells] = longValues.size();
    longValues.writeSized(source, from, from + length);
    return CellForm.LONG_VALUE;
  }

  /**
   * Whether a value is more like its column's in the row before than like its neighbour in the row.
   */
  private boolean runDownTheRows(KeyPacker qualifiers) {
    if (qualifiers.heads() < 2 || (long) qualifiers.heads() * rows > 2L * cells) {
      return false;
    }
    var above = new long[qualifiers.heads()];
    long bitsSaved = 0;
    for (int row = 0; row < rows; row++) {
      for (int cell = firstCell(row); cell < firstCell(row + 1); cell++) {
        int column = qualifiers.headOf(cell);
        if (cell > firstCell(row) && column == qualifiers.headOf(cell - 1)) {
          return false;
        }
        bitsSaved +=
            row == 0
                ? 0
                : bitsOf(values[cell] - values[cell - 1]) - bitsOf(values[cell] - above[column]);
        above[column] = values[cell];
      }
    }
    return bitsSaved > 0;
  }

  /** A row that lacks a column repeats the value above. */
  private void writeValuesByQualifier(KeyPacker qualifiers, ByteWriter out) {
    var columns = new long[qualifiers.heads()][rows];
    for (int row = 0; row < rows; row++) {
      for (long[] column : columns) {
        column[row] = column[Math.max(row - 1, 0)];
      }
      for (int cell = firstCell(row); cell < firstCell(row + 1); cell++) {
        columns[qualifiers.headOf(cell)][row] = values[cell];
      }
    }
    out.writeVarLong(columns.length);
    BitSet cuts = startsOfSeries(row -> row);
    for (long[] column : columns) {
      packer.write(column, rows, cuts, out);
    }
  }

  /** A series ends with a long row, or where a key changes in more than its last bytes. */
  private BitSet startsOfSeries(IntUnaryOperator placeOfRow) {
    var starts = new BitSet();
    for (int row = 1, last = 0; row < rows; row++) {
      int place = placeOfRow.applyAsInt(row);
      int since =
          rowsWithTails.headOf(row) == rowsWithTails.headOf(row - 1)
              ? placeOfRow.applyAsInt(row - 1)
              : last;
      if (place - since >= SHORTEST_SERIES) {
        starts.set(place);
        last = place;
      }
    }
    return starts;
  }

  private int firstCell(int row) {
    return (int) firstCells[row];
  }

  private static int bitsOf(long difference) {
    return Long.SIZE - Long.numberOfLeadingZeros(ByteWriter.zigzag(difference));
  }
}
