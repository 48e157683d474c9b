package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.NodeRecord;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import java.util.List;

/**
 * One step of a segment's repair: {@code target} gets a sound copy from {@code sources}, and the
 * segment is then listed on {@code nodesAfter}. With no sources, the target is listed as it is.
 */
record RepairTask(
    Sealed segment,
    RepairPriority urgency,
    NodeRecord target,
    List<NodeRecord> sources,
    List<String> nodesAfter) {
  boolean isInPlace() {
    return nodesAfter.equals(segment.nodes());
  }
}
