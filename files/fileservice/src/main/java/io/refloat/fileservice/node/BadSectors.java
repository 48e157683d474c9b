package io.refloat.fileservice.node;

import com.google.common.collect.Maps;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.SegmentId;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells an error of the disk that stays from one that may pass. Only the first may be given up, and
 * neither is evidence for a seal: journal/bugs/unreadable-copy-gave-no-answer.md. Thread-safe.
 */
final class BadSectors {
  /** Longer than any caller pauses between its tries. */
  private static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(30);

  private record Failures(Map<Long, Long> firstNanosByPage, long lastNanos) {}

  private final Environment environment;
  private final Duration limit;
  private final CopyFolder folder;
  private final Map<SegmentId, Failures> known = new ConcurrentHashMap<>();

  BadSectors(Environment environment, Timeouts timeouts, CopyFolder folder) {
    this.environment = environment;
    this.limit = timeouts.badSector();
    this.folder = folder;
  }

  /**
   * The frames of a copy that verify, by where each unbroken piece begins. Fails as {@code
   * UNAVAILABLE} if a page that has not been unreadable for long may hold more.
   */
  SortedMap<Long, FrameRange> remainsOf(SegmentId segment, CopyFile file, long end)
      throws IOException {
    SortedMap<Long, FrameRange> pieces = file.passingErrors().remains(end);
    requireLasting(segment, file.unreadablePages());
    return pieces;
  }

  /** After a failed read: throws {@code DATA_LOSS} if the copy has bad sectors that stay. */
  void blame(SegmentId segment) throws IOException {
    try (CopyFile file = folder.openToRead(segment)) {
      var _ = remainsOf(segment, file, Long.MAX_VALUE);
      if (!file.unreadablePages().isEmpty()) {
        throw FileNodeErrors.unreadable(segment, file.unreadablePages().first());
      }
    }
  }

  /** A page that has been read since it failed begins anew. */
  private void requireLasting(SegmentId segment, Set<Long> pages) {
    long now = environment.nanos();
    known.values().removeIf(it -> now - it.lastNanos > FORGOTTEN_AFTER.toNanos());
    Failures before = known.getOrDefault(segment, new Failures(Map.of(), now));
    Map<Long, Long> since =
        Maps.toMap(pages, page -> before.firstNanosByPage.getOrDefault(page, now));
    if (since.isEmpty()) {
      known.remove(segment);
    } else {
      known.put(segment, new Failures(since, now));
    }
    if (since.values().stream().anyMatch(first -> now - first < limit.toNanos())) {
      throw FileNodeErrors.unavailable(
          "the disk fails to read segment " + segment + ", which may pass");
    }
  }
}
