package io.refloat.fileservice.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.refloat.environment.Environment;
import io.refloat.environment.Signal;
import io.refloat.fileservice.segment.Frames;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.HeldCopy;
import io.refloat.protocol.files.group.RecordAcknowledged;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How much of each log's segment on this node has been acknowledged, for as long as the catalog has
 * no durable record of that. While the catalog is late with it, the node saves it on its own disk:
 * frames carry the same news, but none follows a log's last. Thread-safe.
 */
final class UnrecordedLengths {
  private static final Logger log = LoggerFactory.getLogger(UnrecordedLengths.class);

  /** Far more than a node has open. Any others wait for a later heartbeat. */
  private static final int MOST_IN_A_HEARTBEAT = 10_000;

  /** The saved list is one frame of this made-up segment. */
  private static final SegmentId SAVED = new SegmentId(0, 0);

  private final Map<SegmentId, Long> lengths = new ConcurrentHashMap<>();
  private final Environment environment;
  private final CopyFolder folder;
  private final Signal news;

  /** Begins with what an earlier process had saved. */
  UnrecordedLengths(Environment environment, CopyFolder folder) {
    this.environment = environment;
    this.folder = folder;
    this.news = new Signal(environment);
    try (CopyFile file = folder.openUnrecorded(SAVED, READ)) {
      for (ByteBuffer saved : file.read(0, Long.MAX_VALUE, 0, 0).payloads()) {
        RecordAcknowledged.parseFrom(saved)
            .getSegmentsList()
            .forEach(it -> lengths.put(SegmentId.of(it.getSegment()), it.getLength()));
      }
    } catch (IOException e) {
      log.debug("No acknowledged lengths were saved: {}", e.toString());
    }
  }

  void put(SegmentId segment, long length) {
    lengths.put(segment, length);
    news.raise();
  }

  /** 0 if nothing is waiting to be recorded. */
  long lengthOf(SegmentId segment) {
    return lengths.getOrDefault(segment, 0L);
  }

  /** Waits until a segment has grown since the last such wait. For one thread. */
  void awaitNews(Duration timeout) throws InterruptedException {
    news.await(timeout);
  }

  List<HeldCopy> toReport() {
    return lengths.entrySet().stream()
        .limit(MOST_IN_A_HEARTBEAT)
        .map(it -> FileNodeHeartbeats.heldCopy(it.getKey(), it.getValue()))
        .toList();
  }

  /** Takes a leader's answer. A segment that has grown since the report stays. */
  void markRecorded(List<HeldCopy> reports) {
    reports.forEach(it -> lengths.remove(SegmentId.of(it.getSegment()), it.getLength()));
  }

  /** Until interrupted, saves the list whenever a length has waited from one look to the next. */
  void saveWhileUnrecorded(Duration betweenLooks) {
    try {
      List<HeldCopy> saved = List.of();
      for (Set<HeldCopy> before = Set.of(); ; environment.sleep(betweenLooks)) {
        List<HeldCopy> now = toReport();
        if (now.stream().anyMatch(before::contains) && !now.equals(saved) && save(now)) {
          saved = now;
        }
        before = Set.copyOf(now);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean save(List<HeldCopy> all) {
    byte[] list = RecordAcknowledged.newBuilder().addAllSegments(all).build().toByteArray();
    try (CopyFile file = folder.openUnrecorded(SAVED, CREATE, WRITE)) {
      file.write(0, Frames.encode(SAVED, 0, List.of(ByteBuffer.wrap(list))));
      file.sync();
      folder.syncRoot();
      return true;
    } catch (IOException e) {
      log.debug("Cannot save the acknowledged lengths: {}", e.toString());
      return false;
    }
  }
}
