package io.refloat.shard.edit;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.cells.CellType;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.TombstoneCounts;
import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.expiry.Horizons;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.WriterLag;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a change does to its row. The cells of one edit share a sequence, and a tombstone
 * hides only earlier ones, so the order of a change's mutations is settled here: a delete takes out
 * the puts before it, and an increment becomes a put.
 */
public final class EditBuilder {
  private static final Outcome.Applied APPLIED = new Outcome.Applied(List.of());
  private static final Comparator<Column> COLUMN_ORDER =
      Comparator.comparing(Column::family)
          .thenComparing(Column::qualifier, Arrays::compareUnsigned);

  private final Change change;
  private final Schema schema;
  private final Expiry expiry;
  private final long pickedTimestamp;
  private final boolean readsItsRow;
  private final NavigableSet<NewCell> cells = new TreeSet<>();

  /** The newest stored version of the columns that the change reads, until it deletes them. */
  private final NavigableSet<NewCell> stored = new TreeSet<>();

  /** Stored versions that a server stamped, in the milliseconds of the puts in place. */
  private final NavigableSet<NewCell> pickedBefore = new TreeSet<>();

  /** The versions that a put in place may replace, as the mutations so far have left them. */
  private final NavigableSet<NewCell> replaceable = new TreeSet<>();

  private final List<Long> counters = new ArrayList<>();
  private final Outcome.Decided outcome;

  /** The families with no limit on age that get timestamps from a sender who is behind. */
  private Set<FamilySpec> stampedFromBehind = Set.of();

  /** Holds for a put whose sender's clock cannot matter. */
  private Predicate<NewCell> addsNothing = _ -> false;

  /** For a change with no condition on cells, and no put in place. */
  public EditBuilder(
      Change change,
      Schema schema,
      List<ResultCell> newest,
      ClusterInstant now,
      long pickedTimestamp) {
    this(
        change,
        new Expiry(schema, now, Horizons.NONE),
        newest,
        List.of(),
        List.of(),
        pickedTimestamp);
  }

  /**
   * Evaluates a change, or throws an {@link InvalidRequestException}.
   *
   * @param newest the newest version of each of {@link #columnsRead} and {@link #columnsDated} that
   *     has one
   * @param selected the cells that a condition {@linkplain Condition.OnCells on cells} selects
   * @param pickedVersions that the puts in place may replace
   * @param pickedTimestamp for the puts that have none, once it is rounded to the table's
   *     granularity
   */
  public EditBuilder(
      Change change,
      Expiry expiry,
      List<ResultCell> newest,
      List<ResultCell> selected,
      List<ResultCell> pickedVersions,
      long pickedTimestamp) {
    this.change = change;
    this.schema = expiry.schema();
    this.expiry = expiry;
    this.readsItsRow = !change.isBlind();
    this.pickedTimestamp = schema.roundedDown(pickedTimestamp);
    for (ResultCell cell : newest) {
      stored.add(version(cell.column(), cell.timestampMicros(), false, cell.value()));
    }
    for (ResultCell cell : pickedVersions) {
      NewCell version = version(cell.column(), cell.timestampMicros(), cell.picked(), cell.value());
      replaceable.add(version);
      if (cell.picked()) {
        pickedBefore.add(version);
      }
    }
    outcome = decide(selected);
    if (!(outcome instanceof Outcome.Applied)) {
      cells.clear();
    }
  }

  /** The columns on whose stored values a change depends. */
  public static List<Column> columnsRead(Change change) {
    List<Column> columns = new ArrayList<>();
    if (change.condition() instanceof Condition.OnValue condition) {
      columns.add(condition.column());
    }
    for (Mutation mutation : change.mutations()) {
      if (mutation instanceof Mutation.Increment increment) {
        columns.add(increment.column());
      }
    }
    return columns;
  }

  /** The other columns on which it depends, of which it needs only the newest timestamp. */
  public static List<Column> columnsDated(Change change) {
    var columns = new TreeSet<>(COLUMN_ORDER);
    for (Mutation mutation : change.mutations()) {
      if (mutation instanceof Mutation.PutNewest put) {
        columns.add(put.column());
      } else if (mutation instanceof Mutation.ReadTimestamp read) {
        columns.add(read.column());
      }
    }
    if (!columns.isEmpty()) {
      columnsRead(change).forEach(columns::remove);
    }
    return List.copyOf(columns);
  }

  public Outcome.Decided outcome() {
    return outcome;
  }

  /** The lowest timestamp that it puts in each family, by id, where that is below the limit. */
  public Map<Integer, Long> lowestPutsBelow(Map<Integer, Long> limits) {
    Map<Integer, Long> lowest = new HashMap<>();
    for (NewCell cell : cells) {
      if (cell.kind() == CellType.PUT
          && cell.timestamp() < limits.getOrDefault(cell.family(), 0L)) {
        lowest.merge(cell.family(), cell.timestamp(), Math::min);
      }
    }
    return lowest;
  }

  /** Whether it takes timestamps from a clock that is behind, where a limit may be given later. */
  public boolean hasLaggingSender() {
    return !stampedFromBehind.isEmpty();
  }

  /** One for each such family. */
  public List<WriterLag> lagsOfSender() {
    var rows = new KeyRange(change.row(), Arrays.copyOf(change.row(), change.row().length + 1));
    ClusterInstant now = expiry.now();
    return stampedFromBehind.stream()
        .map(
            it ->
                new WriterLag(
                    it.id(),
                    it.limitsVersion(),
                    rows,
                    now.micros(),
                    lagOfSender(),
                    now.steps().shiftMicros()))
        .toList();
  }

  private long lagOfSender() {
    return WriterLag.between(change.senderMicros(), expiry.now().micros());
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
    var receipt = new EditHeader(change.id(), outcome, pickedTimestamp);
    return EditFormat.encode(change.row(), sequence, receipt, cells);
  }

  // The mutations are gone through even if the condition fails, so that a bad one is always
  // refused.
  private Outcome.Decided decide(List<ResultCell> selected) {
    boolean met = change.condition() == null || isMet(change.condition(), selected);
    if (change.condition() instanceof Condition.OnCells) {
      addsNothing = met ? isAmong(selected) : _ -> true;
    }
    boolean allCounters = true;
    for (Mutation mutation : change.mutations()) {
      switch (mutation) {
        case Mutation.Put put -> put(put);
        case Mutation.PutInPlace put -> putInPlace(put);
        case Mutation.PutPicked(Column column, byte[] value, long timestamp) ->
            replace(givenVersion(column, timestamp, true, value));
        case Mutation.PutRounded(Column column, byte[] value, long timestamp) ->
            replace(givenVersion(column, schema.roundedDown(timestamp), false, value));
        case Mutation.Increment increment -> allCounters &= increment(increment);
        case Mutation.PutNewest(Column column, byte[] value) ->
            replace(version(column, timestampAbove(newest(column)), true, value));
        case Mutation.ReadTimestamp(Column column) -> {
          NewCell newest = newest(column);
          counters.add(newest == null ? -1 : newest.timestamp());
        }
        case Mutation.DeleteColumn(Column column) -> delete(tombstone(column));
        case Mutation.DeleteFamily(String name) ->
            delete(NewCell.deleteFamily(schema.named(name).id()));
        case Mutation.DeleteRow _ -> delete(NewCell.DELETE_ROW);
      }
    }
    if (!met) {
      return new Outcome.ConditionNotMet();
    }
    if (!allCounters) {
      return new Outcome.NotACounter();
    }
    return counters.isEmpty() ? APPLIED : new Outcome.Applied(List.copyOf(counters));
  }

  /** To delete some versions of a column, a change deletes all and puts the others back. */
  private Predicate<NewCell> isAmong(List<ResultCell> selected) {
    Map<NewCell, byte[]> values = new TreeMap<>();
    for (ResultCell cell : selected) {
      values.put(version(cell.column(), cell.timestampMicros(), false, cell.value()), cell.value());
    }
    return put -> Arrays.equals(values.get(put), put.value());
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
    replace(
        put.timestampMicros().isEmpty()
            ? version(put.column(), pickedTimestamp, true, put.value())
            : givenVersion(put.column(), put.timestampMicros().getAsLong(), false, put.value()));
  }

  /** A version that is deleted and put back by one change stays one that a server stamped. */
  private void putInPlace(Mutation.PutInPlace put) {
    NewCell exact = givenVersion(put.column(), put.timestampMicros(), false, put.value());
    long highest = exact.timestamp() == put.firstOfMilli() ? put.lastOfMilli() : exact.timestamp();
    NewCell top = version(put.column(), schema.roundedDown(highest), true, put.value());
    for (NewCell old : replaceable.subSet(top, true, exact, true)) {
      if (old.picked() || put.ofAny()) {
        replace(version(put.column(), old.timestamp(), old.picked(), put.value()));
        return;
      }
    }
    replace(version(put.column(), exact.timestamp(), pickedBefore.contains(exact), put.value()));
  }

  /** Returns false if the column holds something other than a counter. */
  private boolean increment(Mutation.Increment increment) {
    long sum = increment.amount();
    NewCell newest = newest(increment.column());
    if (newest != null) {
      if (newest.value().length != Long.BYTES) {
        return false;
      }
      sum += ByteBuffer.wrap(newest.value()).getLong();
    }
    counters.add(sum);
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(sum).array();
    replace(version(increment.column(), timestampAbove(newest), true, value));
    return true;
  }

  /** A client may have chosen a timestamp in the future. */
  private long timestampAbove(@Nullable NewCell newest) {
    if (newest == null || newest.timestamp() <= pickedTimestamp) {
      return pickedTimestamp;
    }
    // Steps of a whole millisecond would carry a busy counter ever further into the future.
    return change.keepsFutureTimestamps() || schema.hasWholeMillis()
        ? newest.timestamp()
        : Math.min(newest.timestamp(), Long.MAX_VALUE - 1) + 1;
  }

  private void delete(NewCell tombstone) {
    for (NavigableSet<NewCell> set : List.of(cells, stored, replaceable)) {
      Iterator<NewCell> following = set.tailSet(tombstone, true).iterator();
      while (following.hasNext() && tombstone.covers(following.next())) {
        following.remove();
      }
    }
    cells.add(tombstone);
  }

  private void replace(NewCell cell) {
    replaceIn(cells, cell);
    if (readsItsRow) {
      replaceIn(replaceable, cell);
    }
  }

  private static void replaceIn(NavigableSet<NewCell> set, NewCell cell) {
    if (!set.add(cell)) {
      set.remove(cell);
      set.add(cell);
    }
  }

  /** The column's newest version, as the mutations so far have left it. */
  private @Nullable NewCell newest(Column column) {
    NewCell beforeVersions = tombstone(column);
    long lowest = 0;
    NewCell newest = null;
    for (NavigableSet<NewCell> set : List.of(stored, cells)) {
      NewCell first = set.higher(beforeVersions);
      if (first != null && beforeVersions.covers(first) && first.timestamp() >= lowest) {
        newest = first;
        lowest = first.timestamp();
      }
    }
    return newest == null || expiry.hidesByTime(schema.named(column.family()), lowest)
        ? null
        : newest;
  }

  /** A version whose timestamp came with the change. */
  private NewCell givenVersion(Column column, long timestamp, boolean isPicked, byte[] value) {
    NewCell version = version(column, timestamp, isPicked, value);
    if (addsNothing.test(version)) {
      return version;
    }
    FamilySpec family = schema.named(column.family());
    family.requireAgreedAge(timestamp, change.senderMicros(), expiry.now().micros());
    if (family.maxAgeMicros() <= 0 && lagOfSender() > 0) {
      stampedFromBehind = stampedFromBehind.isEmpty() ? new LinkedHashSet<>() : stampedFromBehind;
      stampedFromBehind.add(family);
    }
    return version;
  }

  private NewCell version(Column column, long timestamp, boolean isPicked, byte[] value) {
    if (timestamp < 0) {
      throw new InvalidRequestException("a timestamp cannot be negative");
    }
    if (schema.roundedDown(timestamp) != timestamp) {
      throw new InvalidRequestException(
          "the table's granularity is milliseconds, so a timestamp must be a multiple of 1000, not "
              + timestamp);
    }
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
    return NewCell.deleteColumn(schema.named(column.family()).id(), column.qualifier());
  }
}
