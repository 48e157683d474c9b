package io.refloat.shard.memory;

import io.refloat.shard.cells.CellCursor;

/** Sorted cells on the heap. Any number of threads may read. */
public interface MemoryTable {
  /** A cursor that leaves out this opening's edits above the counter {@code through}. */
  CellCursor cursor(long through);

  long heapBytes();
}
