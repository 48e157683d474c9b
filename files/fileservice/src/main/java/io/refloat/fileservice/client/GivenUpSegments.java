package io.refloat.fileservice.client;

import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StoragePath;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The segments of logs that were lost when an operator gave those logs up. The catalog's own list
 * is in memory, and lacks a segment for a while after any of its nodes, or the leader, restarts.
 *
 * <p>The catalog has a counter for each such segment, which is then above 0.
 */
record GivenUpSegments(NamespaceClient names) {
  void record(Map<String, List<Segment>> lostByPath, LongSupplier callers) {
    lostByPath.forEach(
        (path, segments) -> {
          if (names.lookUp(new StoragePath(path)).hasLog()) {
            segments.forEach(it -> names.advanceGeneration(counterOf(it), 0, callers.getAsLong()));
          }
        });
  }

  boolean contains(Segment segment) {
    return names.generation(counterOf(segment)) > 0;
  }

  private static String counterOf(Segment segment) {
    return "given-up/segment/" + SegmentId.of(segment.getId());
  }
}
