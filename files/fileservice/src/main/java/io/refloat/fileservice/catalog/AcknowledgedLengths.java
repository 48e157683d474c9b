package io.refloat.fileservice.catalog;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.StoredSegment.Open;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.HeldCopy;
import io.refloat.protocol.files.group.Command;
import io.refloat.protocol.files.group.RecordAcknowledged;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Records how much of each open segment has been acknowledged, so that copies which all went back
 * in time do not pass for a shorter log. File nodes report that in their heartbeats, and one
 * command records it for all logs. No append waits for this. The reasons and the cost are in
 * journal/bug-two-old-disks-look-like-a-shorter-log.md.
 */
final class AcknowledgedLengths {
  /** Twice this, the writer's 50 ms and a commit make a quarter of a second. */
  private static final long SHORTEST_GAP_MILLIS = 75;

  private static final long LONGEST_GAP_MILLIS = 500;

  /** All file nodes together report this often, at most, unless their heartbeats alone are more. */
  private static final int REPORTS_A_SECOND = 4_000;

  /** Well within the limit on a command's size. */
  private static final int MOST_IN_A_COMMAND = 20_000;

  private final CatalogLeadership leadership;
  private final SequencedMap<SegmentId, Long> unrecorded = new LinkedHashMap<>();

  private final Environment environment;
  private final Signal news;
  private volatile boolean closed;

  AcknowledgedLengths(CatalogLeadership leadership, Environment environment) {
    this.leadership = leadership;
    this.environment = environment;
    this.news = new Signal(environment);
    environment.start("catalog-acknowledged", this::recordUntilClosed);
  }

  /**
   * The least time between two reports of a node, and between two commands. Neither waits longer.
   */
  Duration gap() {
    long millis = leadership.state().nodes().all().size() * 1_000L / REPORTS_A_SECOND;
    return Duration.ofMillis(Math.clamp(millis, SHORTEST_GAP_MILLIS, LONGEST_GAP_MILLIS));
  }

  void close() {
    closed = true;
    news.raise();
  }

  /**
   * Returns those of the reports that need not be made again. The node repeats the others, so
   * neither a failed command nor a change of leader loses one. For any thread.
   */
  List<HeldCopy> heard(String node, List<HeldCopy> reports) {
    Namespace namespace = leadership.state().namespace();
    var settled = new ArrayList<HeldCopy>();
    for (HeldCopy report : reports) {
      SegmentId id = SegmentId.of(report.getSegment());
      long length = CatalogWire.length(report.getLength());
      switch (namespace.segment(id)) {
        case Open open when open.acknowledged() < length -> remember(id, length);
        case Open _, Sealed _ -> settled.add(report);
        case null -> {
          // A leader that has been deposed may never have heard of it.
          if (namespace.isGarbage(id)) {
            settled.add(report);
          }
        }
      }
    }
    // Only now, since a seal may have come meanwhile. Such a node must remember until it is asked.
    settled.removeIf(
        it -> leadership.state().unheard().contains(SegmentId.of(it.getSegment()), node));
    return settled;
  }

  private void recordUntilClosed() {
    try {
      while (!closed) {
        RecordAcknowledged batch = takeOldest();
        if (batch.getSegmentsCount() == 0) {
          news.await();
        } else {
          CompletableFuture<?> logged =
              leadership.submit(Command.newBuilder().setRecordAcknowledged(batch));
          environment.sleep(gap());
          logged.handle((_, _) -> true).join();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void remember(SegmentId id, long length) {
    unrecorded.merge(id, length, Math::max);
    news.raise();
  }

  private synchronized RecordAcknowledged takeOldest() {
    var batch = RecordAcknowledged.newBuilder();
    while (!unrecorded.isEmpty() && batch.getSegmentsCount() < MOST_IN_A_COMMAND) {
      Map.Entry<SegmentId, Long> oldest = unrecorded.pollFirstEntry();
      batch.addSegmentsBuilder().setSegment(oldest.getKey().toProto()).setLength(oldest.getValue());
    }
    return batch.build();
  }
}
