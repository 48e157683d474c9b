package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.memory.LiveTable;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.run.Run;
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
record Unflushed(List<Run> runs, List<Frozen> frozen, long takenThrough, long heapBytes) {
  static final Unflushed NONE = new Unflushed(List.of(), List.of(), 0);

  /** A table that takes no more edits, though its last may still be in flight. */
  record Frozen(LiveTable table, long after, long through, CompletableFuture<Outcome> lastEdit) {}

  private Unflushed(List<Run> runs, List<Frozen> frozen, long takenThrough) {
    this(runs, frozen, takenThrough, heapBytesOf(runs, frozen));
  }

  Unflushed withFrozen(Frozen table) {
    return new Unflushed(runs, Sources.plus(frozen, List.of(table)), takenThrough);
  }

  Unflushed withTakenThrough(long counter) {
    return new Unflushed(runs, frozen, counter);
  }

  Unflushed withSealed(Frozen table, Run run) {
    if (frozen.isEmpty() || !frozen.getFirst().equals(table)) {
      return this;
    }
    List<Frozen> later = frozen.stream().skip(1).toList();
    return new Unflushed(Sources.plus(runs, List.of(run)), later, takenThrough);
  }

  Unflushed withMerged(List<Run> inputs, Run output) {
    int from = Collections.indexOfSubList(runs, inputs);
    if (from < 0) {
      return this;
    }
    var merged = new ArrayList<>(runs);
    merged.subList(from, from + inputs.size()).clear();
    merged.add(from, output);
    return new Unflushed(List.copyOf(merged), frozen, takenThrough);
  }

  Unflushed withoutTaken() {
    List<Frozen> later = frozen.stream().filter(table -> table.after() >= takenThrough).toList();
    return new Unflushed(untakenRuns(), later, takenThrough);
  }

  List<Run> untakenRuns() {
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

  private static long heapBytesOf(List<Run> runs, List<Frozen> frozen) {
    long bytes = 0;
    for (Run run : runs) {
      bytes += run.heapBytes();
    }
    for (Frozen table : frozen) {
      bytes += table.table().heapBytes();
    }
    return bytes;
  }
}
