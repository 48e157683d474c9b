package io.refloat.hbase.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Scan;
import org.jspecify.annotations.Nullable;

/** Makes results of a scan's cells: whole rows, or the parts that the scan asks for or allows. */
final class ResultQueue {
  private final int mostCells;
  private final long enoughBytes;
  private final Queue<Result> ready = new ArrayDeque<>();

  /** The part that is being filled. It is handed out once it is known whether its row goes on. */
  private final List<Cell> part = new ArrayList<>();

  private long bytesOfPart;

  ResultQueue(Scan scan) {
    mostCells = scan.getBatch() > 0 ? scan.getBatch() : Integer.MAX_VALUE;
    if (!scan.getAllowPartialResults() || needsWholeRows(scan)) {
      enoughBytes = Long.MAX_VALUE;
    } else {
      enoughBytes =
          scan.getMaxResultSize() > 0
              ? scan.getMaxResultSize()
              : HConstants.DEFAULT_HBASE_CLIENT_SCANNER_MAX_RESULT_SIZE;
    }
  }

  static boolean needsWholeRows(Scan scan) {
    return scan.hasFilter() && scan.getFilter().hasFilterRow();
  }

  boolean cutsRows() {
    return mostCells < Integer.MAX_VALUE || enoughBytes < Long.MAX_VALUE;
  }

  /** Takes the next cells of a row. Returns whether they ended one that had any. */
  boolean add(List<Cell> cells, boolean endsRow) {
    if (!cutsRows()) {
      return !cells.isEmpty() && ready.add(Result.create(cells));
    }
    for (Cell cell : cells) {
      if (part.size() == mostCells || bytesOfPart >= enoughBytes) {
        handOut(true);
      }
      part.add(cell);
      bytesOfPart += cell.heapSize();
    }
    if (!endsRow || part.isEmpty()) {
      return false;
    }
    handOut(false);
    return true;
  }

  @Nullable Result poll() {
    return ready.poll();
  }

  boolean isEmpty() {
    return ready.isEmpty();
  }

  private void handOut(boolean rowGoesOn) {
    ready.add(Result.create(part, null, false, rowGoesOn));
    part.clear();
    bytesOfPart = 0;
  }
}
