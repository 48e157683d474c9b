package io.refloat.shard;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.Deletions;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.memtable.Memtable;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.Schema;
import java.util.List;
import java.util.concurrent.locks.Lock;

/**
 * Knows which of a shard's deletes that spare older versions may have been made under other limits
 * than the present ones. A rewrite that ends before such a delete must not count versions: it would
 * count one that was gone before a limit was lowered, and drop a live one in its place. See
 * journal/bugs/deletes-by-time-met-rewrites.md. Thread-safe.
 */
final class EarlierDeletes {
  private final ShardHost host;
  private final Epoch epoch;
  private final ReadPath contents;
  private final Lock lock;

  // Guarded by the lock, under which the shard makes its edits. Only of this opening's deletes.
  private Sequence latest = Sequence.FIRST;
  private List<FamilySpec> limitsOfLatest = List.of();
  private Sequence latestUnderOthers = Sequence.FIRST;

  EarlierDeletes(ShardHost host, Epoch epoch, ReadPath contents, Lock lock) {
    this.host = host;
    this.epoch = epoch;
    this.contents = contents;
    this.lock = lock;
  }

  /** Under the lock. {@code ofTable} is no later than the schema by which the delete was made. */
  void note(Sequence delete, Schema ofTable) {
    latestUnderOthers = latestUnderOtherThan(ofTable);
    latest = delete;
    limitsOfLatest = ofTable.families();
  }

  /** Whether all of them are among the edits up to this one. Ask after choosing the schema. */
  boolean allPrecede(Sequence lastRewritten) {
    lock.lock();
    try {
      if (lastRewritten.isBefore(latestUnderOtherThan(host.schema()))) {
        return false;
      }
    } finally {
      lock.unlock();
    }
    // Nothing says under which limits those of earlier openings were made.
    ReadView sources = contents.current();
    return sources.stored().stream()
            .filter(it -> it.oldest().epoch() < epoch.value())
            .noneMatch(it -> lastRewritten.isBefore(it.newest()) && it.sparesOlderVersions())
        && sources.inherited().tables().stream().noneMatch(it -> hasOneAfter(lastRewritten, it));
  }

  private Sequence latestUnderOtherThan(Schema ofTable) {
    return ofTable.families().equals(limitsOfLatest) ? latestUnderOthers : latest;
  }

  private static boolean hasOneAfter(Sequence edit, Memtable table) {
    CellCursor cells = table.cursor(Long.MAX_VALUE);
    if (!edit.isBefore(cells.newest())) {
      return false;
    }
    StoredCell cell = cells.seek(StoredCell.beforeRow(new byte[0]));
    while (cell != null && !Deletions.sparesOlder(cell)) {
      cell = cells.next();
    }
    return cell != null;
  }
}
