package io.refloat.hdfs.log;

import io.refloat.hdfs.names.HdfsTree;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The entries that share a sync, of which the first has the number {@code first}. A segment is a
 * row of these, each written only once the one before was acknowledged.
 *
 * <pre>
 * checksum of the header (4)  size (4)  first (8)  count (4)  { length (4)  entry }  zeros
 * </pre>
 *
 * The zeros fill the last of HDFS's checksummed chunks. Otherwise the next batch would rewrite that
 * chunk's checksum, and after a power cut in between, a DataNode would drop the whole chunk with
 * the acknowledged bytes in it. The entries themselves are under HDFS's checksums.
 */
record LogBatch(long first, List<byte[]> entries) {
  static final int HEADER_BYTES = 20;

  /** Holds nothing, and shows that all before it was acknowledged. */
  static final LogBatch MARK = new LogBatch(0, List.of());

  long end() {
    return first + entries.size();
  }

  byte[] encode() {
    int used = HEADER_BYTES + entries.stream().mapToInt(it -> Integer.BYTES + it.length).sum();
    var out = ByteBuffer.allocate(Math.ceilDiv(used, HdfsTree.CHUNK_BYTES) * HdfsTree.CHUNK_BYTES);
    out.putInt(0).putInt(out.capacity()).putLong(first).putInt(entries.size());
    entries.forEach(entry -> out.putInt(entry.length).put(entry));
    return out.putInt(0, checksum(out, 0)).array();
  }

  static boolean isHeaderNext(ByteBuffer in) {
    return in.getInt(in.position()) == checksum(in, in.position());
  }

  /** The {@link #end} of the batch whose header is next in {@code in}. */
  static long endOfNext(ByteBuffer in) {
    int first = in.position() + 2 * Integer.BYTES;
    return in.getLong(first) + in.getInt(first + Long.BYTES);
  }

  /** The size of the batch whose header is next in {@code in}. */
  static int sizeOfNext(ByteBuffer in) {
    if (!isHeaderNext(in)) {
      throw new StorageException(Reason.CORRUPT, "a segment of a log has a damaged header");
    }
    return in.getInt(in.position() + Integer.BYTES);
  }

  /** Takes the next batch, which must be whole, from {@code in}. */
  static LogBatch decode(ByteBuffer in) {
    int end = in.position() + sizeOfNext(in);
    long first = in.position(in.position() + 2 * Integer.BYTES).getLong();
    var entries = new ArrayList<byte[]>();
    for (int left = in.getInt(); left > 0; left--) {
      var entry = new byte[in.getInt()];
      in.get(entry);
      entries.add(entry);
    }
    in.position(end);
    return new LogBatch(first, entries);
  }

  private static int checksum(ByteBuffer buffer, int start) {
    var crc = new CRC32C();
    crc.update(buffer.slice(start + Integer.BYTES, HEADER_BYTES - Integer.BYTES));
    return (int) crc.getValue();
  }
}
