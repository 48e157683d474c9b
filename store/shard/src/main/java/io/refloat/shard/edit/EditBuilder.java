package io.refloat.shard.edit;

import static java.util.Collections.emptyNavigableSet;
import static java.util.Objects.requireNonNull;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.TombstoneCounts;
import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.DeleteTargets;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.TimeRange;
import io.refloat.shard.model.TimestampUnit;
import io.refloat.shard.model.WriterLag;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Works out what a change does to its row. An increment or an append becomes a put. */
public final class EditBuilder {
  private static final Outcome.Applied APPLIED = new Outcome.Applied(List.of());
  private static final byte[] NOTHING = {};
  private static final NewCell[] NO_CELLS = {};

  /**
   * Deletes by time of a family or a row each go through the edit's cells, under the shard's lock.
   */
  private static final long MOST_CELLS_PASSED = 10_000_000;

  private final Change change;
  private final Schema schema;
  private final Expiry expiry;
  private final long pickedMicros;

  /** That time, as the table stores it. */
  private final long pickedTimestamp;

  /** The same, unless the change's condition lifts it. */
  private final long timestampOfPuts;

  private final SenderLag lag;
  private final DraftRow draft;
  private final NewCell[] cells;

  /** Stored versions that a server stamped, in the milliseconds of the puts in place. */
  private final NavigableSet<NewCell> pickedBefore;

  /** The stored versions that deletes of a column's newest have yet to take. */
  private final NavigableSet<NewCell> newestToDelete;

  private final List<Long> counters = new ArrayList<>();
  private final List<ByteBuffer> values = new ArrayList<>();
  private final Outcome.Decided outcome;

  /** Why the change cannot be applied, even if its condition is met. The first reason counts. */
  private Outcome.@Nullable Decided failure;

  private long appendedBytes;
  private long valueBytes;
  private long cellsPassed;

  /** Holds for a put whose sender's clock cannot matter. */
  private Predicate<NewCell> addsNothing = _ -> false;

  /** For a change whose row has {@linkplain RowFacts#ofNewest only these} that matter. */
  public EditBuilder(
      Change change,
      Schema schema,
      List<ResultCell> newest,
      ClusterInstant now,
      long pickedMicros) {
    this(change, new Expiry(schema, now, Horizons.NONE), RowFacts.ofNewest(newest), pickedMicros);
  }

  /**
   * Evaluates a change, or throws an {@link InvalidRequestException}.
   *
   * @param pickedMicros for the puts that have no timestamp, once it is rounded to the table's
   *     granularity
   */
  public EditBuilder(Change change, Expiry expiry, RowFacts row, long pickedMicros) {
    this.change = change;
    this.schema = expiry.schema();
    this.expiry = expiry;
    this.pickedMicros = schema.roundedDown(pickedMicros);
    schema.requireUnit(change.stamping().unit());
    pickedTimestamp = schema.unit().atOrBefore(this.pickedMicros);
    timestampOfPuts =
        change.stamping().notBeforeSelected() && !row.selected().isEmpty()
            ? Math.max(pickedTimestamp, selected(row.selected().getFirst()).timestamp())
            : pickedTimestamp;
    lag = new SenderLag(change, expiry.now());
    draft = new DraftRow(!change.isBlind());
    pickedBefore = row.replaceable().isEmpty() ? emptyNavigableSet() : new TreeSet<>();
    newestToDelete = row.targets().newest().isEmpty() ? emptyNavigableSet() : new TreeSet<>();
    for (ResultCell cell : row.newest()) {
      draft.noteNewest(stored(cell));
    }
    for (ResultCell cell : row.replaceable()) {
      draft.noteReplaceable(stored(cell));
      if (cell.picked()) {
        pickedBefore.add(stored(cell));
      }
    }
    for (ResultCell cell : row.targets().newest()) {
      newestToDelete.add(stored(cell));
    }
    outcome = decide(row.selected());
    for (DeleteTargets.Dead dead : row.targets().dead()) {
      draft.deleteStored(tombstone(dead.column()), dead.times());
    }
    cells = outcome instanceof Outcome.Applied ? draft.finish(row.highestTimestamp()) : NO_CELLS;
  }

  public Outcome.Decided outcome() {
    return outcome;
  }

  /** The lowest timestamp that it puts in each family, by id, where that is below the limit. */
  public Map<Integer, Long> lowestPutsBelow(Map<Integer, Long> limits) {
    Map<Integer, Long> lowest = Map.of();
    for (NewCell cell : cells) {
      if (cell.kind() == CellType.PUT
          && cell.timestamp() < limits.getOrDefault(cell.family(), 0L)) {
        lowest = lowest.isEmpty() ? new HashMap<>() : lowest;
        lowest.merge(cell.family(), cell.timestamp(), Math::min);
      }
    }
    return lowest;
  }

  /** Whether it takes timestamps from a clock that is behind, where a limit may be given later. */
  public boolean hasLaggingSender() {
    return lag.matters();
  }

  /** One for each such family. */
  public List<WriterLag> lagsOfSender() {
    return lag.byFamily();
  }

  /** Whether it may delete a version, and leave one with a lower timestamp. */
  public boolean sparesOlderVersions() {
    return outcome instanceof Outcome.Applied && draft.sparesOlderVersions();
  }

  public TombstoneCounts addTombstonesTo(TombstoneCounts others) {
    TombstoneCounts sum = others;
    for (NewCell cell : cells) {
      sum = sum.plus(cell.kind());
    }
    return sum;
  }

  /** The edit's bytes. Replaying them depends on nothing else, so it reads nothing. */
  public byte[] encode(Sequence sequence) {
    var receipt = new EditHeader(change.id(), outcome, pickedMicros);
    return EditFormat.encode(change.row(), sequence, receipt, cells);
  }

  // The mutations are gone through even if the condition fails, so that a bad one is always
  // refused.
  private Outcome.Decided decide(List<ResultCell> selected) {
    boolean met = change.condition() == null || isMet(change.condition(), selected);
    if (change.condition() instanceof Condition.OnCells) {
      addsNothing = met ? isAmong(selected) : _ -> true;
    }
    for (Mutation mutation : change.mutations()) {
      apply(mutation);
    }
    if (!met) {
      return new Outcome.ConditionNotMet();
    }
    if (failure != null) {
      return failure;
    }
    return counters.isEmpty() && values.isEmpty()
        ? APPLIED
        : new Outcome.Applied(List.copyOf(counters), List.copyOf(values));
  }

  private void apply(Mutation mutation) {
    switch (mutation) {
      case Mutation.Put put -> put(put);
      case Mutation.PutInPlace put -> putInPlace(put);
      case Mutation.PutPicked(Column column, byte[] value, long timestamp) ->
          draft.put(givenVersion(column, timestamp, true, value));
      case Mutation.PutRounded(Column column, byte[] value, long timestamp) -> {
        boolean inMicros = change.stamping().unit() == TimestampUnit.MICROS;
        draft.put(
            givenVersion(
                column, inMicros ? schema.roundedDown(timestamp) : timestamp, false, value));
      }
      case Mutation.Increment increment -> increment(increment);
      case Mutation.Append append -> append(append);
      case Mutation.PutNewest(Column column, byte[] value) ->
          putAbove(column, newest(column), value);
      case Mutation.ReadTimestamp(Column column) -> {
        NewCell newest = newest(column);
        counters.add(
            newest == null
                ? -1
                : schema.unit().convert(newest.timestamp(), change.stamping().unit()));
      }
      case Mutation.ReadPickedTime _ ->
          counters.add(schema.unit().convert(timestampOfPuts, change.stamping().unit()));
      case Mutation.ReadValue read -> readValue(read);
      case Mutation.DeleteColumn(Column column) -> draft.delete(tombstone(column));
      case Mutation.DeleteFamily(String name) -> draft.delete(tombstone(name, null));
      case Mutation.DeleteRow _ -> draft.delete(NewCell.DELETE_ROW);
      case Mutation.DeleteTimes delete -> deleteTimes(delete);
      case Mutation.DeleteNewest(Column column) -> deleteNewest(tombstone(column));
    }
  }

  /** A change that puts back what it has selected adds nothing. */
  private Predicate<NewCell> isAmong(List<ResultCell> selected) {
    Map<NewCell, byte[]> before = new TreeMap<>();
    selected.forEach(cell -> before.put(selected(cell), cell.value()));
    return put -> Arrays.equals(before.get(put), put.value());
  }

  private boolean isMet(Condition condition, List<ResultCell> selected) {
    return switch (condition) {
      case Condition.OnCells onCells -> onCells.test().test(selected);
      case Condition.OnValue onValue -> {
        NewCell newest = newest(onValue.column());
        yield Arrays.equals(onValue.value(), newest == null ? null : newest.value());
      }
    };
  }

  private void put(Mutation.Put put) {
    draft.put(
        put.timestampMicros().isEmpty()
            ? version(put.column(), timestampOfPuts, true, put.value())
            : givenVersion(put.column(), put.timestampMicros().getAsLong(), false, put.value()));
  }

  /** A version that is deleted and put back by one change stays one that a server stamped. */
  private void putInPlace(Mutation.PutInPlace put) {
    NewCell exact = givenVersion(put.column(), put.timestampMicros(), false, put.value());
    boolean spansMilli = !schema.hasWholeMillis() && exact.timestamp() == put.firstOfMilli();
    for (NewCell old : draft.replaceable(spansMilli ? exact.at(put.lastOfMilli()) : exact, exact)) {
      if (old.picked() || put.ofAny()) {
        draft.put(version(put.column(), old.timestamp(), old.picked(), put.value()));
        return;
      }
    }
    draft.put(version(put.column(), exact.timestamp(), pickedBefore.contains(exact), put.value()));
  }

  private void increment(Mutation.Increment increment) {
    NewCell newest = newest(increment.column());
    if (newest != null && newest.value().length != Long.BYTES) {
      fail(new Outcome.NotACounter());
      return;
    }
    long sum =
        increment.amount() + (newest == null ? 0 : ByteBuffer.wrap(newest.value()).getLong());
    counters.add(sum);
    putAbove(increment.column(), newest, ByteBuffer.allocate(Long.BYTES).putLong(sum).array());
  }

  private void append(Mutation.Append append) {
    NewCell newest = newest(append.column());
    byte[] head = newest == null ? NOTHING : newest.value();
    appendedBytes += head.length + append.suffix().length;
    if (appendedBytes > append.mostBytes()) {
      fail(new Outcome.TooLarge());
      return;
    }
    ByteBuffer value = ByteBuffer.allocate(head.length + append.suffix().length);
    putAbove(append.column(), newest, value.put(head).put(append.suffix()).array());
  }

  private void readValue(Mutation.ReadValue read) {
    NewCell newest = newest(read.column());
    values.add(ByteBuffer.wrap(newest == null ? NOTHING : newest.value()));
    valueBytes += values.getLast().remaining();
    if (valueBytes > read.mostBytes()) {
      fail(new Outcome.TooLarge());
    }
  }

  private void fail(Outcome.Decided reason) {
    failure = failure == null ? reason : failure;
  }

  private void putAbove(Column column, @Nullable NewCell newest, byte[] value) {
    draft.put(version(column, timestampAbove(newest), true, value));
  }

  /** A client may have chosen a timestamp in the future. */
  private long timestampAbove(@Nullable NewCell newest) {
    if (newest == null || newest.timestamp() < pickedTimestamp) {
      return pickedTimestamp;
    }
    boolean keeps =
        switch (change.stamping().onNewest()) {
          // Steps of a whole millisecond would carry a busy counter ever further into the future.
          case USUAL -> !schema.hasWholeMillis() && newest.timestamp() > pickedTimestamp;
          case REPLACE -> false;
          case KEEP -> !draft.hasPut(newest);
        };
    long step = schema.unit().atOrAfter(schema.nextAbove(0));
    return keeps && newest.timestamp() <= Long.MAX_VALUE - step
        ? newest.timestamp() + step
        : newest.timestamp();
  }

  private void deleteTimes(Mutation.DeleteTimes delete) {
    TimeRange given = delete.times();
    TimeRange times =
        given == null
            ? new TimeRange(0, pickedTimestamp)
            : given.convert(change.stamping().unit(), schema.unit());
    cellsPassed += draft.delete(tombstone(delete.family(), delete.qualifier()), times);
    if (cellsPassed > MOST_CELLS_PASSED) {
      throw new InvalidRequestException(
          "a change of so many puts cannot have so many deletes by time of a family or a row");
    }
  }

  private void deleteNewest(NewCell column) {
    NewCell version = newestToDelete.higher(column);
    if (version != null && column.covers(version)) {
      newestToDelete.remove(version);
      draft.delete(column, TimeRange.at(version.timestamp()));
    } else {
      draft.deleteStored(column, TimeRange.NONE);
    }
  }

  /** The column's newest version, as the mutations so far have left it. */
  private @Nullable NewCell newest(Column column) {
    NewCell newest = draft.newest(tombstone(column));
    return newest == null || expiry.hidesByTime(schema.named(column.family()), newest.timestamp())
        ? null
        : newest;
  }

  private NewCell stored(ResultCell cell) {
    return version(cell.column(), cell.timestampMicros(), cell.picked(), cell.value());
  }

  private NewCell selected(ResultCell cell) {
    var condition = (Condition.OnCells) requireNonNull(change.condition());
    return stored(
        condition.seesTimestamps()
            ? cell.convert(condition.selection().unit(), schema.unit())
            : cell);
  }

  /** A version whose timestamp came with the change. */
  private NewCell givenVersion(Column column, long given, boolean isPicked, byte[] value) {
    if (given < 0) {
      throw new InvalidRequestException("a timestamp cannot be negative");
    }
    TimestampUnit unit = change.stamping().unit();
    if (unit == TimestampUnit.MICROS && schema.hasWholeMillis()) {
      TimestampUnit.MILLIS.requireWhole(given);
    }
    long timestamp = unit.convert(given, schema.unit());
    NewCell version = version(column, timestamp, isPicked, value);
    if (!addsNothing.test(version)) {
      lag.admit(schema.named(column.family()), timestamp);
    }
    return version;
  }

  private NewCell version(Column column, long timestamp, boolean isPicked, byte[] value) {

    FamilySpec family = schema.named(column.family());
    return new NewCell(
        CellType.PUT,
        family.id(),
        column.qualifier(),
        timestamp,
        isPicked,
        family.limitsVersion(),
        value);
  }

  private NewCell tombstone(Column column) {
    return tombstone(column.family(), column.qualifier());
  }

  /** Of the row if there is no family, and else of the family if there is no qualifier. */
  private NewCell tombstone(@Nullable String family, byte @Nullable [] qualifier) {
    if (family == null) {
      return NewCell.DELETE_ROW;
    }
    int id = schema.named(family).id();
    return qualifier == null ? NewCell.deleteFamily(id) : NewCell.deleteColumn(id, qualifier);
  }
}
