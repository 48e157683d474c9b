package io.refloat.shard.read;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.model.FamilySpec;
import org.jspecify.annotations.Nullable;

/** Goes to some columns of a row, in their stored order, and through their versions. */
final class ColumnWalk {
  private final MergedCursor cursor;
  private final StoredCell row;
  private final VisibleVersions versions;
  private int family = StoredCell.NO_FAMILY;

  /** The key before the present column, or null until one of the family has been entered. */
  private @Nullable StoredCell column;

  /** The cursor must not have passed any cell of the row. */
  ColumnWalk(MergedCursor cursor, StoredCell inRow, VisibleVersions versions) {
    this.cursor = cursor;
    this.row = inRow.beforeFamily(StoredCell.NO_FAMILY);
    this.versions = versions;
    versions.follow(cursor);
    versions.enterRow(seekTombstone(row, CellType.DELETE_ROW));
  }

  /** Goes to the newest put of a column that comes after the present one. */
  void enter(FamilySpec ofColumn, byte[] qualifier) {
    enterFamily(ofColumn);
    column = row.beforeColumn(family, qualifier);
    versions.enterColumn(seekTombstone(column, CellType.DELETE_COLUMN));
  }

  /** The qualifier of a family's next column that has any stored cell, or null if none has. */
  byte @Nullable [] nextQualifier(FamilySpec wanted) {
    enterFamily(wanted);
    if (column != null) {
      cursor.seek(column.afterAllOf(CellType.PUT));
    }
    StoredCell cell = current();
    return cell != null && cell.family() == family ? cell.copyQualifier() : null;
  }

  /**
   * The first version from here on that a read would return, or null if the column has no more with
   * a timestamp of at least {@code lowest}. The caller goes past it with {@link #next}.
   */
  @Nullable StoredCell visibleFrom(long lowest) {
    StoredCell put;
    while (!versions.isExhausted() && (put = undeletedFrom(lowest)) != null && !endsColumn(put)) {
      if (isVisible(put)) {
        return put;
      }
      cursor.next();
    }
    return null;
  }

  /** The same for the puts that are not deleted, whatever the limits say of them. */
  @Nullable StoredCell undeletedFrom(long lowest) {
    StoredCell cell;
    while ((cell = current()) != null
        && cell.family() == family
        && cell.timestamp() >= lowest
        && cell.hasQualifierOf(requireNonNull(column))) {
      if (!versions.skipsDeleted(cell)) {
        return cell;
      }
    }
    return null;
  }

  /** As {@link VisibleVersions#endsColumn}. */
  boolean endsColumn(StoredCell undeleted) {
    return versions.endsColumn(undeleted);
  }

  /** As {@link VisibleVersions#isVisible}. */
  boolean isVisible(StoredCell undeleted) {
    return versions.isVisible(undeleted);
  }

  void next() {
    cursor.next();
  }

  /** Passes the column's puts above a timestamp, which may be -1. They are then not counted. */
  void skipTo(long timestamp) {
    cursor.seek(requireNonNull(column).beforeVersion(timestamp));
  }

  private void enterFamily(FamilySpec entered) {
    if (entered.id() != family) {
      family = entered.id();
      column = null;
      versions.enterFamily(
          entered, seekTombstone(row.beforeFamily(family), CellType.DELETE_FAMILY));
    }
  }

  /** Goes to the start of a scope, and returns its first tombstone if it has any. */
  private @Nullable StoredCell seekTombstone(StoredCell scopeStart, CellType kind) {
    cursor.seek(scopeStart);
    StoredCell cell = current();
    return cell != null && cell.kind() == kind && cell.compareTo(scopeStart.afterAllOf(kind)) < 0
        ? cell
        : null;
  }

  private @Nullable StoredCell current() {
    versions.noteMoves();
    StoredCell cell = cursor.current();
    return cell != null && cell.hasRowOf(row) ? cell : null;
  }
}
