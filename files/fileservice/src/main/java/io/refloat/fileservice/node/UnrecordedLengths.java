package io.refloat.fileservice.node;

import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.HeldCopy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How much of each log's segment on this node has been acknowledged, for as long as the catalog has
 * no durable record of that. Thread-safe.
 */
final class UnrecordedLengths {
  /** Far more than a node has open. Any others wait for a later heartbeat. */
  private static final int MOST_IN_A_HEARTBEAT = 10_000;

  private final Map<SegmentId, Long> lengths = new ConcurrentHashMap<>();

  void put(SegmentId segment, long length) {
    lengths.put(segment, length);
  }

  List<HeldCopy> toReport() {
    return lengths.entrySet().stream()
        .limit(MOST_IN_A_HEARTBEAT)
        .map(it -> FileNodeHeartbeats.heldCopy(it.getKey(), it.getValue()))
        .toList();
  }

  /** A segment that has grown since the report stays. */
  void markRecorded(List<HeldCopy> reports) {
    reports.forEach(it -> lengths.remove(SegmentId.of(it.getSegment()), it.getLength()));
  }
}
