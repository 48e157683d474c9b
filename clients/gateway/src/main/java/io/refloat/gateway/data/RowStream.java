package io.refloat.gateway.data;

import com.google.common.collect.Iterables;
import io.grpc.StatusRuntimeException;
import io.refloat.client.Cells;
import io.refloat.client.Keys;
import io.refloat.client.Row;
import io.refloat.client.Table;
import io.refloat.gateway.calls.CallMemory.Reservation;
import io.refloat.gateway.calls.GatewayCall;
import io.refloat.gateway.filter.CompiledFilter;
import io.refloat.gateway.filter.LabeledCell;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Answers one ReadRows, in rounds. A round fetches the first page of each of the next few spans
 * side by side, and sends those spans to their ends. No further page is fetched until the caller
 * has taken the last, and while memory is short the pages are small.
 */
final class RowStream {
  private static final int FIRST_SPANS_PER_ROUND = 16;
  private static final int MOST_SPANS_PER_ROUND = 512;
  private static final long BYTES_PER_ROUND = 4 << 20;

  private final Table table;
  private final CompiledFilter filter;
  private final GatewayCall call;
  private final ChunkWriter out;
  private final Deque<RowSpan> spans;
  private final boolean reversed;

  private final Keys keys;
  private final Cells selection;

  private long rowsLeft;
  private long rowsFilteredOut;
  private int spansPerRound = FIRST_SPANS_PER_ROUND;

  RowStream(
      Table table,
      List<RowSpan> spans,
      boolean reversed,
      CompiledFilter filter,
      long limit,
      GatewayCall call,
      ChunkWriter out) {
    this.table = table;
    this.spans = new ArrayDeque<>(reversed ? spans.reversed() : spans);
    this.reversed = reversed;
    this.filter = filter;
    this.selection = filter.pushdown().cells().requiringFamilies(filter.families());
    this.keys = filter.pushdown().keys();
    this.rowsLeft = limit;
    this.call = call;
    this.out = out;
  }

  void run() {
    while (!spans.isEmpty() && rowsLeft > 0) {
      call.checkAlive();
      out.flushWithProgress();
      sendRound().ifPresent(this::sendLaterPages);
    }
    out.flush();
  }

  /**
   * Large pages would leave no room for later ones, so such a round ends at the first span that has
   * more, and returns its reader.
   */
  private Optional<SpanReader> sendRound() {
    try (Reservation held = call.reserve()) {
      List<FirstPage> round = fetchRound(held);
      long fitting = round.size() * BYTES_PER_ROUND / Math.max(held.bytes(), 1);
      spansPerRound = Math.clamp(fitting, 1, Math.min(4 * spansPerRound, MOST_SPANS_PER_ROUND));
      for (FirstPage first : round) {
        spans.remove();
        sendPage(first.rows.join(), first.reader);
        if (first.reader.hasNextPage() && held.bytes() > 2 * BYTES_PER_ROUND) {
          return Optional.of(first.reader);
        }
        sendLaterPages(first.reader);
      }
      return Optional.empty();
    }
  }

  private record FirstPage(SpanReader reader, CompletableFuture<List<Row>> rows) {}

  /** Returns nothing if the round is to be made again in another way. */
  private List<FirstPage> fetchRound(Reservation held) {
    // A filter that has turned many rows down is likely to go on doing so.
    long wanted = Math.max(rowsLeft, rowsFilteredOut);
    var round = new ArrayList<FirstPage>();
    try {
      for (RowSpan span : Iterables.limit(spans, (int) Math.min(spansPerRound, wanted))) {
        var reader = new SpanReader(table, span, reversed, keys, selection, wanted);
        round.add(new FirstPage(reader, reader.nextPage(held, call.isMemoryShort())));
      }
      round.forEach(page -> SpanReader.await(page.rows));
      return round;
    } catch (RuntimeException e) {
      if (spansPerRound == 1 || spans.size() == 1 || !(e instanceof StatusRuntimeException)) {
        throw e;
      }
      // There was no memory for all of them.
      spansPerRound = 1;
      return List.of();
    }
  }

  private void sendLaterPages(SpanReader reader) {
    while (reader.hasNextPage() && rowsLeft > 0) {
      call.checkAlive();
      try (Reservation held = call.reserve()) {
        CompletableFuture<List<Row>> next = reader.nextPage(held, call.isMemoryShort());
        if (!next.isDone()) {
          out.flushWithProgress();
        }
        sendPage(SpanReader.await(next), reader);
      }
    }
  }

  private void sendPage(List<Row> rows, SpanReader reader) {
    rows.forEach(this::send);
    out.noteScannedThrough(reader.scannedThrough());
  }

  private void send(Row row) {
    if (rowsLeft == 0) {
      return;
    }
    try (var meter = new CallFilterMeter(call)) {
      List<LabeledCell> cells = filter.apply(row, meter);
      if (cells.isEmpty()) {
        rowsFilteredOut++;
      } else {
        rowsLeft--;
        out.write(row.key(), cells);
      }
    }
  }
}
