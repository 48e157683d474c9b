package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.calls.CallStatuses.unimplemented;

import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.RowChange;
import io.refloat.gateway.calls.GatewayCall;
import io.refloat.gateway.filter.Pushdown;
import io.refloat.gateway.filter.Pushdown.ColumnName;
import io.refloat.gateway.filter.TimeInterval;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Bigtable's mutations of one row, as a change for the store. The store deletes whole columns only.
 * So to delete a range of timestamps, the change deletes the column and puts its other versions
 * back, which it must first have read.
 */
final class RowMutations {
  private static final long SERVER_TIME = -1;
  private static final long LAST_MILLISECOND = Long.MAX_VALUE / 1_000 * 1_000;

  /** A field of Mutation, and one of its values, that are newer than our generated classes. */
  private static final int TIMESTAMP_ORIGIN = 7;

  private static final long CLIENT_AUTO_GENERATED = 2;

  /** Each such delete is compared with every version and put of its column. */
  private static final int MAX_RANGED_DELETES = 1_000;

  private final ByteString row;
  private final List<Mutation> mutations;
  private final GatewayCall call;
  private final Optional<IdempotencyToken> token;
  private final Map<ColumnName, List<RangedDelete>> rangedDeletes = new LinkedHashMap<>();

  private record RangedDelete(int position, TimeInterval times) {}

  /** Throws if a mutation is at fault. There may be none. */
  RowMutations(ByteString row, List<Mutation> mutations, GatewayCall call) {
    this(row, mutations, Optional.empty(), call);
  }

  private RowMutations(
      ByteString row,
      List<Mutation> mutations,
      Optional<IdempotencyToken> token,
      GatewayCall call) {
    this.token = token;
    this.row = row;
    this.call = call;
    this.mutations = mutations;
    int count = 0;
    for (int position = 0; position < mutations.size(); position++) {
      var delete = mutations.get(position).getDeleteFromColumn();
      TimeInterval times = TimeInterval.of(delete.getTimeRange());
      if (!times.equals(TimeInterval.ALWAYS)) {
        if (++count > MAX_RANGED_DELETES) {
          throw invalid("a row's mutations delete at most " + MAX_RANGED_DELETES + " time ranges");
        }
        rangedDeletes
            .computeIfAbsent(
                new ColumnName(delete.getFamilyName(), delete.getColumnQualifier()),
                _ -> new ArrayList<>())
            .add(new RangedDelete(position, times));
      }
    }
  }

  static RowMutations atLeastOne(
      ByteString row,
      List<Mutation> mutations,
      Optional<IdempotencyToken> token,
      GatewayCall call) {
    if (mutations.isEmpty()) {
      throw invalid("a row's change needs at least one mutation");
    }
    return new RowMutations(row, mutations, token, call);
  }

  /** The mutations of all {@code parts}, which are of one row, in their order. */
  static RowMutations joined(List<RowMutations> parts) {
    RowMutations first = parts.getFirst();
    return parts.size() == 1
        ? first
        : new RowMutations(
            first.row,
            parts.stream().flatMap(part -> part.mutations.stream()).toList(),
            first.call);
  }

  /** The columns in which it sets a cell. */
  Stream<ColumnName> columnsSet() {
    return cellsSet().map(RowMutations::columnOf);
  }

  /**
   * Whether it does the same in one change with earlier puts to these columns as it does after
   * them. A change has one time of the server's, and applies no limit on versions between its
   * parts.
   */
  boolean canJoinPutsTo(Set<ColumnName> columns) {
    Stream<ColumnName> stamped =
        cellsSet()
            .filter(cell -> cell.getTimestampMicros() == SERVER_TIME)
            .map(RowMutations::columnOf);
    return Stream.concat(stamped, columnsRead().stream()).noneMatch(columns::contains);
  }

  private Stream<Mutation.SetCell> cellsSet() {
    return mutations.stream().filter(Mutation::hasSetCell).map(Mutation::getSetCell);
  }

  private static ColumnName columnOf(Mutation.SetCell cell) {
    return new ColumnName(cell.getFamilyName(), cell.getColumnQualifier());
  }

  ByteString row() {
    return row;
  }

  /** If so, it must be a change of its own. */
  boolean hasToken() {
    return token.isPresent();
  }

  boolean isEmpty() {
    return mutations.isEmpty();
  }

  /** The columns whose versions {@link #toChange} must be given. */
  Set<ColumnName> columnsRead() {
    return rangedDeletes.keySet();
  }

  /** All versions of those columns. */
  Pushdown cellsRead() {
    return Pushdown.of(columnsRead(), Integer.MAX_VALUE);
  }

  /** The change for a row that has {@code stored}, among which may be cells of other columns. */
  RowChange toChange(List<Cell> stored) {
    return toChange(stored, 0);
  }

  /**
   * The same after so many tries whose conditions were not met. An attempt with the same token is
   * told the outcome of each in turn, and so stops at the one that was applied.
   */
  RowChange toChange(List<Cell> stored, int tries) {
    RowChange change = RowChange.of(row).stampedByClockAhead(call.callersClockAhead());
    token.ifPresent(it -> change.withIdempotencyToken(it.token(), tries, it.firstSentMillis()));
    for (ColumnName column : columnsRead()) {
      change.deleteColumn(column.family(), Objects.requireNonNull(column.qualifier()));
    }
    // Oldest first, so that none at a whole millisecond takes the place of a newer one.
    for (Cell cell : stored.reversed()) {
      var column = new ColumnName(cell.family(), cell.qualifier());
      if (rangedDeletes.containsKey(column)
          && !isDeletedAfter(-1, column, cell.timestampMicros())) {
        change.putInPlace(cell.family(), cell.qualifier(), cell.timestampMicros(), cell.value());
      }
    }
    for (int position = 0; position < mutations.size(); position++) {
      add(position, change);
    }
    return change;
  }

  private void add(int position, RowChange change) {
    Mutation mutation = mutations.get(position);
    switch (mutation.getMutationCase()) {
      case SET_CELL -> put(position, mutation.getSetCell(), change);
      case DELETE_FROM_COLUMN -> {
        var delete = mutation.getDeleteFromColumn();
        if (TimeInterval.of(delete.getTimeRange()).equals(TimeInterval.ALWAYS)) {
          change.deleteColumn(delete.getFamilyName(), delete.getColumnQualifier());
        }
      }
      case DELETE_FROM_FAMILY ->
          change.deleteFamily(mutation.getDeleteFromFamily().getFamilyName());
      case DELETE_FROM_ROW -> change.deleteRow();
      case ADD_TO_CELL, MERGE_TO_CELL -> throw unimplemented(mutation.getMutationCase().name());
      case MUTATION_NOT_SET -> throw invalid("a mutation must be of some kind");
    }
  }

  private void put(int position, Mutation.SetCell cell, RowChange change) {
    String family = cell.getFamilyName();
    ByteString qualifier = cell.getColumnQualifier();
    long micros = cell.getTimestampMicros();

    if (!rangedDeletes.isEmpty()
        && isDeletedAfter(position, new ColumnName(family, qualifier), micros)) {
      return;
    }
    if (micros == SERVER_TIME) {
      change.put(family, qualifier, cell.getValue());
    } else if (isStampedByLibrary(mutations.get(position)) && micros % 1_000 != 0) {
      change.putRounded(family, qualifier, micros, cell.getValue());
    } else if (micros == LAST_MILLISECOND && call.library().mayBeHBase()) {
      throw invalid(
          "bigtable-hbase sends every timestamp from Long.MAX_VALUE / 1000 up as that one, so such versions would replace each other");
    } else {
      switch (call.library()) {
        case PLAIN -> change.put(family, qualifier, micros, cell.getValue());
        case UNKNOWN -> change.putInPlace(family, qualifier, micros, cell.getValue());
        case HBASE, HBASE_THAT_DROPS_REVERSAL ->
            change.putInPlaceOfAny(family, qualifier, micros, cell.getValue());
      }
    }
  }

  private static boolean isStampedByLibrary(Mutation mutation) {
    var origin = mutation.getUnknownFields().getField(TIMESTAMP_ORIGIN);
    return origin.getVarintList().contains(CLIENT_AUTO_GENERATED);
  }

  private boolean isDeletedAfter(int position, ColumnName column, long micros) {
    for (RangedDelete delete : rangedDeletes.getOrDefault(column, List.of())) {
      if (delete.position > position && micros == SERVER_TIME) {
        throw unimplemented(
            "a set_cell at the server's time that is followed by a time_range for its column");
      }
      if (delete.position > position && delete.times.contains(micros)) {
        return true;
      }
    }
    return false;
  }
}
