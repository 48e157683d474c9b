package io.refloat.shard.read;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Deletions;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.file.ReadScope;
import org.jspecify.annotations.Nullable;

/** Goes to some columns of a row, in their stored order, and through their undeleted puts. */
final class ColumnWalk {
  private static final int FREE_RANGE_BYTES = 64;
  private static final int BYTES_PER_RANGE = 4;
  private static final int HEAP_PER_RANGE = 128;

  private final MergedCursor cursor;
  private final StoredCell row;
  private final Expiry expiry;
  private final ReadScope scope;
  private final Deletions ofRow;
  private Deletions ofFamily = Deletions.NONE;
  private Deletions ofColumn = Deletions.NONE;
  private int family = StoredCell.NO_FAMILY;

  /** The key before the present column, or null until one of the family has been entered. */
  private @Nullable StoredCell column;

  private long movesNoted;

  /** The cursor must not have passed any cell of the row. */
  ColumnWalk(MergedCursor cursor, StoredCell inRow, Expiry expiry, ReadScope scope) {
    this.cursor = cursor;
    this.row = inRow.beforeFamily(StoredCell.NO_FAMILY);
    this.expiry = expiry;
    this.scope = scope;
    movesNoted = cursor.moves();
    ofRow = passTombstones(row, CellType.DELETE_ROW, Deletions.NONE);
  }

  /** Goes to the newest put of a column that comes after the present one. */
  void enter(int familyId, byte[] qualifier) {
    enterFamily(familyId);
    column = row.beforeColumn(familyId, qualifier);
    ofColumn = passTombstones(column, CellType.DELETE_COLUMN, ofFamily);
  }

  /** The qualifier of a family's next column that has any stored cell, or null if none has. */
  byte @Nullable [] nextQualifier(int familyId) {
    enterFamily(familyId);
    if (column != null) {
      cursor.seek(column.afterAllOf(CellType.PUT));
    }
    StoredCell cell = current();
    return cell != null && cell.family() == familyId ? cell.copyQualifier() : null;
  }

  /** The first put from here on that no tombstone or horizon hides, or null after the column. */
  @Nullable StoredCell put() {
    return putFrom(0);
  }

  /** The same, but it does not pass the deleted puts below a timestamp, and is null at those. */
  @Nullable StoredCell putFrom(long lowest) {
    StoredCell cell;
    while ((cell = current()) != null
        && cell.family() == family
        && cell.timestamp() >= lowest
        && cell.hasQualifierOf(requireNonNull(column))) {
      Deletions.Span hidden = ofColumn.hiding(cell);
      if (hidden != null) {
        cursor.nextAfterHidden(hidden);
      } else if (expiry.hidesByHorizon(cell)) {
        cursor.next();
      } else {
        return cell;
      }
      scope.noteDeadCells(1);
    }
    return null;
  }

  void next() {
    cursor.next();
  }

  /** Passes the column's puts above a timestamp, which may be -1. */
  void skipTo(long timestamp) {
    cursor.seek(requireNonNull(column).beforeVersion(timestamp));
  }

  private void enterFamily(int familyId) {
    if (familyId != family) {
      family = familyId;
      column = null;
      ofFamily = passTombstones(row.beforeFamily(familyId), CellType.DELETE_FAMILY, ofRow);
    }
  }

  private Deletions passTombstones(StoredCell scopeStart, CellType kind, Deletions wider) {
    cursor.seek(scopeStart);
    StoredCell cell = current();
    return cell != null && cell.kind() == kind && cell.compareTo(scopeStart.afterAllOf(kind)) < 0
        ? wider.pass(cursor, cell, this::noteTombstone)
        : wider;
  }

  private void noteTombstone(StoredCell tombstone) {
    scope.noteDeadCells(1 + chargeRanges(tombstone, scope));
    noteMoves();
  }

  /** Counts the work and the memory of a tombstone with many ranges, and returns about how many. */
  static long chargeRanges(StoredCell tombstone, ReadScope scope) {
    if (tombstone.valueBytes() < FREE_RANGE_BYTES) {
      return 0;
    }
    long ranges = tombstone.valueBytes() / BYTES_PER_RANGE;
    scope.noteMoves(ranges);
    scope.adjustCursors(ranges * HEAP_PER_RANGE);
    return ranges;
  }

  private @Nullable StoredCell current() {
    noteMoves();
    StoredCell cell = cursor.current();
    return cell != null && cell.hasRowOf(row) ? cell : null;
  }

  private void noteMoves() {
    scope.noteMoves(cursor.moves() - movesNoted);
    movesNoted = cursor.moves();
  }
}
