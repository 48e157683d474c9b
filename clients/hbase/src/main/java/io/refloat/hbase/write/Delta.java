package io.refloat.hbase.write;

import com.google.protobuf.ByteString;
import io.refloat.hbase.mapping.KeyValues;
import java.io.IOException;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * What an increment or an append does to one column.
 *
 * @param times where to look for the version that it adds to
 * @param isReturned whether the application wants the new cell
 */
record Delta(Cell cell, boolean appends, TimeRange times, boolean isReturned) {
  QualifiedColumn column() {
    return QualifiedColumn.of(cell);
  }

  /** Whether it is as servers do it: on the newest version, and at their time. */
  boolean isPlain() {
    return times.isAllTime() && cell.getTimestamp() == HConstants.LATEST_TIMESTAMP;
  }

  ByteString value() {
    return KeyValues.valueOf(cell);
  }

  long amount() throws IOException {
    return counterIn(value());
  }

  ByteString addedTo(ByteString old) throws IOException {
    return appends ? old.concat(value()) : bytesOf(counterIn(old) + amount());
  }

  static ByteString bytesOf(long counter) {
    return KeyValues.wrap(Bytes.toBytes(counter));
  }

  private static long counterIn(ByteString value) throws IOException {
    if (value.size() != Long.BYTES) {
      throw new DoNotRetryIOException("a counter has 8 bytes, and this cell has " + value.size());
    }
    return value.asReadOnlyByteBuffer().getLong();
  }
}
