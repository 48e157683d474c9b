package io.refloat.shard.read;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.RowPosition.Versions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the row at which a cursor stands. It seeks past what is not wanted, so its cost follows the
 * answer and the dead cells among it, not the width of the row. It leaves the cursor anywhere up to
 * the next row.
 */
final class RowReader {
  /** Counted for each cell besides its names and value, so that tiny cells fill a reply too. */
  private static final int CELL_OVERHEAD = 24;

  /** Where a column may not be cut, this is what bounds the memory of a read of many versions. */
  private static final int MAX_EXCESS_BYTES = 64 << 20;

  /** The objects that carry a cell from here to the wire. */
  private static final int HEAP_PER_CELL = 256;

  /** A charge takes two locks, so small cells are charged for together. */
  private static final int MOST_UNCHARGED_BYTES = 16 << 10;

  private static final byte[] NO_VALUE = {};

  /** The part of a {@link RowPosition} that says how far the row has been passed. */
  private record Cut(int family, byte[] qualifier, long timestamp, Versions versions) {
    static Cut after(int family, byte[] qualifier) {
      return new Cut(family, qualifier, RowPosition.WHOLE_COLUMN, Versions.UNCOUNTED);
    }
  }

  private final MergedCursor cursor;
  private final ReadPlan plan;
  private final CellMatcher matcher;
  private final StoredCell row;
  private final long maxBytes;
  private final ReadScope scope;
  private final VisibleVersions versions;

  private final List<ResultCell> cells = new ArrayList<>(2);

  /** Cells before this key were returned by an earlier page. */
  private StoredCell resumeAt;

  /** No cell that the reader meets may be later than this. */
  private Sequence asOf = Sequence.LAST;

  private @Nullable RowPosition resumed;
  private boolean changed;
  private int lastFamily;
  private long bytes;
  private long uncharged;
  private int columns;

  /** Towards the limit on cells, with those of earlier pieces. */
  private int countedCells;

  private long room = Long.MAX_VALUE;
  private long maxWork = Long.MAX_VALUE;

  /** What does not count towards {@link #maxWork}, since it brought this row no further. */
  private long workBefore;

  private int passedFamily;
  private byte @Nullable [] passedQualifier;
  private @Nullable Cut cut;
  private boolean gaveUp;

  /** The row is cut once it holds {@code maxBytes}: between two columns, unless the plan says. */
  RowReader(
      MergedCursor cursor,
      ReadPlan plan,
      CellMatcher matcher,
      VisibleVersions versions,
      StoredCell row,
      long maxBytes,
      ReadScope scope) {
    this.scope = scope;
    this.cursor = cursor;
    this.plan = plan;
    this.matcher = matcher;
    this.row = row.beforeFamily(StoredCell.NO_FAMILY);
    this.maxBytes = maxBytes;

    this.resumeAt = this.row;
    this.versions = versions;
  }

  /** Has the row cut after about so many moves too, even if it has no cell by then. */
  void limitWork(long moves) {
    maxWork = moves;
    workBefore = work();
  }

  /** For a row that is of use only whole, and within so many bytes. It otherwise just has more. */
  void giveUpPast(long bytes) {
    room = bytes;
  }

  void resume(RowPosition position) {
    StoredCell column = row.beforeColumn(position.family(), position.qualifier());
    resumeAt = position.isWithinColumn() ? column : column.afterAllOf(CellType.PUT);
    resumed = position;
    lastFamily = position.family();
    countedCells = position.countedCells();
    if (position.epoch() != 0) {
      asOf = new Sequence(position.epoch(), position.counter());
    }
  }

  /** Whether the row has changed since its first piece, so that what was read must not be used. */
  boolean hasChanged() {
    return changed;
  }

  /** Where the row was cut, by a read that could see the edits up to {@code visible}. */
  RowPosition cutAt(Sequence visible) {
    Sequence first = asOf.min(visible);
    Cut at = requireNonNull(cut);
    return new RowPosition(
        at.family(),
        at.qualifier(),
        first.epoch(),
        first.counter(),
        plan.expiry().now().micros(),
        plan.fingerprint(),
        at.timestamp(),
        plan.filters().maxCells() == 0 ? 0 : countedIn(at.family()),
        at.versions());
  }

  ResultRow read() {
    try {
      readFamilies();
    } finally {
      // The dead cells of a read that fails count too, or nothing might ever remove them.
      scope.noteDeadCells(-cells.size());
    }
    versions.noteMoves();
    settle();
    return new ResultRow(row.copyRow(), cells, cut != null || gaveUp);
  }

  private void readFamilies() {
    versions.follow(cursor);
    versions.enterRow(tombstoneHere(CellType.DELETE_ROW));
    ReadPlan.Part part = plan.partFrom(resumeAt.family());
    while (part != null && !isDone()) {
      int family = part.family().id();
      StoredCell cell = seekFamily(family);
      if (cell == null) {
        break;
      }
      if (cell.family() == family) {
        versions.enterFamily(part.family(), tombstoneHere(CellType.DELETE_FAMILY));
        readFamily(part);
        part = plan.partFrom(family + 1);
      } else {
        part = plan.partFrom(cell.family());
      }
    }
  }

  /** The cursor is usually there already, and then needs no key. Null if the row has no more. */
  private @Nullable StoredCell seekFamily(int family) {
    StoredCell cell = inRow();
    if (cell != null && cell.family() >= family) {
      return cell;
    }
    StoredCell current = cursor.current();
    if (current != null && current.compareRows(row) <= 0) {
      cursor.seek(row.beforeFamily(family));
    }
    return inRow();
  }

  /** Roughly what the row takes in a reply. */
  long bytes() {
    return bytes + row.rowTo() - row.rowFrom();
  }

  private void readFamily(ReadPlan.Part part) {
    int family = part.family().id();
    if (resumeAt.family() == family) {
      cursor.seek(resumeAt);
    }
    boolean takesAll = plan.takesEveryColumnOf(part);
    StoredCell cell;
    while (!isDone() && hasRoomIn(family) && (cell = inRow()) != null && cell.family() == family) {
      versions.noteMoves();
      if (passedQualifier != null && isOutOfWork()) {
        cut = Cut.after(passedFamily, passedQualifier);
        return;
      }
      byte[] qualifier = cell.copyQualifier();
      passedFamily = family;
      passedQualifier = qualifier;
      byte[] wanted = takesAll ? qualifier : wantedFrom(part, qualifier);
      if (wanted == null) {
        return;
      }
      if (!Arrays.equals(wanted, qualifier)) {
        cursor.seek(row.beforeColumn(family, wanted));
        continue;
      }
      if (matcher.acceptsQualifier(qualifier)) {
        var column = new Column(part.family().name(), qualifier);
        if (readVersions(part, column)) {
          columns++;
        }
      } else {
        leaveColumn(family, qualifier);
      }
    }
  }

  private byte @Nullable [] wantedFrom(ReadPlan.Part part, byte[] qualifier) {
    byte[] named = plan.qualifierFrom(part, qualifier);
    return named == null ? null : matcher.qualifierFrom(named);
  }

  /** Most columns have one cell, so a key to seek to is made only if a step is not enough. */
  private void leaveColumn(int family, byte[] qualifier) {
    cursor.next();
    StoredCell cell = inColumn(family, qualifier);
    if (cell != null) {
      cursor.seek(cell.afterScopeOf(CellType.DELETE_COLUMN));
    }
  }

  private @Nullable StoredCell inColumn(int family, byte[] qualifier) {
    StoredCell cell = cursor.current();
    return cell != null && cell.hasColumn(family, qualifier) && cell.hasRowOf(row) ? cell : null;
  }

  /**
   * Leaves the cursor after the column, unless the row is cut. A full row is cut only once it is
   * known to have a further cell to return. Returns whether this piece or an earlier one has any of
   * the column.
   */
  private boolean readVersions(ReadPlan.Part part, Column column) {
    versions.enterColumn(tombstoneHere(CellType.DELETE_COLUMN));
    int family = part.family().id();
    RowPosition earlier = cutIn(family, column);
    boolean returned = earlier != null && !earlier.versions().noneReturned();
    int taken = earlier == null ? 0 : skipTo(earlier);
    long bytesBefore = bytes;
    boolean full = isFull();
    long lastNew = -1;
    StoredCell cell;
    while ((cell = inColumn(family, column.qualifier())) != null
        && !plan.isTooOld(part, cell.timestamp())) {
      versions.noteMoves();
      boolean isNew = earlier == null || cell.timestamp() < earlier.timestamp();
      boolean tired = cell.timestamp() < lastNew && isOutOfWork();
      Cut above = null;
      if (tired || overfills(bytes - bytesBefore, column, cell)) {
        var passed = new Versions(versions.counts(), taken, !returned);
        above = new Cut(family, column.qualifier(), cell.timestamp() + 1, passed);
      }
      if (tired) {
        cut = above;
        return returned;
      }
      if (isNew) {
        lastNew = cell.timestamp();
      } else {
        workBefore = work();
      }
      changed |= asOf.isBefore(cell.sequence());
      if (versions.skipsDeleted(cell)) {
        continue;
      }
      if (!versions.isVisible(cell)) {
        scope.noteDeadCells(1);
      } else if (!plan.isTooNew(cell.timestamp())) {
        taken++;
        if (isNew && matcher.acceptsValueOf(cell)) {
          cut = full ? Cut.after(lastFamily, cells.getLast().column().qualifier()) : above;
          gaveUp = bytes() + bytesOf(column, cell) > room;
          if (cut != null || gaveUp) {
            return returned;
          }
          returned = true;
          count(cell.family());
          take(column, cell);
        }
      }

      if (versions.isExhausted() || taken == plan.maxVersions() || !hasRoomIn(cell.family())) {
        break;
      }
      cursor.next();
    }
    if (cell != null) {
      leaveColumn(family, column.qualifier());
    }
    return returned;
  }

  /** Where the piece before cut this column, if it did. */
  private @Nullable RowPosition cutIn(int family, Column column) {
    return resumed != null
            && resumed.isWithinColumn()
            && resumed.family() == family
            && Arrays.equals(resumed.qualifier(), column.qualifier())
        ? resumed
        : null;
  }

  /**
   * Seeks past the versions of earlier pieces, and returns how many of them were selected. Without
   * their counts it stays put: they must be gone through again, since they count towards the
   * limits.
   */
  private int skipTo(RowPosition earlier) {
    StoredCell top = inColumn(earlier.family(), earlier.qualifier());
    if (top == null || !plan.trustsCounts() || !versions.resumeAt(top, earlier.versions().kept())) {
      return 0;
    }
    cursor.seek(resumeAt.beforeVersion(earlier.timestamp() - 1));
    return earlier.versions().selected();
  }

  /** Whether a full piece must end before this cell, with which its column alone is too large. */
  private boolean overfills(long bytesOfColumn, Column column, StoredCell put) {
    return bytes >= maxBytes
        && plan.cutsColumns()
        && bytesOfColumn > 0
        && bytesOfColumn + bytesOf(column, put) > maxBytes;
  }

  private long bytesOf(Column column, StoredCell put) {
    long value = plan.omitsValues() ? 0 : put.valueBytes();
    return value + CELL_OVERHEAD + column.family().length() + column.qualifier().length;
  }

  private void count(int family) {
    countedCells = countedIn(family) + 1;
    lastFamily = family;
  }

  private int countedIn(int family) {
    return plan.filters().perFamily() && family != lastFamily ? 0 : countedCells;
  }

  private boolean hasRoomIn(int family) {
    return countedIn(family) < plan.maxCells();
  }

  private void take(Column column, StoredCell put) {
    charge(put);
    bytes += bytesOf(column, put);
    add(
        new ResultCell(
            column,
            plan.timestampOf(put),
            plan.omitsValues() ? NO_VALUE : put.copyValue(),
            plan.tellsPicked() && put.isPicked()));
  }

  /** The cursor's cell, if that is a tombstone of a kind in this row. */
  private @Nullable StoredCell tombstoneHere(CellType kind) {
    StoredCell cell = cursor.current();
    if (cell == null || cell.kind() != kind || !cell.hasRowOf(row)) {
      return null;
    }
    changed |= asOf.isBefore(cell.sequence());
    return cell;
  }

  /** Twice its bytes: once as it is copied here, and once more in the encoded reply. */
  private void charge(StoredCell cell) {
    int key = cells.isEmpty() ? row.rowTo() - row.rowFrom() : 0;
    int omitted = plan.omitsValues() ? cell.valueBytes() : 0;
    uncharged += HEAP_PER_CELL + 2L * (key + cell.columnBytes() - omitted);
    if (uncharged >= MOST_UNCHARGED_BYTES) {
      settle();
    }
  }

  private void settle() {
    if (uncharged > 0) {
      scope.chargeResult(uncharged);
      uncharged = 0;
    }
  }

  private void add(ResultCell cell) {
    cells.add(cell);
    if (bytes - MAX_EXCESS_BYTES > maxBytes) {
      throw new InvalidRequestException(
          "the versions of one column are too large for a reply; ask for fewer");
    }
  }

  private @Nullable StoredCell inRow() {
    StoredCell cell = cursor.current();
    return cell != null && cell.hasRowOf(row) ? cell : null;
  }

  private long work() {
    return cursor.moves() + matcher.moves();
  }

  private boolean isOutOfWork() {
    return work() - workBefore >= maxWork;
  }

  private boolean isFull() {
    return !cells.isEmpty() && bytes >= maxBytes;
  }

  private boolean isDone() {
    return cut != null
        || gaveUp
        || changed
        || columns == plan.maxColumns()
        || (countedCells >= plan.maxCells() && !plan.filters().perFamily());
  }
}
