package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.compaction.Reach;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.memory.MemoryTable;
import java.util.List;
import java.util.stream.Stream;

/**
 * The edits of earlier epochs that are in no recorded file. The first flush ends all of this.
 *
 * @param runs read where their dead owners wrote them, or {@linkplain LeftInLog from their logs}
 * @param tables replayed edits
 * @param spilled files of replayed edits, which wait to be reported
 * @param isEmpty the earlier epochs left no edit at all, so a flush needs no file for them
 * @param salvaged some of the spilled files have what was left of lost runs
 */
record Inherited(
    List<SortedFile> runs,
    List<MemoryTable> tables,
    List<SortedFile> spilled,
    boolean isEmpty,
    boolean salvaged) {
  static final Inherited NOTHING = new Inherited(List.of(), List.of(), List.of(), true, false);

  /** The runs that are read from dead logs, in the order of their edits. */
  List<SortedFile> leftInLog() {
    return runs.stream().filter(SortedFile::isReadWhole).toList();
  }

  /** {@code file} has the edits of {@code some} of the runs. */
  Inherited withSpilled(List<SortedFile> some, SortedFile file) {
    List<SortedFile> others = runs.stream().filter(run -> !some.contains(run)).toList();
    return new Inherited(others, tables, Sources.plus(spilled, List.of(file)), isEmpty, salvaged);
  }

  /** Cursors for reading once all that a flush must write. */
  List<CellCursor> cursorsToFlush(ReadScope scope) {
    return Stream.concat(
            runs.stream().map(run -> run.uncachedCursor(scope)),
            tables.stream().map(table -> table.cursor(Long.MAX_VALUE)))
        .toList();
  }

  /** Spilled edits are left out of a flush, and may be later than those of a run. */
  Reach reachOfFlush() {
    return !salvaged && (runs.isEmpty() || spilled.isEmpty()) ? Reach.UNBROKEN : Reach.SCATTERED;
  }

  long heapBytes() {
    long bytes = 0;
    for (SortedFile run : runs) {
      bytes += run.heapBytes();
    }
    for (MemoryTable table : tables) {
      bytes += table.heapBytes();
    }
    return bytes;
  }
}
