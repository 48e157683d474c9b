package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.compaction.CompactionScope;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.memtable.Memtable;
import java.util.List;
import java.util.stream.Stream;

/**
 * The edits of earlier epochs that are in no recorded file. The first flush ends all of this.
 *
 * @param runs read where their dead owners wrote them, or {@linkplain WalBackedEdits from their
 *     logs}
 * @param tables replayed edits
 * @param spilled files of replayed edits, which wait to be reported
 * @param isEmpty the earlier epochs left no edit at all, so a flush needs no file for them
 * @param salvaged some of the spilled files have what was left of lost runs
 */
record RecoveredEdits(
    List<SortedFile> runs,
    List<Memtable> tables,
    List<SortedFile> spilled,
    boolean isEmpty,
    boolean salvaged) {
  static final RecoveredEdits NOTHING =
      new RecoveredEdits(List.of(), List.of(), List.of(), true, false);

  /** The runs that are read from dead logs, in the order of their edits. */
  List<SortedFile> leftInLog() {
    return runs.stream().filter(SortedFile::isReadWhole).toList();
  }

  /** {@code file} has the edits of {@code some} of the runs. */
  RecoveredEdits withSpilled(List<SortedFile> some, SortedFile file) {
    List<SortedFile> others = runs.stream().filter(run -> !some.contains(run)).toList();
    return new RecoveredEdits(
        others, tables, ReadView.plus(spilled, List.of(file)), isEmpty, salvaged);
  }

  /** Cursors for reading once all that a flush must write. */
  List<CellCursor> cursorsToFlush(ReadScope scope) {
    return Stream.concat(
            runs.stream().map(run -> run.uncachedCursor(scope)),
            tables.stream().map(table -> table.cursor(Long.MAX_VALUE)))
        .toList();
  }

  /** Spilled edits are left out of a flush, and may be later than those of a run. */
  CompactionScope reachOfFlush() {
    return !salvaged && (runs.isEmpty() || spilled.isEmpty())
        ? CompactionScope.UNBROKEN
        : CompactionScope.SCATTERED;
  }

  long heapBytes() {
    long bytes = 0;
    for (SortedFile run : runs) {
      bytes += run.heapBytes();
    }
    for (Memtable table : tables) {
      bytes += table.heapBytes();
    }
    return bytes;
  }
}
