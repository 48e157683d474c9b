package io.refloat.hdfs.log;

import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSInputStream;

/** Reads a segment's batches in order, as far as the file went when it was last opened. */
final class SegmentScanner {
  private static final int READ_BYTES = 2 << 20;

  private final DFSClient client;
  private final SegmentFile segment;
  private DFSInputStream stream;

  /** The bytes from {@link #offset} on that have been fetched. */
  private ByteBuffer fetched = ByteBuffer.allocate(0);

  private long offset;
  private long nextEntry;

  SegmentScanner(DFSClient client, SegmentFile segment) throws IOException {
    this.client = client;
    this.segment = segment;
    this.stream = client.open(segment.path());
    this.nextEntry = segment.first();
  }

  /** The number after the last entry of a closed segment. A torn batch was never acknowledged. */
  static long endOf(DFSClient client, SegmentFile segment) throws IOException {
    if (segment.bytes() == 0) {
      // It began with a synced mark. HDFS drops a block that no DataNode in reach admits to having.
      throw new StorageException(Reason.CORRUPT, "HDFS has lost the segment " + segment.name());
    }
    var scanner = new SegmentScanner(client, segment);
    while (scanner.next(Long.MAX_VALUE).isPresent()) {
      // Only the count is wanted.
    }
    return scanner.nextEntry;
  }

  SegmentFile segment() {
    return segment;
  }

  /** Learns how far the file goes now. */
  void reopen() throws IOException {
    stream = client.open(segment.path());
    fetched = ByteBuffer.allocate(0);
  }

  /**
   * The next batch with entries, if they are below {@code certain} or are known to have been
   * acknowledged. That a DataNode shows a batch is not enough, as a fence may read only the others.
   * But a single byte after it is.
   */
  Optional<LogBatch> next(long certain) throws IOException {
    while (fetch(LogBatch.HEADER_BYTES)) {
      int size = LogBatch.sizeOfNext(fetched);
      boolean followed = offset + size < stream.getFileLength();
      if (!(followed || nextEntry < certain) || !fetch(size)) {
        break;
      }
      LogBatch batch = LogBatch.decode(fetched.duplicate());
      if (!batch.entries().isEmpty() && batch.first() != nextEntry) {
        throw new StorageException(
            Reason.CORRUPT,
            "%s has entry %d where %d was due".formatted(segment.name(), batch.first(), nextEntry));
      }
      fetched.position(fetched.position() + size);
      offset += size;
      if (!batch.entries().isEmpty()) {
        nextEntry = batch.end();
        return Optional.of(batch);
      }
    }
    return Optional.empty();
  }

  /** Whether the file has {@code count} more bytes, which are then in {@link #fetched}. */
  private boolean fetch(int count) throws IOException {
    long left = stream.getFileLength() - offset;
    if (left < count) {
      return false;
    }
    int have = fetched.remaining();
    if (have < count) {
      var bytes = new byte[(int) Math.min(left, Math.max(count, READ_BYTES))];
      fetched.get(fetched.position(), bytes, 0, have);
      stream.readFully(offset + have, bytes, have, bytes.length - have);
      fetched = ByteBuffer.wrap(bytes);
    }
    return true;
  }
}
