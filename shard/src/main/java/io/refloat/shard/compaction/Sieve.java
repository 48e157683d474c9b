package io.refloat.shard.compaction;

import io.refloat.shard.cells.Kind;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.Family;
import io.refloat.shard.model.Schema;
import org.jspecify.annotations.Nullable;

/** Is shown sorted cells, one after another, and says which are worth keeping. */
public final class Sieve {
  private final Schema schema;
  private final long nowMicros;
  private final Reach reach;

  private final StoredCell previous = new StoredCell();
  private @Nullable Family family;
  private Sequence rowDeleted = Sequence.FIRST;
  private Sequence familyDeleted = Sequence.FIRST;
  private Sequence columnDeleted = Sequence.FIRST;
  private long lastVersion = -1;
  private long versions;

  /** The schema must be at least as new as every cell, or a new family would pass for dropped. */
  public Sieve(Schema schema, long nowMicros, Reach reach) {
    this.schema = schema;
    this.nowMicros = nowMicros;
    this.reach = reach;
  }

  public boolean keeps(StoredCell cell) {
    enter(cell);
    return cell.kind() == Kind.PUT ? keepsVersion(cell) : keepsTombstone(cell);
  }

  private void enter(StoredCell cell) {
    boolean newRow = !cell.hasRowOf(previous);
    boolean otherFamily = cell.family() != previous.family();
    if (newRow) {
      rowDeleted = Sequence.FIRST;
    }
    if (otherFamily) {
      family = schema.withId(cell.family());
    }
    if (newRow || otherFamily) {
      familyDeleted = rowDeleted;
    }
    if (newRow || otherFamily || !cell.hasQualifierOf(previous)) {
      columnDeleted = familyDeleted;
      lastVersion = -1;
      versions = 0;
    }
    previous.moveTo(cell);
  }

  private boolean keepsVersion(StoredCell cell) {
    if (family == null
        || cell.timestamp() < family.oldestKept(nowMicros)
        || cell.timestamp() == lastVersion
        || cell.sequence().isBefore(columnDeleted)) {
      return false;
    }
    lastVersion = cell.timestamp();
    return ++versions <= Integer.toUnsignedLong(family.maxVersions()) || reach == Reach.SCATTERED;
  }

  // Wider tombstones come first, so columnDeleted is the latest one that covers this one's scope.
  private boolean keepsTombstone(StoredCell cell) {
    if (!columnDeleted.isBefore(cell.sequence())) {
      return false;
    }
    columnDeleted = cell.sequence();
    if (cell.kind() != Kind.DELETE_COLUMN) {
      familyDeleted = columnDeleted;
    }
    if (cell.kind() == Kind.DELETE_ROW) {
      rowDeleted = columnDeleted;
    }
    return reach != Reach.FROM_THE_START && (family != null || cell.kind() == Kind.DELETE_ROW);
  }
}
