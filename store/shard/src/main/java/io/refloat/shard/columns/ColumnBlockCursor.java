package io.refloat.shard.columns;

import io.refloat.shard.cells.BlockCursor;
import io.refloat.shard.cells.ByteReader;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Goes through a block that {@link ColumnBlockBuilder} made, and decodes only what it comes to. */
public final class ColumnBlockCursor implements BlockCursor {
  private static final int MOST_PASSED = 64;

  private final int rows;
  private final int cells;
  private final PackedKeys rowKeys;
  private final PackedLongs firstCells;
  private final PackedKeys qualifiers;
  private final PackedLongs forms;
  private final PackedLongs timestamps;
  private final PackedLongs epochs;
  private final PackedLongs counters;
  private final ByteReader longValues;

  /**
   * One that has a number for each cell, or for each qualifier one that has a number for each row.
   */
  private final List<PackedLongs> values = new ArrayList<>(1);

  private final DecodedBytes held = new DecodedBytes();
  private final Scratch scratch = new Scratch();
  private final StoredCell cell = new StoredCell();
  private int next;

  // The row whose key the cell has, and its cells.
  private int row = -1;
  private int rowStart;
  private int rowEnd;

  public ColumnBlockCursor(byte[] block) {
    var in = new ByteReader(block, 0, block.length - Long.BYTES);
    rows = in.readVarInt();
    cells = in.readVarInt();
    if (rows > cells || cells > ColumnBlockBuilder.MOST_CELLS) {
      throw new CorruptDataException("a block cannot have so many rows and cells");
    }
    rowKeys = new PackedKeys(in, held);
    firstCells = new PackedLongs(in, held);
    qualifiers = new PackedKeys(in, held);
    forms = new PackedLongs(in, held);
    timestamps = new PackedLongs(in, held);
    epochs = new PackedLongs(in, held);
    counters = new PackedLongs(in, held);
    longValues = in.readSized();
    for (int left = in.readVarInt(); left > 0; left--) {
      values.add(new PackedLongs(in, held));
    }
  }

  public static boolean canRead(byte[] block) {
    return block.length >= Long.BYTES
        && ByteReader.head(block, block.length - Long.BYTES, block.length)
            == ColumnBlockBuilder.MARK;
  }

  @Override
  public @Nullable StoredCell next() {
    if (next >= cells) {
      return null;
    }
    if (next >= rowEnd) {
      enterRow(row + 1);
    }
    readValue(readKey(next), next);
    next++;
    return cell;
  }

  @Override
  public @Nullable StoredCell nextFrom(long timestamp) {
    int end = Math.min(rowEnd, next + MOST_PASSED);
    while (next < end
        && timestamps.get(next) < timestamp
        && CellType.inTag(CellForm.tag(forms.get(next))) == CellType.PUT) {
      next++;
    }
    return next();
  }

  @Override
  public @Nullable StoredCell seek(StoredCell key) {
    next = Math.max(next, find(key));
    return next();
  }

  @Override
  public @Nullable StoredCell lastBefore(StoredCell key) {
    next = find(key) - 1;
    if (next >= 0 && next < rowStart) {
      enterRow(row - 1);
    }
    StoredCell found = next < 0 ? null : next();
    restart();
    return found == null ? null : found.copy();
  }

  /** The heap that it holds beside its block, which may be many times as much. */
  public long decodedBytes() {
    return held.total();
  }

  /** Makes it as if it had not moved, but keeps what it has decoded. */
  public void restart() {
    next = 0;
    row = -1;
    rowEnd = 0;
  }

  /**
   * The first cell from here that is not before the key. It lies in the row that is then entered,
   * or just after.
   */
  private int find(StoredCell key) {
    if (row < 0 || cell.compareRows(key) < 0) {
      int found =
          search(
              row + 1,
              rows,
              at -> {
                readRowKey(at);
                return cell.compareRows(key) < 0;
              });
      enterRow(Math.min(found, rows - 1));
      if (found == rows) {
        return cells;
      }
    }
    int from = Math.max(next, rowStart);
    if (!cell.hasRowOf(key)) {
      return from;
    }
    if (key.isAfterRow()) {
      return rowEnd;
    }
    IntPredicate isBefore =
        at -> {
          var _ = readKey(at);
          return cell.compareWithinRow(key) < 0;
        };
    return from < rowEnd && isBefore.test(from) ? search(from + 1, rowEnd, isBefore) : from;
  }

  /** The first for which the test fails, or {@code to}. */
  private static int search(int from, int to, IntPredicate isBefore) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBefore.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void enterRow(int number) {
    if (number < 0 || number >= rows) {
      throw new CorruptDataException("a cell has no row");
    }
    row = number;
    rowStart = firstCells.get(number, cells);
    rowEnd = firstCells.get(number + 1, cells);
    readRowKey(number);
  }

  private void readRowKey(int number) {
    ByteReader key = rowKeys.read(number, 0, scratch);
    cell.readRow(key, key.remaining());
  }

  /** Returns the cell's form. */
  private long readKey(int at) {
    long form = forms.get(at);
    ByteReader qualifier = qualifiers.read(at, at - rowStart, scratch);
    cell.readColumn(
        CellType.inTag(CellForm.tag(form)), qualifiers.family(), qualifier, qualifier.remaining());
    cell.setVersion(timestamps.get(at), epochs.get(at), counters.get(at));
    return form;
  }

  private void readValue(long form, int at) {
    int column = values.size() == 1 ? 0 : qualifiers.head();
    if (column < 0 || column >= values.size()) {
      throw new CorruptDataException("a cell has no value");
    }
    int index = values.size() == 1 ? at : row;
    int ofValue = CellForm.ofValue(form);
    ByteReader value;
    if (ofValue < CellForm.LONG_VALUE) {
      value = scratch.of(values.get(column).get(index), ofValue);
    } else if (ofValue == CellForm.LONG_VALUE) {
      int start = longValues.position();
      int place = values.get(column).get(index, longValues.remaining());
      value =
          new ByteReader(longValues.array(), start + place, start + longValues.remaining())
              .readSized();
    } else {
      value =
          new ByteReader(NumberText.spell(values.get(column).get(index), ofValue - CellForm.TEXT));
    }
    cell.setLimitsVersion(CellForm.tag(form), CellForm.limitsVersion(form));
    cell.readValue(value, value.remaining());
  }
}
