package io.refloat.shard.run;

import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.RunOutline;
import io.refloat.storage.FileWriter;

/** A run in its owner's memory. It never changes, and any number of threads may use it. */
public final class SortedRun {
  private final RunOutline outline;
  private final int depth;
  private final MemoryFile bytes;
  private final SortedFile cells;

  SortedRun(RunOutline outline, int depth, MemoryFile bytes, SortedFile cells) {
    this.outline = outline;
    this.depth = depth;
    this.bytes = bytes;
    this.cells = cells;
  }

  public RunOutline outline() {
    return outline;
  }

  /** Adds the run's {@link RunOutline#bytes} to a file. */
  public void writeTo(FileWriter file) {
    bytes.copyTo(file);
  }

  public SortedFile cells() {
    return cells;
  }

  public Tiering.Weight weight() {
    return new Tiering.Weight(outline.bytes(), depth);
  }

  public long heapBytes() {
    return bytes.heapBytes() + cells.heapBytes();
  }
}
