package io.refloat.fileservice.repair;

import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.NamespaceEntry;
import io.refloat.fileservice.catalog.state.StoredSegment;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass over all sealed segments, in steps that are short enough not to hold up the catalog. It
 * sees every segment that is there from its start to its end.
 */
final class SegmentScan {
  private static final int NAMES_UNDER_ONE_LOCK = 500;
  private static final int LOCKS_IN_A_STEP = 100;

  private final Namespace namespace;
  private @Nullable String after = "";

  SegmentScan(Namespace namespace) {
    this.namespace = namespace;
  }

  boolean isOver() {
    return after == null;
  }

  void advance(Consumer<Sealed> visitor) {
    for (int i = 0; i < LOCKS_IN_A_STEP && after != null; i++) {
      List<Map.Entry<String, NamespaceEntry>> page =
          namespace.list("", after, NAMES_UNDER_ONE_LOCK);
      after = page.size() < NAMES_UNDER_ONE_LOCK ? null : page.getLast().getKey();
      for (Map.Entry<String, NamespaceEntry> named : page) {
        for (StoredSegment segment : named.getValue().segments()) {
          if (segment instanceof Sealed sealed) {
            visitor.accept(sealed);
          }
        }
      }
    }
  }
}
