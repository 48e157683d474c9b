package io.refloat.shard.memtable;

import io.refloat.shard.cells.CellCursor;

/** Sorted cells on the heap. Any number of threads may read. */
public interface Memtable {
  /** A cursor that leaves out this opening's edits above the counter {@code through}. */
  CellCursor cursor(long through);

  long heapBytes();
}
