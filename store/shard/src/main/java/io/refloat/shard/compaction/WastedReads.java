package io.refloat.shard.compaction;

import io.refloat.shard.file.FileSummary;
import io.refloat.shard.file.SortedFile;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the dead cells that a shard's reads pass, and says when that has cost more than removing
 * them would. So that work is at most about doubled, whatever the reads do next. Thread-safe.
 */
public final class WastedReads {
  /** So many cost a read less than its trip over the network does. */
  private static final long FREE_PER_READ = 64;

  /** What a new file costs the cluster, in cells passed: about half a second's worth. */
  private static final long COST_OF_A_FILE = 2_000_000;

  private static final long COST_OF_WRITING_A_CELL = 4;

  private final AtomicLong passed = new AtomicLong();
  private volatile long passedAtFlush;

  public void add(long deadCells) {
    if (deadCells > FREE_PER_READ) {
      passed.addAndGet(deadCells);
    }
  }

  /** The dead cells may lie in files, so each further flush waits twice as long. */
  public boolean payForAFlush(long unflushedEdits) {
    return unflushedEdits > 0
        && passed.get() - 2 * passedAtFlush
            >= COST_OF_A_FILE + COST_OF_WRITING_A_CELL * unflushedEdits;
  }

  /** It is paid for after a flush is, which brings the tombstones into the files. */
  public boolean payForACompaction(List<SortedFile> files) {
    long spare = passed.get() - 2 * COST_OF_A_FILE;
    return spare > 0
        && !files.isEmpty()
        && spare >= COST_OF_WRITING_A_CELL * files.stream().mapToLong(WastedReads::cellsOf).sum();
  }

  public void flushed() {
    passedAtFlush = passed.get();
  }

  /** After a compaction of all the files. */
  public void reset() {
    passed.set(0);
    passedAtFlush = 0;
  }

  /**
   * A file with no summary has blocks by rows, in which a small cell takes about this many bytes.
   */
  private static long cellsOf(SortedFile file) {
    FileSummary summary = file.summary();
    return summary != null ? summary.cells() : file.cellBytes() / 16;
  }
}
