package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.Deletions;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.compaction.CompactionScope;
import io.refloat.shard.file.SortedFile;
import io.refloat.shard.memtable.Memtable;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.Schema;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Says whether a rewrite may count versions. It may not if it leaves out a delete that spares older
 * versions and may have been made under other limits: it would count a version that was gone before
 * a limit was lowered, and drop a live one in its place.
 *
 * <p>Only of this opening's unflushed deletes is it known under which limits they were made. Every
 * other tombstone of that kind is in doubt, whatever its sequence, since it may have taken the
 * place of an earlier one. See journal/bugs/compactions-counted-deleted-versions.md. Thread-safe.
 */
final class EarlierDeletes {
  private final ShardHost host;
  private final ReadPath contents;
  private final Lock lock;

  // Guarded by the lock, under which the shard makes its edits. The numbers are edits' counters.
  private long latest;
  private List<FamilySpec> limitsOfLatest = List.of();
  private long latestUnderOthers;

  EarlierDeletes(ShardHost host, ReadPath contents, Lock lock) {
    this.host = host;
    this.contents = contents;
    this.lock = lock;
  }

  /** Under the lock. {@code ofTable} is no later than the schema by which the delete was made. */
  void note(long counter, Schema ofTable) {
    latestUnderOthers = latestUnderOtherThan(ofTable);
    latest = counter;
    limitsOfLatest = ofTable.families();
  }

  /**
   * For a run or a flush, which only this opening's edits after {@code counter} follow. The result
   * is to be asked once the rewrite has chosen its schema.
   */
  BooleanSupplier allowCountingThrough(long counter) {
    return () -> {
      lock.lock();
      try {
        return latestUnderOtherThan(host.schema()) <= counter;
      } finally {
        lock.unlock();
      }
    };
  }

  /** The same for a compaction. The files must have this opening's edits up to {@code flushed}. */
  BooleanSupplier allowCountingIn(List<SortedFile> inputs, long flushed) {
    ReadView sources = contents.current();
    RecoveredEdits inherited = sources.inherited();
    boolean leavesOneOut =
        Stream.of(
                    CompactionScope.notEarlier(inputs, sources.files()),
                    inherited.spilled(),
                    inherited.runs())
                .flatMap(List::stream)
                .anyMatch(SortedFile::sparesOlderVersions)
            || inherited.tables().stream().anyMatch(EarlierDeletes::sparesOlderVersions);
    return leavesOneOut ? () -> false : allowCountingThrough(flushed);
  }

  private long latestUnderOtherThan(Schema ofTable) {
    return ofTable.families().equals(limitsOfLatest) ? latestUnderOthers : latest;
  }

  private static boolean sparesOlderVersions(Memtable table) {
    CellCursor cells = table.cursor(Long.MAX_VALUE);
    StoredCell cell = cells.seek(StoredCell.beforeRow(new byte[0]));
    while (cell != null && !Deletions.sparesOlder(cell)) {
      cell = cells.next();
    }
    return cell != null;
  }
}
