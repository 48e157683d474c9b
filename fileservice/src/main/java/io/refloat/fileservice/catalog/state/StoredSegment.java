package io.refloat.fileservice.catalog.state;

import java.util.List;

/** A file's bytes, or a part of a log's, and the file nodes that hold them. */
public sealed interface StoredSegment {
  EntryId id();

  List<String> nodes();

  /**
   * A segment that its writer may still append to.
   *
   * @param tokens one for each of {@code nodes}
   * @param abandoned whether one of the nodes has restarted, so that no append can succeed any more
   */
  record Open(EntryId id, List<String> nodes, List<Long> tokens, boolean abandoned)
      implements StoredSegment {
    Open abandon() {
      return new Open(id, nodes, tokens, true);
    }
  }

  /**
   * A segment of {@code length} bytes, which hold the frames from {@code first} up to {@code end}.
   */
  record Sealed(EntryId id, List<String> nodes, long length, long first, long end)
      implements StoredSegment {
    Sealed on(List<String> otherNodes) {
      return new Sealed(id, otherNodes, length, first, end);
    }
  }
}
