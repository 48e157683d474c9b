package io.refloat.gateway.data;

import static io.refloat.gateway.calls.CallStatuses.failure;
import static io.refloat.gateway.calls.CallStatuses.notFound;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.refloat.client.Cells;
import io.refloat.client.Keys;
import io.refloat.client.MissingFamilyException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.WriteResult;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.gateway.calls.CallMemory.Reservation;
import io.refloat.gateway.calls.GatewayCall;
import io.refloat.gateway.filter.Pushdown;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Changes a row by any rule, atomically: it reads, decides, and writes on the condition that what
 * it read is unchanged. If that is not met, it begins again. See
 * journal/decisions/gateway-atomic-rows.md.
 */
final class RowTransactions {
  /** Each try fails only because another change to the same cells has succeeded. */
  private static final int MAX_TRIES = 1_000;

  private final RowLocks locks;
  private final Metrics.Counter conflicts;

  /**
   * What to do about a row as it was read.
   *
   * @param change empty if the read alone settles the answer
   * @param answer is given the counters of the change's result
   */
  record Decision<T>(Optional<RowChange> change, Function<List<Long>, T> answer) {}

  RowTransactions(Environment environment) {
    locks = new RowLocks(environment);
    conflicts =
        environment
            .metrics()
            .counter(
                "refloat_gateway_conflicts_total",
                "Tries at an atomic change that began again, because its row had changed.");
  }

  /** If a filter has named {@code families}, one that the table lacks is NOT_FOUND. */
  <T> T run(
      Table table,
      ByteString row,
      Pushdown needed,
      Set<String> families,
      GatewayCall call,
      Function<Row, Decision<T>> rule) {
    RowSpan span = RowSpan.ofKey(row);
    Cells cells = needed.cells().requiringFamilies(families);
    Function<Reservation, Row> read =
        held -> {
          try {
            return read(table, span, cells, held);
          } catch (MissingFamilyException e) {
            throw families.isEmpty() ? e : notFound(e);
          }
        };
    call.awaitCaller();
    return locks.holding(
        table.name(), row, call.end(), () -> untilUnopposed(table, read, needed, call, rule));
  }

  private <T> T untilUnopposed(
      Table table,
      Function<Reservation, Row> read,
      Pushdown needed,
      GatewayCall call,
      Function<Row, Decision<T>> rule) {
    for (int tried = 0; tried < MAX_TRIES; tried++) {
      try (Reservation held = call.reserve()) {
        call.checkAlive();
        Row found = read.apply(held);
        Decision<T> decision = rule.apply(found);
        if (decision.change.isEmpty()) {
          return decision.answer.apply(List.of());
        }
        call.beginChange();
        WriteResult result = table.write(guarded(decision.change.get(), needed, found));
        if (result.applied()) {
          return decision.answer.apply(result.counters());
        }
        conflicts.increment();
      }
    }
    throw failure(Status.ABORTED, "nothing was changed, because the row kept changing");
  }

  private static Row read(Table table, RowSpan span, Cells cells, Reservation held) {
    List<Row> rows =
        SpanReader.await(
            new SpanReader(table, span, false, Keys.ALL, cells, 1).nextPage(held, false));
    return rows.isEmpty() ? new Row(span.start(), List.of()) : rows.getFirst();
  }

  /** If it only matters that some cell exists, no number of puts makes the change begin again. */
  private static RowChange guarded(RowChange change, Pushdown reading, Row found) {
    Cells cells = reading.cells();
    return reading.decidesMatch() && !found.cells().isEmpty()
        ? change.onlyIfAny(cells)
        : change.onlyIfUnchanged(cells, found.cells());
  }
}
