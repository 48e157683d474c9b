package io.refloat.gateway.data;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.Keys;
import io.refloat.client.Page;
import io.refloat.client.Row;
import io.refloat.client.Scan;
import io.refloat.client.Scanner;
import io.refloat.client.Table;
import io.refloat.gateway.calls.CallMemory.Reservation;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
  private final Table unmetered;
  private final RowSpan span;
  private final boolean reversed;

  private final Keys keys;
  private final Cells cells;

  // One page is read at a time, and the library's callbacks for it come one after another.
  private @Nullable Page lastPage;
  private long scannerLimit;
  private long scannerRows;
  private long rowsOfSmallPage = 1;
  private @Nullable RowSpan rest;
  private ByteString scannedThrough = ByteString.EMPTY;

  /** The keys that it covered, if {@link #scannedThrough} is the lowest of them and no row's. */
  private @Nullable Scan lastEmptyPage;

  private @Nullable Reservation held;
  private long paidBytes;
  private @Nullable RuntimeException refusal;

  /** No more than {@code likelyRows} are fetched at first. */
  SpanReader(Table table, RowSpan span, boolean reversed, Keys keys, Cells cells, long likelyRows) {
    this.keys = keys;
    this.table = table.withPieceListener(piece -> pay(heapOf(piece)), this::refund);
    this.unmetered = table;
    this.span = span;
    this.reversed = reversed;
    this.rest = span;
    this.cells = cells;
    this.scannerLimit = likelyRows;
  }

  boolean hasNextPage() {
    return rest != null;
  }

  /**
   * The pages so far had every row as far as this key and including it. It is text or a row's,
   * since Node's client decodes it, and is empty if none is known. May block.
   */
  ByteString scannedThrough() {
    Scan passed = lastEmptyPage;
    if (passed == null || scannedThrough.isValidUtf8()) {
      return scannedThrough;
    }
    Scan first = passed.select(Cells.NEWEST.keysOnly()).limit(1);
    // If this fails for a reason that concerns the read, so does its next page.
    List<Row> rows =
        unmetered
            .scan(first)
            .withEmptyPages()
            .firstPageAsync()
            .thenApply(Page::rows)
            .exceptionally(_ -> List.of())
            .join();
    return rows.isEmpty() ? ByteString.EMPTY : rows.getFirst().key();
  }

  /** A page may have no rows and still not be the last. */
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
      lastPage = null;
    }
    if (small) {
      scannerLimit = Math.min(scannerLimit, rowsOfSmallPage);
      lastPage = null;
    }
    Page last = lastPage;
    // Its rows are no longer paid for.
    lastPage = null;
    if (last == null) {
      scannerRows = 0;
    }
    return (last == null
            ? scannerOf(Objects.requireNonNull(rest)).firstPageAsync()
            : last.nextAsync())
        .thenApply(
            page -> {
              lastPage = page;
              return page.rows();
            })
        .handle(this::arrived);
  }

  private Scanner scannerOf(RowSpan rest) {
    Scan scan =
        Scan.range(rest.start(), rest.end())
            .where(keys.in(rest.ranges()))
            .select(cells)
            .limit(scannerLimit);
    return table.scan(reversed ? scan.inReverse() : scan).withEmptyPages();
  }

  /** Waits, and throws the failure itself rather than a wrapper. */
  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private List<Row> arrived(@Nullable List<Row> rows, @Nullable Throwable failure) {
    if (rows == null) {
      // The library would pass a refusal off as one of its own errors.
      throw new CompletionException(refusal == null ? unwrapped(failure) : refusal);
    }
    long bytes = 0;
    for (Row row : rows) {
      bytes += heapOf(row);
    }
    moveBeyond(rows);
    scannerRows += rows.size();
    rowsOfSmallPage = Math.max(rows.size() * SMALL_PAGE_BYTES / Math.max(bytes, 1), 1);
    pay(Math.max(bytes - paidBytes, 0));
    return rows;
  }

  private void moveBeyond(List<Row> rows) {
    ByteString from = Objects.requireNonNull(rest).start();
    ByteString until = rest.end();
    Optional<ByteString> next = lastPage == null ? Optional.empty() : lastPage.position();
    rest = next.map(key -> reversed ? span.before(key) : span.from(key)).orElse(null);
    if (!rows.isEmpty()) {
      scannedThrough = rows.getLast().key();
      lastEmptyPage = null;
      if (lastPage != null && scannerRows + rows.size() == scannerLimit) {
        rest = reversed ? span.before(scannedThrough) : span.after(scannedThrough);
      }
    } else if (reversed) {
      next.filter(key -> !key.equals(until)).ifPresent(key -> passEmpty(key, until));
    } else if (!next.equals(Optional.of(from)) && !from.equals(span.end())) {
      // The store tells only the first key that it has not looked at, so this lags by a page.
      passEmpty(from, next.orElse(until));
    }
  }

  private void passEmpty(ByteString from, ByteString until) {
    scannedThrough = from;
    lastEmptyPage = Scan.range(from, until);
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
      // Its call's thread may not run for a while, and nobody has paid for these rows.
      lastPage = null;
      throw e;
    }
  }

  private void refund() {
    Objects.requireNonNull(held).release(paidBytes);
    paidBytes = 0;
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
