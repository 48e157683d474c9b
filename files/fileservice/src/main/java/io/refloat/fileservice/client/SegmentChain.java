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
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * A log's segments, as the catalog listed them at one moment. They are ordered by their entries'
 * numbers, never by when they were registered; where two overlap they hold the same entries.
 */
record SegmentChain(StoragePath path, Log log) {
  private static final Comparator<FrameRange> IN_ORDER =
      Comparator.comparingLong(FrameRange::first)
          .thenComparingLong(FrameRange::end)
          .thenComparingLong(FrameRange::length);

  LogRef ref() {
    return new LogRef(path, log.getId());
  }

  List<Segment> open() {
    return log.getSegmentsList().stream().filter(segment -> !segment.hasSealed()).toList();
  }

  /** Whether it has the segment in that state and on those nodes, however far it has grown. */
  boolean stillHas(Segment segment) {
    return log.getSegmentsList().stream()
        .filter(now -> now.getId().equals(segment.getId()))
        .anyMatch(
            now -> now.equals(segment.toBuilder().setAcknowledged(now.getAcknowledged()).build()));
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
    FencedLog all = sealedPart();
    long end = all.firstMissingFrom(all.first());
    if (end < all.end()) {
      throw new StorageException(Reason.CORRUPT, ref() + " lacks the entries from " + end + " on");
    }
    return all;
  }

  /** What the sealed segments hold. Those that are open may leave gaps. */
  FencedLog sealedPart() {
    return withGaps(log.getFirst(), it -> List.of(framesOf(it)));
  }

  /**
   * What a final chain holds from entry {@code from} on, if only {@code readable} of each segment
   * counts. A segment still has its trimmed entries, until all of them are.
   */
  FencedLog withGaps(long from, Function<Segment, List<FrameRange>> readable) {
    var segments = new ArrayList<Map.Entry<Segment, FrameRange>>();
    for (Segment segment : log.getSegmentsList()) {
      readable.apply(segment).forEach(frames -> segments.add(Map.entry(segment, frames)));
    }
    segments.sort(Map.Entry.comparingByValue(IN_ORDER));
    var spans = new ArrayList<FencedLog.Span>();
    long end = from;
    for (Map.Entry<Segment, FrameRange> each : segments) {
      Segment segment = each.getKey();
      FrameRange range = each.getValue();
      if (range.end() > end) {
        var whole =
            new FencedLog.Span(
                range.first(), range.end(), range.length(), Locators.ofSpan(path, log, segment));
        spans.add(whole.part(Math.max(end, range.first()), range.end()));
        end = range.end();
      }
    }
    long first =
        Math.min(log.getFirst(), spans.isEmpty() ? Long.MAX_VALUE : spans.getFirst().first());
    return new FencedLog(first, Math.max(first, end), spans);
  }

  static FrameRange framesOf(Segment segment) {
    return FrameRange.of(segment.getSealed());
  }
}
