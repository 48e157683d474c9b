package io.refloat.client;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.protocol.table.KeyRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a scan stands between two replies: what to ask next, and where the answer leads.
 *
 * @param position the start of what is left, or in a reversed scan its end; null at the end
 * @param cut the row that has been fetched in part
 * @param failedTries how often the row at the position changed while it was fetched
 * @param returned of the row at the position; null unless a row's pieces must be of one instant
 */
record ScanCursor(
    Scan scan,
    @Nullable ByteString position,
    long rowsLeft,
    @Nullable CutRow cut,
    int failedTries,
    boolean followsShortPage,
    @Nullable ReturnedCells returned) {
  private static final int MAX_PAGE_ROWS = 10_000;
  private static final int SHORT_PAGE_BYTES = 64 << 10;
  private static final int SHORT_PAGE_ROWS = 2_048;

  /** Of a row that is returned whole, which it must be held in memory to be. */
  private static final long MAX_ROW_BYTES = 256 << 20;

  /**
   * A try fails only if the row changes, and its shard is moved or compacted, in the middle of it.
   */
  private static final int MAX_TRIES_AT_A_ROW = 10;

  /** The rows that a reply has for the reader, and what is left after them. */
  record Step(List<Row> rows, ScanCursor cursor) {}

  static ScanCursor atStartOf(Scan scan) {
    ByteString first = firstWanted(scan, new RowRange(scan.start(), scan.end()));
    return new ScanCursor(scan, first, scan.maxRows(), null, 0, false, null);
  }

  /** Not amid a row. */
  ScanCursor keepingInstants() {
    return new ScanCursor(
        scan,
        position,
        rowsLeft,
        cut,
        failedTries,
        followsShortPage,
        scan.pieces() ? ReturnedCells.NONE : null);
  }

  boolean isInARow() {
    return cut != null || failedTries > 0;
  }

  boolean followsFullPage() {
    return position != null && cut == null && !followsShortPage;
  }

  /** Without the pieces that it has. */
  ScanCursor beforeItsRow() {
    return new ScanCursor(scan, position, rowsLeft, null, 0, followsShortPage, returned);
  }

  /** Not at the end. */
  ScanRequest request() {
    var request =
        ScanRequest.newBuilder()
            .setSelection(scan.cells().selection)
            .setAcceptsCutColumns(true)
            .setFollowsShortPage(followsShortPage)
            .setMaxRows((int) Math.min(rowsLeft, MAX_PAGE_ROWS));
    if (cut == null) {
      RowRange left = leftFrom(Objects.requireNonNull(position));
      askForRows(request, scan.keys().nextIn(left, scan.reversed()));
    } else {
      request.getRangeBuilder().setStart(cut.key()).setEnd(Scan.keyAfter(cut.key()));
      if (!cut.isAtItsStart()) {
        request.setAfter(cut.after());
      }
      if (maxColumns() > 0) {
        request.getSelectionBuilder().setMaxColumns(maxColumns() - cut.columns());
      }
    }
    return request.build();
  }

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

  /** Given the reply to its {@link #request}. */
  Step after(ScanRequest request, ScanReply reply, PieceListener listener) {
    if (reply.getRowChanged()) {
      return new Step(List.of(), afterItsRowChanged(reply, listener));
    }
    List<Row> rows = PackedPage.rowsOf(reply);
    if (reply.hasCut() || cut != null) {
      return afterPiece(rows, reply, listener);
    }
    KeyRange asked = request.getRange();
    ByteString farEnd = scan.reversed() ? asked.getStart() : asked.getEnd();
    ByteString next = reply.hasResumeAt() ? reply.getResumeAt() : farEnd;
    return new Step(rows, passing(rows.size(), next, reply));
  }

  private ScanCursor afterItsRowChanged(ScanReply reply, PieceListener listener) {
    if (returned != null && cut != null) {
      if (failedTries + 1 >= MAX_TRIES_AT_A_ROW) {
        throw ReturnedCells.torn(cut.key(), "kept changing or moving while it was read");
      }
      return new ScanCursor(
          scan,
          position,
          rowsLeft,
          CutRow.atStartOf(cut.key()),
          failedTries + 1,
          isShort(reply),
          returned.readingAgain());
    }
    // Pieces that have been handed out must not come again.
    if (scan.pieces()) {
      CutRow rest = cut == null ? null : cut.atAnyInstant();
      return new ScanCursor(scan, position, rowsLeft, rest, failedTries, isShort(reply), returned);
    }
    listener.onDropped().run();
    if (failedTries + 1 == MAX_TRIES_AT_A_ROW) {
      ByteString key = cut == null ? Objects.requireNonNull(position) : cut.key();
      throw tooLarge(key, "is large, and kept changing while it was read");
    }
    return new ScanCursor(scan, position, rowsLeft, null, failedTries + 1, isShort(reply), null);
  }

  /** A row that is cut has its replies to itself. */
  private Step afterPiece(List<Row> rows, ScanReply reply, PieceListener listener) {
    Row piece =
        rows.isEmpty()
            ? new Row(cut == null ? reply.getResumeAt() : cut.key(), List.of())
            : rows.get(0);
    listener.accept(piece);
    CutRow row = CutRow.of(cut, piece, reply, !scan.pieces());
    if (row.bytes() > MAX_ROW_BYTES) {
      throw tooLarge(piece.key(), "has over " + (MAX_ROW_BYTES >> 20) + " MB");
    }
    ByteString keyAfter = Scan.keyAfter(piece.key());
    boolean goesOn = reply.hasCut() && (maxColumns() <= 0 || row.columns() < maxColumns());
    ReturnedCells next = returned == null ? null : returned.after(piece, !goesOn);
    List<Row> pieces = scan.pieces() ? newIn(rows) : List.of();
    if (goesOn) {
      ByteString atRow = scan.reversed() ? keyAfter : piece.key();
      int tries = pieces.isEmpty() ? failedTries : 0;
      return new Step(
          pieces, new ScanCursor(scan, atRow, rowsLeft, row, tries, isShort(reply), next));
    }
    boolean hasCells = row.last() != null;
    return new Step(
        scan.pieces() ? pieces : hasCells ? List.of(row.whole()) : rows,
        passing(hasCells ? 1 : 0, scan.reversed() ? piece.key() : keyAfter, reply));
  }

  private List<Row> newIn(List<Row> piece) {
    if (returned == null || piece.isEmpty()) {
      return piece;
    }
    List<Cell> cells = returned.newIn(piece.get(0));
    return cells.isEmpty() ? List.of() : List.of(new Row(piece.get(0).key(), cells));
  }

  /** The empty key is the table's far end, in either direction. */
  private ScanCursor passing(int rows, ByteString next, ScanReply reply) {
    ByteString first =
        rowsLeft == rows || next.isEmpty() ? null : firstWanted(scan, leftFrom(next));
    return new ScanCursor(
        scan,
        first,
        rowsLeft - rows,
        null,
        0,
        isShort(reply),
        returned == null ? null : ReturnedCells.NONE);
  }

  /** Measuring a page costs half as much as parsing it, and after the last nobody asks. */
  private boolean isShort(ScanReply reply) {
    int rows = reply.getRowsCount() + reply.getPackedCount();
    boolean isLast = rows == rowsLeft && !reply.hasCut();
    return !isLast && rows < SHORT_PAGE_ROWS && reply.getSerializedSize() < SHORT_PAGE_BYTES;
  }

  private static RefloatException tooLarge(ByteString key, String why) {
    return new RefloatException(
        RefloatException.Code.ROW_TOO_LARGE,
        RefloatException.Effect.NONE,
        "row '%s' %s: select fewer columns, or scan it in pieces"
            .formatted(key.toStringUtf8(), why));
  }

  private RowRange leftFrom(ByteString key) {
    return scan.reversed() ? new RowRange(scan.start(), key) : new RowRange(key, scan.end());
  }

  private static @Nullable ByteString firstWanted(Scan scan, RowRange left) {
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
