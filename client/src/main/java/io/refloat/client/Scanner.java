package io.refloat.client;

import com.google.protobuf.ByteString;
import io.refloat.client.routing.Router;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.table.KeyRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a scan, in order, for one reader. Each row is read at one instant, but the scan is no
 * snapshot. Its position is a key that only the client keeps, so it goes on across moves, splits
 * and failures with no gap or repeat, may be continued after a timeout, and needs no closing.
 */
public final class Scanner implements Iterable<Row> {
  private static final int MAX_PAGE_ROWS = 10_000;

  private final Router router;
  private final String table;
  private final Scan scan;
  private final Queue<Row> fetched = new ArrayDeque<>();

  /** The first key not yet looked at; null at the end. */
  private @Nullable ByteString position;

  private @Nullable CutRow cut;
  private long rowsLeft;

  /** The row at the position has been returned up to and including the column of {@code last}. */
  private record CutRow(Cell last, int columns) {}

  Scanner(Router router, String table, Scan scan) {
    this.router = router;
    this.table = table;
    this.scan = scan;
    this.rowsLeft = scan.maxRows();
    moveTo(scan.start());
  }

  /** The next rows, or none at the end. Call it again only once the last call has completed. */
  public CompletableFuture<List<Row>> nextPageAsync() {
    var page = new CompletableFuture<List<Row>>();
    fill(page);
    return page;
  }

  /** Continues from where the scanner stands, and blocks for each page. */
  @Override
  public Iterator<Row> iterator() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        if (fetched.isEmpty()) {
          fetched.addAll(RefloatException.await(nextPageAsync(), false));
        }
        return !fetched.isEmpty();
      }

      @Override
      public Row next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return fetched.remove();
      }
    };
  }

  public Stream<Row> stream() {
    return StreamSupport.stream(spliterator(), false);
  }

  private void fill(CompletableFuture<List<Row>> page) {
    ByteString from = position;
    if (from == null) {
      page.complete(List.of());
      return;
    }
    router
        .scan(table, requestFrom(from))
        .thenApply(reply -> advance(from, reply))
        .whenComplete(
            (rows, failure) -> {
              if (failure != null) {
                page.completeExceptionally(RefloatException.from(failure, false));
              } else if (rows.isEmpty()) {
                fill(page);
              } else {
                page.complete(rows);
              }
            });
  }

  private ScanRequest requestFrom(ByteString from) {
    var request =
        ScanRequest.newBuilder()
            .setRange(KeyRange.newBuilder().setStart(from).setEnd(scan.end()))
            .setSelection(scan.cells().selection)
            .setMaxRows((int) Math.min(rowsLeft, MAX_PAGE_ROWS));
    if (cut != null) {
      request.getRangeBuilder().setEnd(Scan.keyAfter(from));
      request.setAfterColumn(RowChange.column(cut.last().family(), cut.last().qualifier()));
      if (maxColumns() > 0) {
        request.getSelectionBuilder().setMaxColumns(maxColumns() - cut.columns());
      }
    }
    return request.build();
  }

  private List<Row> advance(ByteString from, ScanReply reply) {
    var rows = new ArrayList<Row>();
    reply.getRowsList().forEach(row -> rows.add(scan.pieces() ? Row.of(row) : Row.ofWhole(row)));
    if (!rows.isEmpty() && reply.getRows(rows.size() - 1).getMore()) {
      rowsLeft -= rows.size() - 1;
      stayIn(rows.get(rows.size() - 1));
    } else if (cut != null) {
      finishCutRow(from);
    } else {
      rowsLeft -= rows.size();
      moveTo(reply.hasResumeAt() ? reply.getResumeAt() : null);
    }
    return rows;
  }

  private void stayIn(Row piece) {
    long columns =
        piece.cells().stream()
            .map(cell -> List.of(cell.family(), cell.qualifier()))
            .distinct()
            .count();
    int soFar = (int) columns + (cut == null ? 0 : cut.columns());
    cut = new CutRow(piece.cells().get(piece.cells().size() - 1), soFar);
    position = piece.key();
    if (maxColumns() > 0 && soFar >= maxColumns()) {
      finishCutRow(piece.key());
    }
  }

  private void finishCutRow(ByteString key) {
    cut = null;
    rowsLeft--;
    moveTo(Scan.keyAfter(key));
  }

  private void moveTo(@Nullable ByteString key) {
    boolean atEnd = !scan.end().isEmpty() && scan.end().equals(key);
    position = rowsLeft == 0 || atEnd ? null : key;
  }

  private int maxColumns() {
    return scan.cells().selection.getMaxColumns();
  }
}
