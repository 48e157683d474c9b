package io.refloat.shard.file;

import io.refloat.shard.cells.CellBounds;
import io.refloat.shard.cells.StoredCell;
import java.util.function.Function;
import java.util.function.Supplier;

/** One block of an index, as it fills. */
final class IndexBuilder {
  private static final int FEWEST_ENTRIES = 4;

  private final RowBlockBuilder entries = new RowBlockBuilder();
  private CellBounds bounds = CellBounds.NONE;

  void add(StoredCell key, IndexEntry entry, CellBounds ofCells) {
    entries.add(key, entry.encode(ofCells));
    bounds = bounds.plus(ofCells);
  }

  int entries() {
    return entries.cells();
  }

  boolean isFull(int blockBytes) {
    return entries.size() >= blockBytes && entries.cells() >= FEWEST_ENTRIES;
  }

  /** Returns the block, and begins another. */
  byte[] finish() {
    bounds = CellBounds.NONE;
    return entries.finish();
  }

  /** The same, but the block is given to {@code store}, and then its entry to {@code parent}. */
  void finishInto(Supplier<IndexBuilder> parent, Function<byte[], IndexEntry> store) {
    CellBounds ofCells = bounds;
    IndexEntry entry = store.apply(finish());
    parent.get().add(entries.last(), entry, ofCells);
  }
}
