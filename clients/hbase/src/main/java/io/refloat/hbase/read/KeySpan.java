package io.refloat.hbase.read;

import static io.refloat.hbase.mapping.KeyValues.wrap;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.apache.hadoop.hbase.client.Scan;

/**
 * The keys that a scan has left: from {@code low} up to {@code high}, which is no bound if empty.
 */
record KeySpan(ByteString low, ByteString high, boolean reversed) {
  static KeySpan of(Scan scan) {
    return scan.isReversed()
        ? new KeySpan(
            bound(scan.getStopRow(), !scan.includeStopRow()),
            bound(scan.getStartRow(), scan.includeStartRow()),
            true)
        : new KeySpan(
            bound(scan.getStartRow(), !scan.includeStartRow()),
            bound(scan.getStopRow(), scan.includeStopRow()),
            false);
  }

  /** HBase's empty key is no bound, whether or not it is included. */
  static ByteString bound(byte[] key, boolean past) {
    return wrap(pastIf(past && key.length > 0, key));
  }

  /** A copy of the key, or the first key after it. */
  static byte[] pastIf(boolean past, byte[] key) {
    return Arrays.copyOf(key, past ? key.length + 1 : key.length);
  }

  boolean isEmpty() {
    return !isBelowHigh(low);
  }

  /** Whether the key is yet to come, or lies beyond the far end. */
  boolean hasNotPassed(ByteString key) {
    return reversed ? isBelowHigh(key) : compare(low, key) <= 0;
  }

  /** What is left from this row on. It never goes back. */
  KeySpan from(byte[] row) {
    return at(wrap(pastIf(reversed, row)));
  }

  /** The part that a scan has passed once it has come to this row, which is in it. */
  KeySpan through(byte[] row) {
    return reversed
        ? new KeySpan(wrap(row), high, true)
        : new KeySpan(low, wrap(pastIf(true, row)), false);
  }

  KeySpan after(byte[] row) {
    return at(wrap(pastIf(!reversed, row)));
  }

  /** What is left at a position of Refloat's scanner, which in reverse is an end. */
  KeySpan at(ByteString position) {
    if (reversed) {
      return isBelowHigh(position) ? new KeySpan(low, position, true) : this;
    }
    return compare(position, low) > 0 ? new KeySpan(position, high, false) : this;
  }

  io.refloat.client.Scan toScan() {
    var scan = io.refloat.client.Scan.range(low, high);
    return reversed ? scan.inReverse() : scan;
  }

  private boolean isBelowHigh(ByteString key) {
    return high.isEmpty() || compare(key, high) < 0;
  }

  private static int compare(ByteString one, ByteString other) {
    return ByteString.unsignedLexicographicalComparator().compare(one, other);
  }
}
