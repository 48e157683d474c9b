package io.refloat.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Some rows of a scan, and the way to those after them. A page never changes, and is safe to share.
 * Asking it for the next moves nothing, so after a failure, or a wait that was given up, ask again:
 * that joins the same fetch, or goes on where a failed one stood, and gives the same rows.
 *
 * <p>A page keeps its own rows and, once they were asked for, those of the next. It keeps no more.
 */
public final class Page {
  private final List<Row> rows;
  private final PageFetch next;

  Page(List<Row> rows, PageFetch next) {
    this.rows = rows;
    this.next = next;
  }

  /**
   * Empty only at the end, unless the scan is {@linkplain Scanner#withEmptyPages told otherwise}.
   */
  public List<Row> rows() {
    return rows;
  }

  /** Whether it is known that no rows follow. The next page of the last is empty, and is last. */
  public boolean isLast() {
    return position().isEmpty();
  }

  /**
   * The key from which a new scan can go on after this page: its start, or in a reversed scan its
   * end. It is empty for the last page. Amid a row that comes in pieces, it includes that row.
   */
  public Optional<ByteString> position() {
    return next.start();
  }

  /** Waits for the next page. If that is full, the server goes on to read the one after it. */
  public Page next() {
    return next.await();
  }

  public CompletableFuture<Page> nextAsync() {
    return next.offer();
  }

  PageFetch rest() {
    return next;
  }
}
