package io.refloat.client;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Queue;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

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
  private final boolean reversed;
  private Queue<Row> fetched = new ArrayDeque<>();
  private PageFetch rest;

  Scanner(PageFetch.Source source, Scan scan) {
    reversed = scan.reversed();
    rest = new PageFetch(source, PageFetch.AfterNoRows.GO_ON, ScanCursor.atStartOf(scan));
  }

  /**
   * The first page of the rows that no iterator has returned, which leads to the others. Only an
   * iterator moves the scanner, so asking again gives the same rows.
   */
  public Page firstPage() {
    return fetched.isEmpty() ? rest.await() : new Page(List.copyOf(fetched), rest);
  }

  /** Like {@link #firstPage}. Giving up the future, or a wait for it, loses nothing. */
  public CompletableFuture<Page> firstPageAsync() {
    return fetched.isEmpty() ? rest.offer() : CompletableFuture.completedFuture(firstPage());
  }

  /**
   * Has each stretch with no rows make an empty page, so that a caller can follow the {@linkplain
   * Page#position position}. Returns this one.
   */
  public Scanner withEmptyPages() {
    rest = rest.with(PageFetch.AfterNoRows.END_THE_PAGE);
    return this;
  }

  /**
   * Has all the {@linkplain Scan#inPieces pieces} of a row show one instant. If its server loses
   * the first piece's, the row is read again, and goes on if it still begins with the cells that
   * were returned. Otherwise the scan fails with {@code ABORTED}. Call it before reading. Returns
   * this one.
   */
  public Scanner withEachRowAtOneInstant() {
    rest = rest.keepingInstants();
    return this;
  }

  /**
   * The start of what no iterator has returned, or in a reversed scan its end; empty at the end, or
   * at the scan's limit.
   */
  public Optional<ByteString> position() {
    Row next = fetched.peek();
    if (next == null) {
      return rest.start();
    }
    return Optional.of(reversed ? Scan.keyAfter(next.key()) : next.key());
  }

  /** Continues from where the scanner stands, and blocks for each page. */
  @Override
  public Iterator<Row> iterator() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        while (fetched.isEmpty() && rest.start().isPresent()) {
          Page page = rest.await();
          fetched = new ArrayDeque<>(page.rows()); // decodes them, which can fail
          rest = page.rest();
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
}
