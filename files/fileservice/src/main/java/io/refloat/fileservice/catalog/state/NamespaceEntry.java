package io.refloat.fileservice.catalog.state;

import io.refloat.fileservice.catalog.state.StoredSegment.Open;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import java.util.List;
import java.util.function.UnaryOperator;

/** What a name stands for. */
public sealed interface NamespaceEntry {
  SegmentId id();

  List<StoredSegment> segments();

  /** An immutable file, which is one segment. */
  record StoredFile(Sealed content) implements NamespaceEntry {
    @Override
    public SegmentId id() {
      return content.id();
    }

    @Override
    public List<StoredSegment> segments() {
      return List.of(content);
    }
  }

  /** A log, whose entries below {@code first} are trimmed. */
  record StoredLog(SegmentId id, boolean fenced, long first, List<StoredSegment> segments)
      implements NamespaceEntry {
    public List<Open> openSegments() {
      return segments.stream().filter(Open.class::isInstance).map(Open.class::cast).toList();
    }

    StoredLog with(List<StoredSegment> otherSegments) {
      return new StoredLog(id, fenced, first, List.copyOf(otherSegments));
    }

    StoredLog changing(UnaryOperator<StoredSegment> change) {
      return with(segments.stream().map(change).toList());
    }

    StoredLog fence() {
      return new StoredLog(id, true, first, segments);
    }

    /** Drops the sealed segments that hold nothing from {@code before} on. */
    StoredLog trim(long before) {
      long newFirst = Math.max(first, before);
      List<StoredSegment> kept =
          segments.stream()
              .filter(
                  segment ->
                      !(segment instanceof Sealed sealed)
                          || (!sealed.frames().isEmpty() && sealed.frames().end() > newFirst))
              .toList();
      return new StoredLog(id, fenced, newFirst, kept);
    }
  }
}
