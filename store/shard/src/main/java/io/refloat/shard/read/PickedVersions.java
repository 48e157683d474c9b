package io.refloat.shard.read;

import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.MergedCursor;
import io.refloat.shard.cells.StoredCell;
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
import java.util.function.Consumer;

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
    return search(sources, row, scope, false);
  }

  /** Whether {@link #read} has found a version that a former limit may have hidden. */
  public boolean needsWalk() {
    return underFormerLimits;
  }

  /** Those of the versions that a read would show. It passes all that are newer in the column. */
  public List<ResultCell> walk(List<CellCursor> sources, StoredCell row, ReadScope scope) {
    return search(sources, row, scope, true);
  }

  private List<ResultCell> search(
      List<CellCursor> sources, StoredCell row, ReadScope scope, boolean walks) {
    var walk =
        new ColumnWalk(new MergedCursor(sources, row), row, new VisibleVersions(expiry, scope));
    List<ResultCell> found = new ArrayList<>();
    Wanted previous = null;
    for (Wanted milli : wanted) {
      if (previous == null
          || previous.family != milli.family
          || !Arrays.equals(previous.column.qualifier(), milli.column.qualifier())) {
        walk.enter(familyOf(milli), milli.column.qualifier());
      }
      Consumer<StoredCell> add =
          put -> {
            scope.chargeResult(HEAP_PER_VERSION);
            found.add(new ResultCell(milli.column, put.timestamp(), NO_VALUE, put.isPicked()));
          };
      if (walks) {
        walkThrough(walk, milli, add);
      } else {
        seekThrough(walk, milli, add);
      }
      previous = milli;
    }
    return found;
  }

  /** Of the puts with one timestamp the first is the latest, and has replaced the others. */
  private void seekThrough(ColumnWalk walk, Wanted milli, Consumer<StoredCell> add) {
    List<FormerLimits> former = familyOf(milli).former();
    walk.skipTo(milli.last);
    StoredCell put;
    while ((put = walk.undeletedFrom(milli.first)) != null) {
      if (ofAny || put.isPicked()) {
        underFormerLimits |= !former.isEmpty() && put.limitsVersion() <= former.getLast().version();
        add.accept(put);
      }
      walk.skipTo(put.timestamp() - 1);
    }
  }

  private void walkThrough(ColumnWalk walk, Wanted milli, Consumer<StoredCell> add) {
    StoredCell put;
    while ((put = walk.visibleFrom(milli.first)) != null) {
      if ((ofAny || put.isPicked()) && put.timestamp() <= milli.last) {
        add.accept(put);
      }
      walk.next();
    }
  }

  private FamilySpec familyOf(Wanted milli) {
    return schema.named(milli.column.family());
  }
}
