package io.refloat.gateway.data;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.Scan;
import io.refloat.client.Scanner;
import io.refloat.client.Table;
import io.refloat.gateway.calls.CallMemory.Reservation;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a span page by page, and has each paid for as it arrives. That is done on the client
 * library's thread, so a reply that there is no room for is dropped before the next is read.
 */
final class SpanReader {
  /** A cell, its names and its value as objects, and again on its way through a filter. */
  private static final long HEAP_PER_CELL = 240;

  private static final long HEAP_PER_ROW = 120;

  /** This reader, and its request and futures in the client library. */
  private static final long HEAP_PER_READ = 2 << 10;

  /** What a small page aims at, which is about one response. */
  private static final long SMALL_PAGE_BYTES = 64 << 10;

  private final Table table;
  private final RowSpan span;

  // One page is read at a time, and the library's callbacks for it come one after another.
  private Cells cells;
  private boolean widened;
  private @Nullable Scanner scanner;
  private long scannerLimit;
  private long scannerRows;
  private long rowsOfSmallPage = 1;
  private ByteString lastKey = ByteString.EMPTY;
  private @Nullable Reservation held;
  private long paidBytes;
  private @Nullable RuntimeException refusal;

  /** No more than {@code likelyRows} are fetched at first. */
  SpanReader(Table table, RowSpan span, Cells cells, long likelyRows) {
    this.table = table.withPieceListener(piece -> pay(heapOf(piece)));
    this.span = span;
    this.cells = cells;
    this.scannerLimit = likelyRows;
  }

  /** No rows means the end. A span of one row has one page, and must not be asked for another. */
  CompletableFuture<List<Row>> nextPage(Reservation payer, boolean small) {
    payer.add(HEAP_PER_READ);
    held = payer;
    paidBytes = 0;
    if (span.isOneRow()) {
      return table
          .getAsync(span.start(), cells)
          .thenApply(row -> row.map(List::of).orElse(List.of()))
          .handle(this::arrived);
    }
    if (scannerRows == scannerLimit) {
      scannerLimit = LongMath.saturatedMultiply(scannerLimit, 4);
      scanner = null;
    }
    if (small) {
      scannerLimit = Math.min(scannerLimit, rowsOfSmallPage);
      scanner = null;
    }
    if (scanner == null) {
      scannerRows = 0;
      scanner = scannerOf(lastKey.isEmpty() ? span : span.after(lastKey));
    }
    return scanner.nextPageAsync().handle(this::arrived);
  }

  /** Goes on after the last row with {@code all}, and says whether it had not done so before. */
  boolean widenTo(Cells all) {
    if (widened) {
      return false;
    }
    widened = true;
    cells = all;
    scanner = null;
    return true;
  }

  private Scanner scannerOf(RowSpan rest) {
    return table.scan(Scan.range(rest.start(), rest.end()).select(cells).limit(scannerLimit));
  }

  /** Waits, and throws the failure itself rather than a wrapper. */
  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** To Bigtable a family that a filter names need not exist. The store refuses such a read. */
  static boolean mayBeUnknownFamily(RuntimeException failure) {
    return failure instanceof RefloatException told && told.code() == RefloatException.Code.INVALID;
  }

  private List<Row> arrived(@Nullable List<Row> rows, @Nullable Throwable failure) {
    if (rows == null) {
      // The library would pass a refusal off as one of its own errors.
      throw new CompletionException(refusal == null ? unwrapped(failure) : refusal);
    }
    long bytes = 0;
    for (Row row : rows) {
      bytes += heapOf(row);
      lastKey = row.key();
    }
    scannerRows += rows.size();
    rowsOfSmallPage = Math.max(rows.size() * SMALL_PAGE_BYTES / Math.max(bytes, 1), 1);
    pay(Math.max(bytes - paidBytes, 0));
    return rows;
  }

  private static @Nullable Throwable unwrapped(@Nullable Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }

  private void pay(long bytes) {
    try {
      Objects.requireNonNull(held).add(bytes);
      paidBytes += bytes;
    } catch (RuntimeException e) {
      refusal = e;
      throw e;
    }
  }

  private static long heapOf(Row row) {
    long bytes = HEAP_PER_ROW + row.key().size();
    for (Cell cell : row.cells()) {
      bytes +=
          HEAP_PER_CELL + cell.family().length() + cell.qualifier().size() + cell.value().size();
    }
    return bytes;
  }
}
