package io.refloat.shard.read;

import static java.util.Objects.requireNonNull;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.cells.TimeRanges;
import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.DeleteTargets;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a change's {@link DeleteTargets}. It copies no value, and goes no further down a column
 * than the family's limit on versions. See journal/decisions/deletes-by-time.md.
 */
public final class DeleteSearch {
  /** Of the tombstones for dead versions, which must fit into the change's edit. */
  private static final long MOST_DEAD_BYTES = 16 << 20;

  private static final int STORED_BYTES_PER_RANGE = 32;
  private static final int HEAP_PER_RANGE = 256;
  private static final byte[] NO_VALUE = {};

  /** The deletes that name a row, a family or a column, and spare older versions. */
  private static final class Deletes {
    final TimeRanges times = new TimeRanges();
    final NavigableMap<byte[], Deletes> columns = new TreeMap<>(Arrays::compareUnsigned);
    int newest;
  }

  private final Expiry expiry;
  private final Deletes ofRow = new Deletes();
  private final Map<Integer, Deletes> ofFamilies = new HashMap<>();

  private DeleteSearch(Expiry expiry) {
    this.expiry = expiry;
  }

  /** Null if the change has no delete that depends on what the row holds. */
  public static @Nullable DeleteSearch of(Change change, Expiry expiry) {
    DeleteSearch search = null;
    for (Mutation mutation : change.mutations()) {
      if (mutation instanceof Mutation.DeleteNewest(Column column)) {
        search = search == null ? new DeleteSearch(expiry) : search;
        search.deletesOf(column.family(), column.qualifier()).newest++;
      } else if (mutation instanceof Mutation.DeleteTimes delete
          && mayUncover(delete, expiry.schema())) {
        search = search == null ? new DeleteSearch(expiry) : search;
        TimeRange times = requireNonNull(delete.times());
        search
            .deletesOf(delete.family(), delete.qualifier())
            .times
            .add(times.convert(change.stamping().unit(), expiry.schema().unit()));
      }
    }
    return search;
  }

  private static boolean mayUncover(Mutation.DeleteTimes delete, Schema schema) {
    String family = delete.family();
    return delete.sparesOlder() && (family == null || schema.named(family).limitsVersions());
  }

  private Deletes deletesOf(@Nullable String family, byte @Nullable [] qualifier) {
    if (family == null) {
      return ofRow;
    }
    Deletes ofFamily =
        ofFamilies.computeIfAbsent(expiry.schema().named(family).id(), _ -> new Deletes());
    return qualifier == null
        ? ofFamily
        : ofFamily.columns.computeIfAbsent(qualifier, _ -> new Deletes());
  }

  public DeleteTargets read(List<CellCursor> sources, StoredCell row, ReadScope scope) {
    var walk =
        new Walk(
            new ColumnWalk(new MergedCursor(sources, row), row, new VisibleVersions(expiry, scope)),
            scope);
    for (FamilySpec family : expiry.schema().families()) {
      walk.family(family, ofFamilies.getOrDefault(family.id(), new Deletes()));
    }
    return new DeleteTargets(walk.newest, walk.dead);
  }

  private final class Walk {
    private final ColumnWalk columns;
    private final ReadScope scope;
    private final List<ResultCell> newest = new ArrayList<>();
    private final List<DeleteTargets.Dead> dead = new ArrayList<>();
    private long deadBytes;

    Walk(ColumnWalk columns, ReadScope scope) {
      this.columns = columns;
      this.scope = scope;
    }

    void family(FamilySpec family, Deletes ofFamily) {
      List<TimeRanges> wider = List.of(ofRow.times, ofFamily.times);
      if (!family.limitsVersions() || wider.stream().allMatch(TimeRanges::isEmpty)) {
        ofFamily.columns.forEach((qualifier, own) -> column(family, qualifier, wider, own));
        return;
      }
      var none = new Deletes();
      byte[] qualifier;
      while ((qualifier = columns.nextQualifier(family)) != null) {
        column(family, qualifier, wider, ofFamily.columns.getOrDefault(qualifier, none));
      }
    }

    private void column(FamilySpec family, byte[] qualifier, List<TimeRanges> wider, Deletes own) {
      var column = new Column(family.name(), qualifier);
      List<TimeRanges> deleted = List.of(wider.getFirst(), wider.getLast(), own.times);
      long untilFull = family.fewestVersions();
      boolean counts = untilFull < Integer.MAX_VALUE;
      var gaps = new Gaps();
      int newestLeft = own.newest;
      boolean deletesAny = false;
      columns.enter(family, qualifier);
      for (StoredCell put; (put = columns.undeletedFrom(0)) != null; columns.next()) {
        long timestamp = put.timestamp();
        if (newestLeft == 0
            && !(counts
                && (deletesAny || deleted.stream().anyMatch(it -> it.hasAnyThrough(timestamp))))) {
          return;
        }
        if (columns.endsColumn(put)) {
          break;
        }
        boolean isDeleted = deleted.stream().anyMatch(it -> it.contains(timestamp));
        deletesAny |= isDeleted || newestLeft > 0;
        boolean isVisible = columns.isVisible(put);
        if (isVisible && newestLeft > 0) {
          newestLeft--;
          scope.chargeResult(HEAP_PER_RANGE);
          newest.add(new ResultCell(column, timestamp, NO_VALUE));
          gaps.hasDead = true;
        } else if (isVisible && !isDeleted) {
          gaps.endAbove(timestamp);
        }
        gaps.hasDead |= --untilFull <= 0 && deletesAny;
      }
      if (deletesAny) {
        gaps.endAbove(-1);
        gaps.ended.forEach(times -> addDead(column, times));
      }
    }

    private void addDead(Column column, TimeRange times) {
      deadBytes += STORED_BYTES_PER_RANGE + column.qualifier().length;
      if (deadBytes > MOST_DEAD_BYTES) {
        throw new InvalidRequestException(
            "the delete reaches too many columns or versions that are at a limit on versions:"
                + " delete from fewer at a time");
      }
      scope.chargeResult(HEAP_PER_RANGE + column.qualifier().length);
      dead.add(new DeleteTargets.Dead(column, times));
    }
  }

  /**
   * The ranges between a column's surviving versions that may have dead ones, from the top down. It
   * is not enough that none is found: the rewrite that dropped it may be lost in a crash. A whole
   * gap is taken, so that its tombstone makes those of earlier deletes there needless.
   */
  private static final class Gaps {
    final List<TimeRange> ended = new ArrayList<>();

    /** Of the present gap. */
    long last = Long.MAX_VALUE;

    boolean hasDead;

    void endAbove(long survivor) {
      if (hasDead && survivor < last) {
        ended.add(new TimeRange(survivor + 1, last));
      }
      last = survivor - 1;
      hasDead = false;
    }
  }
}
