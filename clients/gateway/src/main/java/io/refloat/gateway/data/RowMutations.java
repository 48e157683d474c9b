package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.calls.CallStatuses.unimplemented;

import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.TimestampRange;
import com.google.protobuf.ByteString;
import io.refloat.client.RowChange;
import io.refloat.client.Times;
import io.refloat.gateway.calls.GatewayCall;
import io.refloat.gateway.filter.Pushdown.ColumnName;
import io.refloat.gateway.filter.TimeInterval;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Bigtable's mutations of one row, as a change for the store. */
final class RowMutations {
  private static final long SERVER_TIME = -1;

  /** A field of Mutation, and one of its values, that are newer than our generated classes. */
  private static final int TIMESTAMP_ORIGIN = 7;

  private static final long CLIENT_AUTO_GENERATED = 2;

  private final ByteString row;
  private final List<Mutation> mutations;
  private final GatewayCall call;
  private final Optional<IdempotencyToken> token;

  /** There may be no mutation. */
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
    Stream<ColumnName> deletedByTime =
        mutations.stream()
            .map(Mutation::getDeleteFromColumn)
            .filter(it -> !it.getTimeRange().equals(TimestampRange.getDefaultInstance()))
            .map(it -> new ColumnName(it.getFamilyName(), it.getColumnQualifier()));
    return Stream.concat(stamped, deletedByTime).noneMatch(columns::contains);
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

  /** Throws if a mutation is at fault. */
  RowChange toChange() {
    RowChange change = RowChange.of(row).stampedByClockAhead(call.callersClockAhead());
    token.ifPresent(it -> change.withIdempotencyToken(it.token(), 0, it.firstSentMillis()));
    mutations.forEach(mutation -> add(mutation, change));
    return change;
  }

  private void add(Mutation mutation, RowChange change) {
    switch (mutation.getMutationCase()) {
      case SET_CELL -> put(mutation, change);
      case DELETE_FROM_COLUMN -> delete(mutation.getDeleteFromColumn(), change);
      case DELETE_FROM_FAMILY ->
          change.deleteFamily(mutation.getDeleteFromFamily().getFamilyName());
      case DELETE_FROM_ROW -> change.deleteRow();
      case ADD_TO_CELL, MERGE_TO_CELL -> throw unimplemented(mutation.getMutationCase().name());
      case MUTATION_NOT_SET -> throw invalid("a mutation must be of some kind");
    }
  }

  private static void delete(Mutation.DeleteFromColumn delete, RowChange change) {
    TimeInterval times = TimeInterval.of(delete.getTimeRange());
    if (times.equals(TimeInterval.ALWAYS)) {
      change.deleteColumn(delete.getFamilyName(), delete.getColumnQualifier());
    } else {
      change.deleteColumn(
          delete.getFamilyName(),
          delete.getColumnQualifier(),
          times.isEmpty() ? Times.NONE : Times.range(times.first(), times.last()));
    }
  }

  private void put(Mutation mutation, RowChange change) {
    Mutation.SetCell cell = mutation.getSetCell();
    String family = cell.getFamilyName();
    ByteString qualifier = cell.getColumnQualifier();
    long micros = cell.getTimestampMicros();

    if (micros == SERVER_TIME) {
      change.put(family, qualifier, cell.getValue());
    } else if (isStampedByLibrary(mutation) && micros % 1_000 != 0) {
      change.putRounded(family, qualifier, micros, cell.getValue());
    } else {
      change.put(family, qualifier, micros, cell.getValue());
    }
  }

  private static boolean isStampedByLibrary(Mutation mutation) {
    var origin = mutation.getUnknownFields().getField(TIMESTAMP_ORIGIN);
    return origin.getVarintList().contains(CLIENT_AUTO_GENERATED);
  }
}
