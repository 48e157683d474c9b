package io.refloat.shard;

import io.refloat.shard.cells.Sequence;
import io.refloat.shard.edit.Receipt;
import io.refloat.shard.file.Checkpoint;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.retry.RetryMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shard must know of its past besides its cells: the outcomes of changes, and the timestamps
 * that it has picked. Not thread-safe.
 */
final class History {
  private final RetryMemory retries;
  private long pickedTimestamp = -1;

  History(long retryMemoryBytes) {
    retries = new RetryMemory(retryMemoryBytes);
  }

  /**
   * Those of a shard's files whose checkpoints must be read. One that is later than another and
   * covers its rows knows all that the other does, so usually there is just one, or two after a
   * merge. That is not true of runs, each of which must be {@linkplain #absorb absorbed}.
   */
  static List<SortedFile> withLatestCheckpoints(List<SortedFile> files) {
    List<SortedFile> needed = new ArrayList<>();
    Comparator<SortedFile> latestFirst =
        Comparator.comparing(SortedFile::checkpointAsOf).reversed();
    for (SortedFile file : files.stream().sorted(latestFirst).toList()) {
      if (needed.stream().noneMatch(other -> other.ref().range().covers(file.ref().range()))) {
        needed.add(file);
      }
    }
    return needed;
  }

  /** Adds what a checkpoint knows. Neither order nor overlap matters. */
  void absorb(Checkpoint checkpoint) {
    retries.absorb(checkpoint.retryMemory());
    pickedTimestamp = Math.max(pickedTimestamp, checkpoint.pickedTimestamp());
  }

  void add(Receipt receipt) {
    retries.remember(receipt.id(), receipt.outcome());
    pickedTimestamp = Math.max(pickedTimestamp, receipt.pickedTimestamp());
  }

  /**
   * Like adding each, but far quicker: nearly every outcome is one that a later receipt of its
   * client says will never be asked about.
   */
  void addAll(List<Receipt> receipts) {
    List<Receipt> unfinished = new ArrayList<>();
    for (int i = receipts.size() - 1; i >= 0; i--) {
      Receipt receipt = receipts.get(i);
      pickedTimestamp = Math.max(pickedTimestamp, receipt.pickedTimestamp());
      if (!retries.noteIfFinished(receipt.id())) {
        unfinished.add(receipt);
      }
    }
    unfinished.reversed().forEach(this::add);
  }

  /** As {@link RetryMemory#recall}. */
  @Nullable Outcome recall(ChangeId id) {
    return retries.recall(id);
  }

  long horizon() {
    return retries.horizon();
  }

  /** The clock, unless that would not be above every timestamp picked before, by any owner. */
  long nextTimestamp(long nowMicros) {
    return Math.max(nowMicros, pickedTimestamp + 1);
  }

  void forgetOld(long nowMicros) {
    retries.forgetOld(nowMicros / 1000);
  }

  Checkpoint checkpoint(Sequence asOf) {
    return new Checkpoint(asOf, pickedTimestamp, retries.encode());
  }

  void shrinkTo(long bytes) {
    retries.shrinkTo(bytes);
  }

  long heapBytes() {
    return retries.heapBytes();
  }
}
