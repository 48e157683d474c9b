package io.refloat.shard.compaction;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.cells.VersionFilter;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.Schema;
import org.jspecify.annotations.Nullable;

/** Is shown sorted cells, one after another, and says which are worth keeping. */
public final class CompactionFilter {
  private final Schema schema;
  private final ClusterInstant agreed;
  private final Horizons horizons;
  private final CompactionScope reach;

  private final StoredCell previous = new StoredCell();

  /** Null in a family that has been dropped. */
  private @Nullable VersionFilter versions;

  private long oldestKept;
  private Sequence rowDeleted = Sequence.FIRST;
  private Sequence familyDeleted = Sequence.FIRST;
  private Sequence columnDeleted = Sequence.FIRST;

  /**
   * Makes a filter for one rewrite.
   *
   * @param schema at least as new as every cell, or a new family would pass for dropped
   * @param agreed a time that has certainly passed
   * @param horizons durable ones. What they hide is dropped if it had expired by the agreed time
   */
  public CompactionFilter(
      Schema schema, ClusterInstant agreed, Horizons horizons, CompactionScope reach) {
    this.schema = schema;
    this.agreed = agreed;
    this.horizons = horizons;
    this.reach = reach;
  }

  public boolean keeps(StoredCell cell) {
    enter(cell);
    return cell.kind() == CellType.PUT ? keepsVersion(cell) : keepsTombstone(cell);
  }

  private void enter(StoredCell cell) {
    boolean newRow = !cell.hasRowOf(previous);
    boolean otherFamily = cell.family() != previous.family();
    if (newRow) {
      rowDeleted = Sequence.FIRST;
    }
    if (otherFamily) {
      FamilySpec family = schema.withId(cell.family());
      versions = family == null ? null : new VersionFilter(family);
      oldestKept = family == null ? 0 : family.oldestKept(agreed);
    }
    if (newRow || otherFamily) {
      familyDeleted = rowDeleted;
    }
    if (newRow || otherFamily || !cell.hasQualifierOf(previous)) {
      columnDeleted = familyDeleted;
      if (versions != null) {
        versions.beginColumn();
      }
    }
    previous.moveTo(cell);
  }

  private boolean keepsVersion(StoredCell cell) {
    if (versions == null || cell.sequence().isBefore(columnDeleted)) {
      return false;
    }
    if (horizons.hide(cell)) {
      // A row that is being read in pieces may need it until then.
      return cell.timestamp() >= oldestKept && !versions.expiredFormerly(cell);
    }
    return reach == CompactionScope.FROM_THE_START
        ? versions.isVisible(cell)
        : versions.mayMatter(cell, reach == CompactionScope.UNBROKEN);
  }

  // Wider tombstones come first, so columnDeleted is the latest one that covers this one's scope.
  private boolean keepsTombstone(StoredCell cell) {
    if (!columnDeleted.isBefore(cell.sequence())) {
      return false;
    }
    columnDeleted = cell.sequence();
    if (cell.kind() != CellType.DELETE_COLUMN) {
      familyDeleted = columnDeleted;
    }
    if (cell.kind() == CellType.DELETE_ROW) {
      rowDeleted = columnDeleted;
    }
    return reach != CompactionScope.FROM_THE_START
        && (versions != null || cell.kind() == CellType.DELETE_ROW);
  }
}
