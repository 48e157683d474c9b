package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.memtable.LiveMemtable;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.run.SortedRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * This epoch's edits between the files and the live table, in order and with no gap: first runs,
 * then frozen tables. A flush may overtake a seal or a merge, whose run is then dropped.
 *
 * @param takenThrough a flush has begun that ends at this counter. No run may reach across it, or
 *     an heir could not tell which of the run's edits are in that flush's file
 * @param heapBytes kept, since a server asks each of its shards many times a second
 */
record ImmutableMemtables(
    List<SortedRun> runs, List<Frozen> frozen, long takenThrough, long heapBytes) {
  static final ImmutableMemtables NONE = new ImmutableMemtables(List.of(), List.of(), 0);

  /** A table that takes no more edits, though its last may still be in flight. */
  record Frozen(
      LiveMemtable table, long after, long through, CompletableFuture<Outcome> lastEdit) {}

  private ImmutableMemtables(List<SortedRun> runs, List<Frozen> frozen, long takenThrough) {
    this(runs, frozen, takenThrough, heapBytesOf(runs, frozen));
  }

  ImmutableMemtables withFrozen(Frozen table) {
    return new ImmutableMemtables(runs, ReadView.plus(frozen, List.of(table)), takenThrough);
  }

  ImmutableMemtables withTakenThrough(long counter) {
    return new ImmutableMemtables(runs, frozen, counter);
  }

  ImmutableMemtables withSealed(Frozen table, SortedRun run) {
    if (frozen.isEmpty() || !frozen.getFirst().equals(table)) {
      return this;
    }
    List<Frozen> later = frozen.stream().skip(1).toList();
    return new ImmutableMemtables(ReadView.plus(runs, List.of(run)), later, takenThrough);
  }

  ImmutableMemtables withMerged(List<SortedRun> inputs, SortedRun output) {
    int from = Collections.indexOfSubList(runs, inputs);
    if (from < 0) {
      return this;
    }
    var merged = new ArrayList<>(runs);
    merged.subList(from, from + inputs.size()).clear();
    merged.add(from, output);
    return new ImmutableMemtables(List.copyOf(merged), frozen, takenThrough);
  }

  ImmutableMemtables withoutTaken() {
    List<Frozen> later = frozen.stream().filter(table -> table.after() >= takenThrough).toList();
    return new ImmutableMemtables(untakenRuns(), later, takenThrough);
  }

  List<SortedRun> untakenRuns() {
    return runs.stream().filter(run -> run.outline().after() >= takenThrough).toList();
  }

  /** Cursors for reading once all that the flush has taken. */
  List<CellCursor> takenCursors(ReadScope scope) {
    return Stream.concat(
            runs.stream()
                .filter(run -> run.outline().after() < takenThrough)
                .map(run -> run.cells().uncachedCursor(scope)),
            frozen.stream()
                .filter(table -> table.after() < takenThrough)
                .map(table -> table.table().cursor(Long.MAX_VALUE)))
        .toList();
  }

  private static long heapBytesOf(List<SortedRun> runs, List<Frozen> frozen) {
    long bytes = 0;
    for (SortedRun run : runs) {
      bytes += run.heapBytes();
    }
    for (Frozen table : frozen) {
      bytes += table.table().heapBytes();
    }
    return bytes;
  }
}
