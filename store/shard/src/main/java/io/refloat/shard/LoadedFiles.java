package io.refloat.shard;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.file.WriteHistorySnapshot;

/** What the files of a bulk load have besides their cells. */
public final class LoadedFiles {
  private LoadedFiles() {}

  /**
   * It is older than every other checkpoint, so it never takes the place of a shard's dedup table.
   */
  public static WriteHistorySnapshot checkpoint(long pickedTimestamp) {
    return new WriteHistorySnapshot(
        Sequence.FIRST, pickedTimestamp, Spills.NO_CHECKPOINT.retryMemory());
  }
}
