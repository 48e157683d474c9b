package io.refloat.fileservice.client;

import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.Frames;
import io.refloat.protocol.files.Segment;
import org.jspecify.annotations.Nullable;

/** Reads one segment from its start, as far as is known to be safe, and one read ahead. */
final class SegmentCursor {
  private final NodeDirectory nodes;
  private Segment segment;
  private FrameRange safe;
  private FrameRange read = FrameRange.EMPTY;
  private @Nullable HedgedRead ahead;

  SegmentCursor(NodeDirectory nodes, Segment segment, FrameRange safe) {
    this.nodes = nodes;
    this.segment = segment;
    this.safe = safe;
  }

  Segment segment() {
    return segment;
  }

  boolean hasMore() {
    return read.length() < safe.length();
  }

  /** Takes in that the same segment has grown, been sealed or been repaired. */
  void update(Segment now, FrameRange safeNow) {
    segment = now;
    safe = safeNow;
  }

  /** The next frames. After a failure it may be called again. */
  Frames next() {
    HedgedRead pending = ahead != null ? ahead : startRead();
    ahead = null;
    Frames frames = pending.await();
    read = read.plus(frames.range());
    if (hasMore()) {
      ahead = startRead();
    }
    return frames;
  }

  private HedgedRead startRead() {
    long number = read.isEmpty() ? safe.first() : read.end();
    return new HedgedRead(
        nodes, segment, new HedgedRead.Part(read.length(), safe.length(), number));
  }
}
