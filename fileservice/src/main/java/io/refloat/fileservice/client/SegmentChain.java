package io.refloat.fileservice.client;

import io.refloat.fileservice.segment.FrameRange;
import io.refloat.protocol.files.Log;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FencedLog;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A log's segments, as the catalog listed them at one moment. They are ordered by their entries'
 * numbers, never by when they were registered; where two overlap they hold the same entries.
 */
record SegmentChain(StoragePath path, Log log) {
  LogRef ref() {
    return new LogRef(path, log.getId());
  }

  List<Segment> open() {
    return log.getSegmentsList().stream().filter(segment -> !segment.hasSealed()).toList();
  }

  /** Whether nothing can change any more. */
  boolean isFinal() {
    return log.getFenced() && open().isEmpty();
  }

  /** The sealed segment that has this entry, and the most after it. */
  Optional<Segment> sealedWith(long entry) {
    return log.getSegmentsList().stream()
        .filter(segment -> framesOf(segment).contains(entry))
        .max(Comparator.comparingLong(segment -> framesOf(segment).end()));
  }

  /**
   * What a final chain holds. A gap cannot come of any fault in the model, and is {@code CORRUPT}.
   */
  FencedLog toFencedLog() {
    List<FrameRange> ranges =
        log.getSegmentsList().stream()
            .map(SegmentChain::framesOf)
            .sorted(
                Comparator.comparingLong(FrameRange::first)
                    .thenComparingLong(FrameRange::end)
                    .thenComparingLong(FrameRange::length))
            .toList();
    var spans = new ArrayList<FencedLog.Span>();
    long end = log.getFirst();
    for (FrameRange range : ranges) {
      if (range.first() > end) {
        throw new StorageException(
            Reason.CORRUPT, ref() + " lacks the entries from " + end + " to " + range.first());
      }
      if (range.end() > end) {
        double share = (double) (range.end() - end) / (range.end() - range.first());
        spans.add(new FencedLog.Span(end, range.end(), (long) Math.ceil(share * range.length())));
        end = range.end();
      }
    }
    return new FencedLog(log.getFirst(), end, spans);
  }

  static FrameRange framesOf(Segment segment) {
    return FrameRange.of(segment.getSealed());
  }
}
