package io.refloat.client;

import com.google.protobuf.ByteString;
import io.refloat.protocol.RowTransport;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.table.KeyRange;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Queue;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a scan, in order, for one reader. Each row is read at one instant, but the scan is no
 * snapshot. Its position is a key that only the client keeps, so it goes on across moves, splits
 * and failures with no gap or repeat, may be continued after a timeout or an interrupt, and needs
 * no closing. It fails if its table is dropped, or a family that it selects.
 *
 * <p>A row that is too large for one reply is fetched in pieces, all as of the first. If the server
 * can no longer do that, because the row has changed meanwhile, the row is begun again. All of that
 * has one timeout, unless the pieces are returned as they come. A piece of which a filter leaves
 * nothing renews it. A scanner that is continued after it keeps the pieces that it has.
 */
public final class Scanner implements Iterable<Row> {
  private static final int MAX_PAGE_ROWS = 10_000;
  private static final int SHORT_PAGE_BYTES = 64 << 10;
  private static final int SHORT_PAGE_ROWS = 2_048;

  /** Of a row that is returned whole, which it must be held in memory to be. */
  private static final long MAX_ROW_BYTES = 256 << 20;

  /**
   * A try fails only if the row changes, and its shard is moved or compacted, in the middle of it.
   */
  private static final int MAX_TRIES_AT_A_ROW = 10;

  private final RowTransport router;
  private final Executor callbacks;
  private final String table;
  private final Scan scan;
  private final PieceListener pieceListener;
  private final BooleanSupplier callerHasLeft;
  private final OfferedPage.Unread unread = new OfferedPage.Unread();
  private Queue<Row> fetched = new ArrayDeque<>();

  /** The start of what is left, or in a reversed scan its end; null at the end. */
  private @Nullable ByteString position;

  private @Nullable CutRow cut;
  private long rowsLeft;
  private int failedTries;
  private boolean lastPageWasShort;
  private boolean returnsEmptyPages;
  private boolean hasOneTimeout;

  /** A page moves the position when it arrives, so it is kept until the reader has its rows. */
  private @Nullable CompletableFuture<List<Row>> pending;

  private @Nullable ByteString positionOfPending;
  private @Nullable OfferedPage offer;

  /** The reply to the next request, if that has been sent already. */
  private @Nullable CompletableFuture<ScanReply> ahead;

  Scanner(
      RowTransport router,
      Executor callbacks,
      String table,
      Scan scan,
      PieceListener pieceListener,
      BooleanSupplier callerHasLeft) {
    this.callerHasLeft = callerHasLeft;
    this.pieceListener = pieceListener;
    this.router = router;
    this.callbacks = callbacks;
    this.table = table;
    this.scan = scan;
    this.rowsLeft = scan.maxRows();
    position = firstWanted(new RowRange(scan.start(), scan.end()));
  }

  /**
   * The next rows, or none at the end. Call it again only once the last call has completed. If that
   * failed, timed out or was cancelled, or a wait for it ended in vain, this one has its rows.
   *
   * <p>If a later stage has read the rows, and a wait for them or for that stage ended in vain, the
   * scanner cannot tell whether they were kept. It fails with {@code ABORTED} until such a wait
   * succeeds.
   *
   * <p>Rows that nobody has looked at, or got from a wait on this future, lead the next page that
   * is looked at. Their own page then fails with {@code ABORTED}, so look at pages in their order.
   *
   * <p>The scanner cannot see a wait on a future that was not made from this one, such as that of
   * {@code allOf}. If it stands for a stage that reads the rows, and times out, wait for it again.
   */
  public CompletableFuture<List<Row>> nextPageAsync() {
    try {
      CompletableFuture<List<Row>> page = nextPage(router.scansWithOneTimeout(table));
      offer = new OfferedPage(page, positionOfPending, unread, callbacks);
      return offer.future();
    } catch (RefloatException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Has {@link #nextPageAsync} also return no rows for each stretch that has none, so that a caller
   * can follow the {@link #position}. Such a scanner must not be iterated. Returns this one.
   */
  public Scanner withEmptyPages() {
    returnsEmptyPages = true;
    return this;
  }

  /**
   * The start of what no page has looked at, or in a reversed scan its end; empty at the end, or at
   * the scan's limit. It passes a page once its rows have been looked at, or got from a wait.
   */
  public Optional<ByteString> position() {
    return unread.start().or(() -> Optional.ofNullable(positionOfReader()));
  }

  private @Nullable ByteString positionOfReader() {
    if (offer != null) {
      return offer.isHandedOver() ? position : offer.start();
    }
    return pending == null || pending.isCompletedExceptionally()
        ? positionOfFetched()
        : positionOfPending;
  }

  private @Nullable ByteString positionOfFetched() {
    Row next = fetched.peek();
    if (next == null) {
      return position;
    }
    return scan.reversed() ? Scan.keyAfter(next.key()) : next.key();
  }

  /** For a get, which ends in its time however little of its row matches. Returns this one. */
  Scanner withOneTimeout() {
    hasOneTimeout = true;
    return this;
  }

  /** The first rows that the reader does not have. Nobody else may complete the result. */
  CompletableFuture<List<Row>> nextPage(RowTransport.Scans scans) {
    if (offer != null) {
      pending = offer.mustBeRepeated() ? pending : null;
      offer = null;
    }
    if (pending != null && !pending.isCompletedExceptionally()) {
      return pending;
    }
    var page = new CompletableFuture<List<Row>>();
    positionOfPending = positionOfFetched();
    if (fetched.isEmpty()) {
      fill(page, scans);
    } else {
      page.complete(List.copyOf(fetched));
      fetched.clear();
    }
    pending = page;
    return page;
  }

  private void fetchPage() {
    List<Row> rows =
        RefloatException.await(() -> nextPage(router.awaited().scansWithOneTimeout(table)), false);
    fetched = new ArrayDeque<>(unread.takeWith(rows)); // decodes them, which can fail
    pending = null;
    fetchAhead();
  }

  /**
   * After a full page, the server reads the next while the caller works. That is one request, so a
   * scanner that is left costs no more.
   */
  private void fetchAhead() {
    ByteString from = position;
    if (from != null && ahead == null && cut == null && !lastPageWasShort) {
      ahead = router.awaited().scansWithOneTimeout(table).send(requestFrom(from));
    }
  }

  private CompletableFuture<ScanReply> replyTo(ScanRequest request, RowTransport.Scans scans) {
    CompletableFuture<ScanReply> sent = ahead;
    ahead = null;
    // It may have timed out while nobody was waiting.
    return sent == null
        ? scans.send(request)
        : sent.exceptionallyCompose(failure -> scans.send(request));
  }

  /** Continues from where the scanner stands, and blocks for each page. */
  @Override
  public Iterator<Row> iterator() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        if (fetched.isEmpty()) {
          fetchPage();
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

  @Override
  public Spliterator<Row> spliterator() {
    return Spliterators.spliteratorUnknownSize(
        iterator(), Spliterator.ORDERED | Spliterator.NONNULL);
  }

  public Stream<Row> stream() {
    return StreamSupport.stream(spliterator(), false);
  }

  private void fill(CompletableFuture<List<Row>> page, RowTransport.Scans scans) {
    ByteString from = position;
    if (from == null) {
      page.complete(List.of());
      return;
    }
    if (callerHasLeft.getAsBoolean()) {
      page.completeExceptionally(
          new RefloatException(
              RefloatException.Code.ABORTED, RefloatException.Effect.NONE, "its caller has left"));
      return;
    }
    ScanRequest request = requestFrom(from);
    var unused =
        replyTo(request, scans)
            .thenAccept(
                reply -> {
                  List<Row> rows = advance(from, request, reply);
                  boolean inARow = cut != null || failedTries > 0;
                  if (rows.isEmpty() && (inARow || !returnsEmptyPages)) {
                    // A stretch with no cell in it may be of any length, and is never gone over
                    // again.
                    boolean wasEmpty =
                        !inARow
                            || (reply.hasCut()
                                && reply.getRowsCount() + reply.getPackedCount() == 0);
                    fill(
                        page,
                        wasEmpty && !hasOneTimeout ? router.scansWithOneTimeout(table) : scans);
                  } else {
                    page.complete(rows);
                  }
                })
            .exceptionally(
                failure -> {
                  page.completeExceptionally(failure);
                  return null;
                });
  }

  private ScanRequest requestFrom(ByteString from) {
    var request =
        ScanRequest.newBuilder()
            .setSelection(scan.cells().selection)
            .setAcceptsCutColumns(true)
            .setFollowsShortPage(lastPageWasShort)
            .setMaxRows((int) Math.min(rowsLeft, MAX_PAGE_ROWS));
    if (cut == null) {
      askForRows(request, scan.keys().nextIn(leftFrom(from), scan.reversed()));
    } else {
      request.getRangeBuilder().setStart(cut.key()).setEnd(Scan.keyAfter(cut.key()));
      request.setAfter(cut.after());
      if (maxColumns() > 0) {
        request.getSelectionBuilder().setMaxColumns(maxColumns() - cut.columns());
      }
    }
    return request.build();
  }

  /** A scan with no filter on keys sends none, so that older servers take it. */
  private void askForRows(ScanRequest.Builder request, List<RowRange> ranges) {
    request
        .setReversed(scan.reversed())
        .getRangeBuilder()
        .setStart(ranges.get(0).start())
        .setEnd(ranges.get(ranges.size() - 1).end());
    if (scan.keys().filter.getSerializedSize() > 0) {
      request.setKeys(scan.keys().filter);
    }
    if (ranges.size() > 1) {
      ranges.forEach(
          it ->
              request
                  .getKeysBuilder()
                  .addRanges(KeyRange.newBuilder().setStart(it.start()).setEnd(it.end())));
    }
  }

  /** Changes the scanner only after all that can fail, as for want of memory. */
  private List<Row> advance(ByteString from, ScanRequest request, ScanReply reply) {
    lastPageWasShort = isShort(reply);
    ByteString cutKey = cut == null ? from : cut.key();
    if (reply.getRowChanged()) {
      // Pieces that have been handed out must not come again.
      if (!scan.pieces()) {
        beginRowAgain(cutKey);
      } else if (cut != null) {
        cut = cut.atAnyInstant();
      }
      return List.of();
    }
    List<Row> rows = PackedPage.rowsOf(reply);
    if (!reply.hasCut() && cut == null) {
      KeyRange asked = request.getRange();
      ByteString farEnd = scan.reversed() ? asked.getStart() : asked.getEnd();
      pass(rows.size(), reply.hasResumeAt() ? reply.getResumeAt() : farEnd);
      return rows;
    }
    // A row that is cut has its replies to itself.
    Row piece =
        rows.isEmpty()
            ? new Row(cut == null ? reply.getResumeAt() : cutKey, List.of())
            : rows.get(0);
    pieceListener.accept(piece);
    CutRow row = CutRow.of(cut, piece, reply, !scan.pieces());
    if (row.bytes() > MAX_ROW_BYTES) {
      cut = null;
      throw tooLarge(piece.key(), "has over " + (MAX_ROW_BYTES >> 20) + " MB");
    }
    ByteString keyAfter = Scan.keyAfter(piece.key());
    if (reply.hasCut() && (maxColumns() <= 0 || row.columns() < maxColumns())) {
      cut = scan.pieces() && !row.isDeepInAColumn() ? row.atAnyInstant() : row;
      position = scan.reversed() ? keyAfter : piece.key();
      return scan.pieces() ? rows : List.of();
    }
    boolean hasCells = row.last() != null;
    List<Row> last = scan.pieces() || !hasCells ? rows : List.of(row.whole());
    pass(hasCells ? 1 : 0, scan.reversed() ? piece.key() : keyAfter);
    return last;
  }

  /** Measuring a page costs half as much as parsing it, and after the last nobody asks. */
  private boolean isShort(ScanReply reply) {
    int rows = reply.getRowsCount() + reply.getPackedCount();
    boolean isLast = rows == rowsLeft && !reply.hasCut();
    return !isLast && rows < SHORT_PAGE_ROWS && reply.getSerializedSize() < SHORT_PAGE_BYTES;
  }

  private void beginRowAgain(ByteString key) {
    cut = null;
    pieceListener.onDropped().run();
    if (++failedTries == MAX_TRIES_AT_A_ROW) {
      failedTries = 0;
      throw tooLarge(key, "is large, and kept changing while it was read");
    }
  }

  private static RefloatException tooLarge(ByteString key, String why) {
    return new RefloatException(
        RefloatException.Code.ROW_TOO_LARGE,
        RefloatException.Effect.NONE,
        "row '%s' %s: select fewer columns, or scan it in pieces"
            .formatted(key.toStringUtf8(), why));
  }

  /** The empty key is the table's far end, in either direction. */
  private void pass(int rows, ByteString next) {
    position = rowsLeft == rows || next.isEmpty() ? null : firstWanted(leftFrom(next));
    rowsLeft -= rows;
    cut = null;
    failedTries = 0;
  }

  private RowRange leftFrom(ByteString key) {
    return scan.reversed() ? new RowRange(scan.start(), key) : new RowRange(key, scan.end());
  }

  private @Nullable ByteString firstWanted(RowRange left) {
    List<RowRange> next = scan.keys().nextIn(left, scan.reversed());
    if (next.isEmpty()) {
      return null;
    }
    return scan.reversed() ? next.get(next.size() - 1).end() : next.get(0).start();
  }

  private int maxColumns() {
    return scan.cells().selection.getMaxColumns();
  }
}
