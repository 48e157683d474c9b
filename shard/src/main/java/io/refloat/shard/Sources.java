package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.memory.LiveTable;
import io.refloat.shard.memory.MemoryTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Everything that holds a shard's cells at one moment.
 *
 * @param frozen memory tables that take no more edits, and wait for a flush
 * @param spilled files of replayed edits, which wait to be reported with the first flush
 * @param readers counts the reads of these sources, and of all since the last compaction
 */
record Sources(
    LiveTable live,
    List<MemoryTable> frozen,
    List<SortedFile> spilled,
    List<SortedFile> files,
    Readers readers) {

  Sources withFrozen(LiveTable fresh) {
    return new Sources(fresh, plus(frozen, List.of(live)), spilled, files, readers);
  }

  /** {@code file} holds all the frozen tables. */
  Sources withFlushed(SortedFile file) {
    return new Sources(live, List.of(), List.of(), plus(allFiles(), List.of(file)), readers);
  }

  Sources withCompacted(List<SortedFile> inputs, SortedFile output) {
    List<SortedFile> kept = files.stream().filter(file -> !inputs.contains(file)).toList();
    return new Sources(live, frozen, spilled, plus(kept, List.of(output)), new Readers());
  }

  List<SortedFile> allFiles() {
    return spilled.isEmpty() ? files : plus(files, spilled);
  }

  /** Cursors over the memory tables, up to a counter, and over the files that may matter. */
  List<CellCursor> cursors(long through, Predicate<SortedFile> mayMatter) {
    List<CellCursor> cursors = new ArrayList<>();
    cursors.add(live.cursor(through));
    for (MemoryTable table : frozen) {
      cursors.add(table.cursor(through));
    }
    for (SortedFile file : allFiles()) {
      if (mayMatter.test(file)) {
        cursors.add(file.cursor());
      }
    }
    return cursors;
  }

  long heapBytes() {
    long bytes = live.heapBytes();
    for (MemoryTable table : frozen) {
      bytes += table.heapBytes();
    }
    return bytes;
  }

  private static <T> List<T> plus(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
