package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.memtable.LiveMemtable;
import io.refloat.shard.memtable.Memtable;
import io.refloat.shard.run.SortedRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Everything that holds a shard's cells at one moment, the newest first.
 *
 * @param readers counts the reads of these sources, and of all since something stored last left
 */
record ReadView(
    LiveMemtable live,
    ImmutableMemtables unflushed,
    RecoveredEdits inherited,
    List<SortedFile> files,
    ReaderCount readers) {

  ReadView withFrozen(ImmutableMemtables.Frozen table, LiveMemtable fresh) {
    return new ReadView(fresh, unflushed.withFrozen(table), inherited, files, readers);
  }

  ReadView withUnflushed(UnaryOperator<ImmutableMemtables> change) {
    return new ReadView(live, change.apply(unflushed), inherited, files, readers);
  }

  /** {@code written} hold all that the flush has taken, and all that was inherited. */
  ReadView withFlushed(List<SortedFile> written) {
    return new ReadView(
        live,
        unflushed.withoutTaken(),
        RecoveredEdits.NOTHING,
        plus(files, written),
        inherited.runs().isEmpty() ? readers : readers.next());
  }

  ReadView withCompacted(List<SortedFile> inputs, SortedFile output) {
    List<SortedFile> kept = files.stream().filter(file -> !inputs.contains(file)).toList();
    return new ReadView(live, unflushed, inherited, plus(kept, List.of(output)), readers.next());
  }

  List<SortedFile> allFiles() {
    return plus(files, inherited.spilled());
  }

  /** All that a read may have to ask storage for. */
  List<SortedFile> stored() {
    return plus(allFiles(), inherited.runs());
  }

  /**
   * Cursors over the memory tables, up to a counter, and over the runs and files that may matter.
   */
  List<CellCursor> cursors(
      long through, Predicate<SortedFile> mayMatter, Function<SortedFile, CellCursor> open) {
    List<CellCursor> cursors = new ArrayList<>();
    cursors.add(live.cursor(through));
    for (ImmutableMemtables.Frozen frozen : unflushed.frozen()) {
      cursors.add(frozen.table().cursor(through));
    }
    for (SortedRun run : unflushed.runs()) {
      if (mayMatter.test(run.cells())) {
        cursors.add(open.apply(run.cells()));
      }
    }
    for (Memtable table : inherited.tables()) {
      cursors.add(table.cursor(through));
    }
    for (SortedFile file : stored()) {
      if (mayMatter.test(file)) {
        cursors.add(open.apply(file));
      }
    }
    return cursors;
  }

  /** No put is above this. Only for the shard's writer. */
  long highestPutTimestamp() {
    return Math.max(live.highestPutTimestamp(), highestOutsideTheLiveTable());
  }

  /** Whether it is known that no put outside the live table has this timestamp or a higher one. */
  boolean isAboveAllButTheLiveTable(long timestamp) {
    return highestOutsideTheLiveTable() < timestamp;
  }

  private long highestOutsideTheLiveTable() {
    long highest = inherited.tables().isEmpty() ? -1 : Long.MAX_VALUE;
    for (ImmutableMemtables.Frozen frozen : unflushed.frozen()) {
      highest = Math.max(highest, frozen.table().highestPutTimestamp());
    }
    for (SortedRun run : unflushed.runs()) {
      highest = Math.max(highest, run.cells().highestPutTimestamp());
    }
    for (SortedFile file : stored()) {
      highest = Math.max(highest, file.highestPutTimestamp());
    }
    return highest;
  }

  long heapBytes() {
    return live.heapBytes() + unflushed.heapBytes() + inherited.heapBytes();
  }

  /** The parts of {@link #heapBytes}, none of which equals any but itself. */
  Map<Object, Long> heapBytesByTable() {
    Map<Object, Long> tables = new HashMap<>();
    tables.put(live, live.heapBytes());
    unflushed.frozen().forEach(frozen -> tables.put(frozen.table(), frozen.table().heapBytes()));
    unflushed.runs().forEach(run -> tables.put(run, run.heapBytes()));
    inherited.tables().forEach(table -> tables.put(table, table.heapBytes()));
    inherited.runs().forEach(run -> tables.put(run, run.heapBytes()));
    return tables;
  }

  static <T> List<T> plus(List<T> first, List<T> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }
}
