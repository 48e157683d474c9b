package io.refloat.shard;

import io.refloat.shard.TimestampPicker.Lead;
import io.refloat.shard.edit.ColumnsRead;
import io.refloat.shard.edit.RowFacts;
import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.DeleteTargets;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.Selection;
import io.refloat.shard.read.DeleteSearch;
import io.refloat.shard.read.PickedVersions;
import io.refloat.shard.read.ReadPlan;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cells of its row on which a change depends, as they were read at one time.
 *
 * @param newest of each column that it increments or otherwise reads
 * @param selected by its condition on cells
 * @param picked the {@link PickedVersions} that its puts in place may replace
 * @param targets of its deletes by time
 * @param rowFloor the row's highest timestamp within the {@link Lead} that was searched, or the one
 *     just below that
 */
record ReadSet(
    Expiry expiry,
    List<ResultCell> newest,
    List<ResultCell> selected,
    List<ResultCell> picked,
    DeleteTargets targets,
    long rowFloor) {
  static final long NOT_SEARCHED = Long.MAX_VALUE;

  /** More than the largest change's counters and the largest value of a condition take. */
  private static final long MAX_BYTES_READ = 32 << 20;

  /** Tens of thousands of small columns. */
  private static final long FIRST_LOOK_AHEAD_BYTES = 1 << 20;

  /** Each read whose columns have expired before they were used is followed by a longer one. */
  static long lookAheadAfter(long bytes) {
    return Math.clamp(2 * bytes, FIRST_LOOK_AHEAD_BYTES, MAX_BYTES_READ);
  }

  RowFacts facts(LongSupplier highestTimestamp) {
    return new RowFacts(newest, selected, picked, targets, highestTimestamp);
  }

  /** Reads them, with every edit up to {@code through}, be it durable or not. */
  record Reader(ReadPath contents, LongSupplier through) {
    /** Under the shard's lock, so that the live table stays the same. */
    ReadSet read(Change change, Expiry expiry, @Nullable Lead lead, ReadScope scope) {
      if (lead == null && change.isBlind()) {
        return new ReadSet(
            expiry, List.of(), List.of(), List.of(), DeleteTargets.NONE, NOT_SEARCHED);
      }
      return read(change, expiry, lead, true, scope);
    }

    private ReadSet read(
        Change change, Expiry expiry, @Nullable Lead lead, boolean isLocked, ReadScope scope) {
      List<ResultCell> newest = newest(change, expiry, isLocked, scope);
      List<ResultCell> selected = List.of();
      if (change.condition() instanceof Condition.OnCells condition) {
        var plan = new ReadPlan(condition.selectionIn(expiry.schema()), expiry);
        selected = cells(change, plan, scope, "the cells that the condition selects are too large");
      }
      return new ReadSet(
          expiry,
          newest,
          selected,
          picked(change, expiry, scope),
          targets(change, expiry, scope),
          rowFloor(change.row(), expiry, lead, scope));
    }

    /**
     * The same, to be used later.
     *
     * @param lookAheadBytes how much to read in spite of a limit on columns, for those that take
     *     the place of expired ones
     */
    Early readEarly(
        Change change, Expiry expiry, @Nullable Lead lead, long lookAheadBytes, ReadScope scope) {
      Selection selection =
          change.condition() instanceof Condition.OnCells it
              ? it.selectionIn(expiry.schema())
              : Selection.NEWEST;
      if (lookAheadBytes > 0 && FirstCells.isLimited(selection)) {
        var plan = new ReadPlan(selection.withAllCells(), expiry);
        ResultRow row = contents.row(through, change.row(), () -> plan, lookAheadBytes, scope);
        FirstCells first = FirstCells.of(row.cells(), selection);
        if (!row.more() || (first.full() && first.cells().size() < row.cells().size())) {
          List<ResultCell> newest = newest(change, expiry, false, scope);
          var read =
              new ReadSet(
                  expiry,
                  newest,
                  row.cells(),
                  picked(change, expiry, scope),
                  targets(change, expiry, scope),
                  rowFloor(change.row(), expiry, lead, scope));
          return new Early(read, selection, row.more(), Set.of());
        }
        scope.dropResult();
      }
      ReadSet read = read(change, expiry, lead, false, scope);
      FirstCells first = FirstCells.of(read.selected(), selection);
      return new Early(read, selection, first.full(), first.fullFamilies());
    }

    /** Versions that clients stamped count too: the shard's floor would have been above them. */
    long rowFloor(byte[] key, Expiry expiry, @Nullable Lead lead, ReadScope scope) {
      if (lead == null) {
        return NOT_SEARCHED;
      }
      var ahead =
          new Selection(List.of(), List.of(), 1, lead.fromMicros(), lead.throughMicros() + 1, 0);
      var plan = new ReadPlan(ahead.withAllCellsButNoValues(), expiry);
      ResultRow row = contents.row(through, key, () -> plan, MAX_BYTES_READ, scope);
      return row.more()
          ? lead.throughMicros()
          : row.cells().stream()
              .mapToLong(ResultCell::timestampMicros)
              .reduce(lead.fromMicros() - 1, Math::max);
    }

    private List<ResultCell> newest(
        Change change, Expiry expiry, boolean isLocked, ReadScope scope) {
      List<ResultCell> dated =
          newest(change, ColumnsRead.withoutValues(change), false, expiry, isLocked, scope);
      List<ResultCell> whole =
          newest(change, ColumnsRead.withValues(change), true, expiry, isLocked, scope);
      return dated.isEmpty() ? whole : ReadView.plus(dated, whole);
    }

    private List<ResultCell> newest(
        Change change,
        List<Column> columns,
        boolean withValues,
        Expiry expiry,
        boolean isLocked,
        ReadScope scope) {
      if (columns.isEmpty()) {
        return List.of();
      }
      var selection = new Selection(List.of(), columns, 1, 0, 0, 0).in(expiry.schema().unit());
      var plan = new ReadPlan(withValues ? selection : selection.withAllCellsButNoValues(), expiry);
      if (isLocked) {
        List<ResultCell> live =
            contents.newestInLiveTable(
                through.getAsLong(), change.row(), plan, columns.size(), scope);
        if (live != null) {
          return live;
        }
        scope.dropResult();
      }
      return cells(
          change,
          plan,
          scope,
          "the cells to increment are too large to be counters, or those to read too large");
    }

    private List<ResultCell> picked(Change change, Expiry expiry, ReadScope scope) {
      var versions = new PickedVersions(change, expiry);
      if (!versions.needsRead()) {
        return List.of();
      }
      ReadStart start = ReadStart.ofRow(change.row());
      List<ResultCell> found =
          contents.read(
              () -> contents.enter(through),
              start,
              scope,
              (_, cursors) -> versions.read(cursors.get(), start.key(), scope));
      if (!versions.needsWalk()) {
        return found;
      }
      return contents.read(
          () -> contents.enter(through),
          start,
          scope,
          (_, cursors) -> versions.walk(cursors.get(), start.key(), scope));
    }

    private DeleteTargets targets(Change change, Expiry expiry, ReadScope scope) {
      DeleteSearch search = DeleteSearch.of(change, expiry);
      if (search == null) {
        return DeleteTargets.NONE;
      }
      ReadStart start = ReadStart.ofRow(change.row());
      return contents.read(
          () -> contents.enter(through),
          start,
          scope,
          (_, cursors) -> search.read(cursors.get(), start.key(), scope));
    }

    private List<ResultCell> cells(
        Change change, ReadPlan plan, ReadScope scope, String ifTooLarge) {
      ResultRow row = contents.row(through, change.row(), () -> plan, MAX_BYTES_READ, scope);
      if (row.more()) {
        throw new InvalidRequestException(ifTooLarge);
      }
      return row.cells();
    }
  }

  /**
   * What was read a while ago, of a row that has had no edit since. To read it again whenever a
   * cell has expired would never end on a row whose cells expire all the time.
   *
   * @param mayHaveMore whether the row may have columns to select after those that were read
   * @param familiesWithMore those that may have further cells to select, beyond their own limit
   */
  record Early(
      ReadSet read, Selection selection, boolean mayHaveMore, Set<String> familiesWithMore) {
    /** What would be read now, or null if only a new read can tell. */
    @Nullable ReadSet at(Expiry present, byte[] row) {
      if (!present.differsOnlyInTime(read.expiry())) {
        return null;
      }
      Predicate<ResultCell> spared =
          it ->
              !present.hidesByHorizonSince(
                  read.expiry(),
                  row,
                  present.schema().named(it.column().family()).id(),
                  it.timestampMicros());
      Predicate<ResultCell> kept =
          it ->
              spared.test(it)
                  && !present.hidesByTime(
                      present.schema().named(it.column().family()), it.timestampMicros());
      Predicate<ResultCell> keptOfSelected =
          it -> kept.test(it.convert(selection.unit(), present.schema().unit()));
      FirstCells selected =
          FirstCells.of(read.selected().stream().filter(keptOfSelected).toList(), selection);
      return (mayHaveMore && !selected.full())
              || !selected.fullFamilies().containsAll(familiesWithMore)
          ? null
          : new ReadSet(
              present,
              read.newest().stream().filter(kept).toList(),
              selected.cells(),
              read.picked().stream().filter(spared).toList(),
              read.targets(),
              read.rowFloor());
    }
  }
}
