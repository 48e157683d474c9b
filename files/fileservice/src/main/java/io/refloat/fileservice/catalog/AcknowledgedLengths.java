package io.refloat.fileservice.catalog;

import io.refloat.fileservice.catalog.raft.CatalogLeadership;
import io.refloat.fileservice.catalog.state.CatalogWire;
import io.refloat.fileservice.catalog.state.Namespace;
import io.refloat.fileservice.catalog.state.StoredSegment.Open;
import io.refloat.fileservice.catalog.state.StoredSegment.Sealed;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.HeldCopy;
import io.refloat.protocol.files.group.Command;
import io.refloat.protocol.files.group.RecordAcknowledged;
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
  /** With a heartbeat's delay, a write is then on record within a second. */
  static final int TICKS_BETWEEN_RECORDS = NodeLiveness.TICKS_A_SECOND / 2;

  /** Well within the limit on a command's size. */
  private static final int MOST_IN_A_COMMAND = 20_000;

  private final CatalogLeadership leadership;
  private final SequencedMap<SegmentId, Long> unrecorded = new LinkedHashMap<>();

  /** Only for the thread that calls {@link #record}. */
  private CompletableFuture<?> lastCommand = CompletableFuture.completedFuture(null);

  AcknowledgedLengths(CatalogLeadership leadership) {
    this.leadership = leadership;
  }

  /**
   * Returns those of the reports that need not be made again. The node repeats the others, so
   * neither a failed command nor a change of leader loses one. For any thread.
   */
  List<HeldCopy> heard(List<HeldCopy> reports) {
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
    return settled;
  }

  /** Logs what has been heard, unless the catalog is still busy with the last such command. */
  void record() {
    if (lastCommand.isDone()) {
      RecordAcknowledged batch = takeOldest();
      if (batch.getSegmentsCount() > 0) {
        lastCommand = leadership.submit(Command.newBuilder().setRecordAcknowledged(batch));
      }
    }
  }

  private synchronized void remember(SegmentId id, long length) {
    unrecorded.merge(id, length, Math::max);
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
