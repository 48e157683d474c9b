package io.refloat.fileservice.client;

import io.refloat.fileservice.lengths.UnrecordedLengths;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.LengthList;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StorageException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far this client has seen live logs acknowledged, by following them. If their writer and all
 * of storage lose power, it may be alone in knowing that. So it tells the catalog of each length
 * that has stopped growing. Thread-safe.
 */
final class FollowedLengths implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(FollowedLengths.class);

  private final NodeDirectory nodes;
  private final NamespaceClient names;
  private final UnrecordedLengths lengths;
  private final AtomicBoolean reporting = new AtomicBoolean();
  private volatile boolean closed;

  FollowedLengths(NodeDirectory nodes, NamespaceClient names) {
    this.nodes = nodes;
    this.names = names;
    this.lengths = new UnrecordedLengths();
  }

  void saw(Segment segment, FrameRange acknowledged) {

    lengths.put(SegmentId.of(segment.getId()), acknowledged.length());
    if (!reporting.getAndSet(true)) {
      nodes.environment().start("report-lengths", this::reportUntilClosed);
    }
  }

  /** 0 if the catalog has all that was seen. */
  long lengthOf(SegmentId segment) {
    return lengths.lengthOf(segment);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void reportUntilClosed() {
    try {
      while (!closed) {
        var before = new UnrecordedLengths();
        before.putAll(lengths.toList());
        nodes.environment().sleep(nodes.timeouts().heartbeat());
        report(
            lengths.toList(it -> before.lengthOf(SegmentId.of(it.getSegment())) == it.getLength()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void report(LengthList still) {
    try {
      if (still.getSegmentsCount() > 0 && !closed) {
        lengths.markRecorded(
            names.call(CatalogGrpc.getReportLengthsMethod(), still).getSegmentsList());
      }
    } catch (StorageException e) {
      log.debug("Cannot report how far logs were followed yet: {}", e.getMessage());
    }
  }
}
