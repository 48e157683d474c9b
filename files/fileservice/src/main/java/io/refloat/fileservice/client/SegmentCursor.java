package io.refloat.fileservice.client;

import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.Frames;
import io.refloat.protocol.files.Segment;
import org.jspecify.annotations.Nullable;

/** Reads some entries of one segment, as far as is known to be safe, and one read ahead. */
final class SegmentCursor {
  private final NodeDirectory nodes;
  private final CopyLocations locations;
  private final long from;
  private final long end;
  private Segment segment;
  private FrameRange safe;
  private long offset;
  private long number;
  private @Nullable HedgedRead ahead;

  /** It may yield entries below {@code from}, but none from {@code end} on. */
  SegmentCursor(
      NodeDirectory nodes, CopyLocations locations, FrameRange safe, long from, long end) {
    this.nodes = nodes;
    this.locations = locations;
    this.segment = locations.known();
    this.safe = safe;
    this.from = from;
    this.end = end;
    this.number = safe.first();
  }

  Segment segment() {
    return segment;
  }

  boolean hasMore() {
    return number < Math.min(safe.end(), end);
  }

  /** Takes in that the same segment has grown, been sealed or been repaired. */
  void update(Segment now, FrameRange safeNow) {
    segment = now;
    locations.update(now);
    safe = safeNow;
  }

  /** The next frames. After a failure it may be called again. */
  Frames next() {
    HedgedRead pending = ahead != null ? ahead : startRead();
    ahead = null;
    HedgedRead.Found found = pending.await();
    offset = found.offset() + found.frames().range().length();
    number = found.frames().range().end();
    if (hasMore()) {
      ahead = startRead();
    }
    return found.frames();
  }

  private HedgedRead startRead() {
    return new HedgedRead(
        nodes,
        locations,
        new HedgedRead.Part(
            offset, safe.length(), number, Math.max(number, from), Math.min(safe.end(), end)));
  }
}
