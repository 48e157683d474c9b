package io.refloat.client;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/**
 * Which rows to read: those from {@code start} up to but not including {@code end}, as unsigned
 * bytes. An empty end is unbounded. If {@code reversed}, the same rows come from the highest down.
 */
public record Scan(
    ByteString start,
    ByteString end,
    Cells cells,
    long maxRows,
    boolean pieces,
    boolean reversed,
    Keys keys) {
  public Scan {
    if (maxRows < 1) {
      throw RefloatException.invalid("a scan's limit must be at least 1");
    }
    if (!end.isEmpty() && ByteString.unsignedLexicographicalComparator().compare(start, end) > 0) {
      throw RefloatException.invalid("a scan's start cannot lie after its end");
    }
  }

  public Scan(ByteString start, ByteString end, Cells cells, long maxRows, boolean pieces) {
    this(start, end, cells, maxRows, pieces, false, Keys.ALL);
  }

  public static Scan all() {
    return range(ByteString.EMPTY, ByteString.EMPTY);
  }

  public static Scan range(ByteString start, ByteString end) {
    return new Scan(start, end, Cells.NEWEST, Long.MAX_VALUE, false);
  }

  /** Just this row, which with {@link #inPieces} may be of any size. */
  public static Scan row(ByteString key) {
    return range(RowChange.checkedKey(key), keyAfter(key));
  }

  public static Scan prefix(ByteString prefix) {
    return range(prefix, afterPrefix(prefix));
  }

  public static Scan prefix(String prefix) {
    return prefix(Utf8Text.bytesOf(prefix));
  }

  /** The first key after all that begin with {@code prefix}; empty if there is none. */
  static ByteString afterPrefix(ByteString prefix) {
    byte[] end = prefix.toByteArray();
    int length = end.length;
    while (length > 0 && end[length - 1] == (byte) 0xff) {
      length--;
    }
    if (length > 0) {
      end[length - 1]++;
    }
    return ByteString.copyFrom(Arrays.copyOf(end, length));
  }

  public Scan select(Cells cells) {
    return new Scan(start, end, cells, maxRows, pieces, reversed, keys);
  }

  /** Only those rows of the range, in place of any {@link Keys} given before. */
  public Scan where(Keys keys) {
    return new Scan(start, end, cells, maxRows, pieces, reversed, keys);
  }

  public Scan limit(long maxRows) {
    return new Scan(start, end, cells, maxRows, pieces, reversed, keys);
  }

  /** From the highest key down, so a limit keeps the last rows. A row's cells keep their order. */
  public Scan inReverse() {
    return new Scan(start, end, cells, maxRows, pieces, true, keys);
  }

  /**
   * A row that is too large for one reply, or takes long to filter, comes as several {@link Row}s
   * with the same key, as of the first while the server can do that. If the row changes and its
   * shard then moves or is compacted, <em>the rest is read at a later instant</em>, unless {@link
   * Scanner#withEachRowAtOneInstant} is used. Without this it comes whole and as of one instant, or
   * ends the scan with {@code ROW_TOO_LARGE} if it has over 256 MB.
   */
  public Scan inPieces() {
    return new Scan(start, end, cells, maxRows, true, reversed, keys);
  }

  static ByteString keyAfter(ByteString key) {
    return key.concat(ByteString.copyFrom(new byte[1]));
  }
}
