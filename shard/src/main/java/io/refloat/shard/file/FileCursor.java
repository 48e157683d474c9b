package io.refloat.shard.file;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.KeyRange;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the cells of a file that lie in its reference's range. An index entry is the last
 * cell of what it points to, so the first entry not before a key points to where that key is.
 */
final class FileCursor implements CellCursor {
  private static final byte[] EMPTY_BLOCK = new BlockBuilder().finish();

  private final SortedFile file;
  private final Function<Extent, byte[]> indexes;
  private final Function<Extent, byte[]> blocks;
  private BlockCursor top = new BlockCursor(EMPTY_BLOCK);
  private BlockCursor index = top;
  private BlockCursor cells = top;
  private boolean started;

  FileCursor(SortedFile file, Function<Extent, byte[]> indexes, Function<Extent, byte[]> blocks) {
    this.file = file;
    this.indexes = indexes;
    this.blocks = blocks;
  }

  @Override
  public @Nullable StoredCell seek(StoredCell wanted) {
    KeyRange range = file.ref().range();
    if (!wanted.isBeforeEndOf(range)) {
      return null;
    }
    StoredCell key = wanted;
    boolean first = !started;
    if (first) {
      StoredCell start = StoredCell.beforeRow(range.start());
      key = wanted.compareTo(start) < 0 ? start : wanted;
      top = new BlockCursor(indexes.apply(file.topIndex()));
      started = true;
    }
    if (first || top.current().compareTo(key) < 0) {
      if (top.seek(key) == null) {
        return null;
      }
      index = follow(top, indexes);
      index.seek(key);
      cells = follow(index, blocks);
    } else if (index.current().compareTo(key) < 0) {
      index.seek(key);
      cells = follow(index, blocks);
    }
    return ifInRange(cells.seek(key));
  }

  @Override
  public @Nullable StoredCell next() {
    StoredCell cell = cells.next();
    if (cell != null) {
      return ifInRange(cell);
    }
    if (index.next() == null) {
      if (top.next() == null) {
        return null;
      }
      index = follow(top, indexes);
      index.next();
    }
    cells = follow(index, blocks);
    return ifInRange(cells.next());
  }

  @Override
  public Sequence newest() {
    return file.newest();
  }

  private static BlockCursor follow(BlockCursor entries, Function<Extent, byte[]> source) {
    return new BlockCursor(source.apply(Extent.read(entries.current().value())));
  }

  private @Nullable StoredCell ifInRange(@Nullable StoredCell cell) {
    return cell != null && cell.isBeforeEndOf(file.ref().range()) ? cell : null;
  }
}
