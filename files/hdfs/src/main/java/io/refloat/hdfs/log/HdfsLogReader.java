package io.refloat.hdfs.log;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsCall;
import io.refloat.storage.FencedLog;
import io.refloat.storage.LogReader;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hdfs.DFSClient;
import org.jspecify.annotations.Nullable;

/** Reads a span, or follows a log. HDFS tells nobody that a file has grown, so a follower polls. */
public final class HdfsLogReader implements LogReader {
  private static final Duration POLL = Duration.ofMillis(25);
  private static final long UNKNOWN = Long.MAX_VALUE;
  private static final int BYTES_PER_CALL = 1 << 20;

  private final HdfsFence fence;
  private final LogDirectory directory;
  private final DFSClient client;
  private final Environment environment;
  private long next;
  private long end;

  /** As last listed, or empty to have them listed again. */
  private List<SegmentFile> segments = List.of();

  private @Nullable SegmentScanner scanner;

  private HdfsLogReader(HdfsFence fence, long from, long end) {
    this.fence = fence;
    this.directory = fence.directory();
    this.client = directory.tree().client();
    this.environment = fence.environment();
    this.next = from;
    this.end = end;
  }

  /** Reads the log of {@code fence}, which it uses only to finish what another has begun. */
  public static LogReader from(HdfsFence fence, long from) {
    return new HdfsLogReader(fence, from, UNKNOWN);
  }

  public static LogReader of(HdfsFence fence, FencedLog.Span span) {
    return new HdfsLogReader(fence, span.first(), span.end());
  }

  @Override
  public Next next(Duration wait) {
    long start = environment.nanos();
    return HdfsCall.about(
        directory.name(),
        () -> {
          Next found = look();
          while (found instanceof Idle && environment.since(start).compareTo(wait) < 0) {
            environment.sleep(POLL);
            found = look();
          }
          return found;
        });
  }

  @Override
  public void close() {
    scanner = null;
  }

  private Next look() throws IOException, InterruptedException {
    try {
      Next found = segments.isEmpty() ? new Idle() : read();
      if (found instanceof Idle) {
        refresh();
        found = read();
      }
      if (found instanceof Idle && next < certain()) {
        found = readWhatMustBeThere();
      }
      return found;
    } catch (IOException | StorageException e) {
      // The scanner may be past entries that the caller has not had. A segment that has gone shows
      // as trimmed or deleted in the next listing.
      scanner = null;
      segments = List.of();
      if (e instanceof IOException failure && HdfsCall.isAbsence(failure)) {
        refresh();
        requireNotTrimmed();
      }
      throw e;
    }
  }

  private void refresh() throws IOException, InterruptedException {
    LogDirectory.Listing listing = directory.list();
    if (listing.fenced() && end == UNKNOWN) {
      // The fence may not have finished, and whoever began it may be dead.
      end = fence.fence().end();
      listing = directory.list();
    }
    segments = listing.segments();
    if (scanner != null && scanner.segment().inode() == inodeOfCurrent()) {
      scanner.reopen();
    }
  }

  /** What the scanner has to give, without asking whether there is more by now. */
  private Next read() throws IOException {
    requireNotTrimmed();
    if (next >= end) {
      return new End();
    }
    if (segments.isEmpty()) {
      return new Idle();
    }
    int index = indexOfCurrent();
    if (scanner == null || scanner.segment().inode() != inodeOfCurrent()) {
      scanner = new SegmentScanner(client, segments.get(index));
    }
    long until = index + 1 < segments.size() ? Math.min(end, segments.get(index + 1).first()) : end;
    List<byte[]> entries = scan(scanner, until);
    next += entries.size();
    return entries.isEmpty() ? new Idle() : new Entries(next - entries.size(), entries);
  }

  private List<byte[]> scan(SegmentScanner from, long until) throws IOException {
    var entries = new ArrayList<byte[]>();
    for (long bytes = 0; bytes < BYTES_PER_CALL && next + entries.size() < until; ) {
      Optional<LogBatch> batch = from.next(certain());
      if (batch.isEmpty()) {
        break;
      }
      long first = batch.get().first();
      for (long n = Math.max(first, next); n < Math.min(batch.get().end(), until); n++) {
        entries.add(batch.get().entries().get((int) (n - first)));
        bytes += Integer.BYTES + entries.getLast().length;
      }
    }
    return entries;
  }

  /** A closed file that lacks an acknowledged entry is damaged. An open one may only lag. */
  private Next readWhatMustBeThere() throws IOException, InterruptedException {
    boolean closed =
        segments.isEmpty() || client.isFileClosed(segments.get(indexOfCurrent()).path());
    refresh();
    Next found = read();
    if (found instanceof Idle) {
      throw new StorageException(
          closed ? Reason.CORRUPT : Reason.UNAVAILABLE, directory.name() + " lacks entry " + next);
    }
    return found;
  }

  /** The entries below this are in the log for good. */
  private long certain() {
    if (end != UNKNOWN) {
      return end;
    }
    return segments.isEmpty() ? 0 : segments.getLast().first();
  }

  private void requireNotTrimmed() {
    if (!segments.isEmpty() && next < segments.getFirst().first()) {
      throw new StorageException(
          Reason.TRIMMED, "entry %d of %s has been trimmed".formatted(next, directory.name()));
    }
  }

  private long inodeOfCurrent() {
    return segments.isEmpty() ? -1 : segments.get(indexOfCurrent()).inode();
  }

  /** Of the last segment that begins at or before the next entry. */
  private int indexOfCurrent() {
    int index = segments.size() - 1;
    while (index > 0 && segments.get(index).first() > next) {
      index--;
    }
    return index;
  }
}
