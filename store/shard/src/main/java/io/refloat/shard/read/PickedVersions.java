package io.refloat.shard.read;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.cells.VersionFilter;
import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FormerLimits;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the versions whose timestamps a server picked, in the milliseconds of a change's
 * {@linkplain Mutation.PutInPlace puts in place}. It seeks to each, so its cost follows neither the
 * values nor the column's other versions. The family's present limits need not be applied: where
 * they hide a version, they hide a put further down in its millisecond too. Former limits may have
 * hidden the version alone, and only a walk down the column can tell.
 */
public final class PickedVersions {
  private static final int HEAP_PER_VERSION = 256;
  private static final byte[] NO_VALUE = {};

  private static final Comparator<Wanted> STORED_ORDER =
      Comparator.comparingInt(Wanted::family)
          .thenComparing(it -> it.column.qualifier(), Arrays::compareUnsigned)
          .thenComparingLong(it -> -it.first);

  private record Wanted(int family, Column column, long first, long last) {}

  private final SortedSet<Wanted> wanted = new TreeSet<>(STORED_ORDER);

  private final Schema schema;
  private final Expiry expiry;
  private boolean underFormerLimits;

  /** Whether versions that clients stamped are wanted too. */
  private boolean ofAny;

  public PickedVersions(Change change, Expiry expiry) {
    this.schema = expiry.schema();
    this.expiry = expiry;
    for (Mutation mutation : change.mutations()) {
      if (mutation instanceof Mutation.PutInPlace put && put.timestampMicros() >= 0) {
        int family = schema.named(put.column().family()).id();
        wanted.add(new Wanted(family, put.column(), put.firstOfMilli(), put.lastOfMilli()));
        ofAny |= put.ofAny();
      }
    }
  }

  /** A table of whole milliseconds has at most one version in each, which a plain put replaces. */
  public boolean needsRead() {
    return !wanted.isEmpty() && !schema.hasWholeMillis();
  }

  /** The cells have no values. */
  public List<ResultCell> read(List<CellCursor> sources, StoredCell row, ReadScope scope) {
    return read(new Search(new MergedCursor(sources, row), scope, false), row);
  }

  /** Whether {@link #read} has found a version that a former limit may have hidden. */
  public boolean needsWalk() {
    return underFormerLimits;
  }

  /** Those of the versions that a read would show. It passes all that are newer in the column. */
  public List<ResultCell> walk(List<CellCursor> sources, StoredCell row, ReadScope scope) {
    return read(new Search(new MergedCursor(sources, row), scope, true), row);
  }

  private List<ResultCell> read(Search search, StoredCell row) {
    Sequence rowDeleted = search.deletedAt(row, CellType.DELETE_ROW, Sequence.FIRST);
    Sequence familyDeleted = rowDeleted;
    Sequence columnDeleted = rowDeleted;
    Wanted previous = null;
    for (Wanted next : wanted) {
      StoredCell column = row.beforeColumn(next.family, next.column.qualifier());
      boolean newFamily = previous == null || previous.family != next.family;
      if (newFamily) {
        StoredCell family = row.beforeFamily(next.family);
        familyDeleted = search.deletedAt(family, CellType.DELETE_FAMILY, rowDeleted);
      }
      if (previous == null
          || newFamily
          || !Arrays.equals(previous.column.qualifier(), next.column.qualifier())) {
        columnDeleted = search.deletedAt(column, CellType.DELETE_COLUMN, familyDeleted);
        search.beginColumn(column, next);
      }
      search.collect(column, next, columnDeleted);
      previous = next;
    }
    return search.found;
  }

  private final class Search {
    private final MergedCursor cursor;
    private final ReadScope scope;
    private final List<ResultCell> found = new ArrayList<>();
    private final boolean walks;
    private @Nullable VersionFilter limits;
    private long movesNoted;

    Search(MergedCursor cursor, ReadScope scope, boolean walks) {
      this.walks = walks;
      this.cursor = cursor;
      this.scope = scope;
    }

    /** The later of {@code wider} and the latest tombstone of the scope that begins at the key. */
    Sequence deletedAt(StoredCell key, CellType kind, Sequence wider) {
      StoredCell cell = seek(key);
      return cell != null && cell.kind() == kind && cell.compareTo(key.afterAllOf(kind)) < 0
          ? cell.sequence().max(wider)
          : wider;
    }

    void beginColumn(StoredCell column, Wanted first) {
      if (walks) {
        limits = new VersionFilter(familyOf(first));
        seek(column.beforeVersion(Long.MAX_VALUE));
      }
    }

    /** Of the cells with one timestamp the first is the latest, and has replaced the others. */
    void collect(StoredCell column, Wanted milli, Sequence deleted) {
      StoredCell end = column.beforeVersion(milli.first - 1);
      if (limits != null) {
        walkTo(end, milli, deleted, limits);
        return;
      }
      List<FormerLimits> former = familyOf(milli).former();
      StoredCell cell = seek(column.beforeVersion(milli.last));
      while (cell != null && cell.compareTo(end) < 0) {
        if ((ofAny || cell.isPicked()) && !isGone(cell, deleted)) {
          underFormerLimits |=
              !former.isEmpty() && cell.limitsVersion() <= former.getLast().version();
          add(milli, cell);
        }
        cell = seek(column.beforeVersion(cell.timestamp() - 1));
      }
    }

    private void walkTo(StoredCell end, Wanted milli, Sequence deleted, VersionFilter filter) {
      StoredCell cell;
      while ((cell = current()) != null && cell.compareTo(end) < 0 && !filter.isExhausted()) {
        if (!isGone(cell, deleted)
            && filter.isVisible(cell)
            && (ofAny || cell.isPicked())
            && cell.timestamp() <= milli.last) {
          add(milli, cell);
        }
        cursor.next();
      }
    }

    private boolean isGone(StoredCell put, Sequence deleted) {
      return put.sequence().isBefore(deleted) || expiry.hidesByHorizon(put);
    }

    private FamilySpec familyOf(Wanted milli) {
      return schema.named(milli.column.family());
    }

    private void add(Wanted milli, StoredCell cell) {
      scope.chargeResult(HEAP_PER_VERSION);
      found.add(new ResultCell(milli.column, cell.timestamp(), NO_VALUE, cell.isPicked()));
    }

    private @Nullable StoredCell seek(StoredCell key) {
      cursor.seek(key);
      return current();
    }

    private @Nullable StoredCell current() {
      scope.noteMoves(cursor.moves() - movesNoted);
      movesNoted = cursor.moves();
      return cursor.current();
    }
  }
}
