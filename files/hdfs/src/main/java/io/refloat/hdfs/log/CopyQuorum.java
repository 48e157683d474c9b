package io.refloat.hdfs.log;

import io.refloat.hdfs.log.SegmentCopy.Found;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether the copies that have been read hold all that was acknowledged, given that one
 * disk may be lost, old or corrupt. Thread-safe.
 */
final class CopyQuorum {
  private final List<String> pipeline;
  private final Map<String, Found> answers = new HashMap<>();
  private boolean contested;

  /** With an empty {@code pipeline}, any DataNode's copy counts. */
  CopyQuorum(List<String> pipeline) {
    this.pipeline = pipeline;
  }

  synchronized void add(String tag, Found found) {
    answers.put(tag, found);
  }

  /** A DataNode is up and has a copy, which a rival fence has kept us from reading. */
  synchronized void noteRival() {
    contested = true;
  }

  /**
   * Only the pipeline's copies were synced. A DataNode that has none may just lack one of its disks
   * for now, so it does not vouch for another's.
   */
  synchronized boolean isReached() {
    return !contested && (answers.containsValue(Found.CURRENT) || copies() >= 2 || isComplete());
  }

  /** Whether the others need not be heard. One current copy would do, and the second is slack. */
  synchronized boolean needsNoMore() {
    return answers.containsValue(Found.CURRENT) && copies() >= 2;
  }

  private long copies() {
    return answers.entrySet().stream()
        .filter(answer -> answer.getValue() != Found.NOTHING)
        .filter(answer -> pipeline.isEmpty() || pipeline.contains(answer.getKey()))
        .count();
  }

  /** Whether nobody is left to wait for. */
  synchronized boolean isComplete() {
    return !pipeline.isEmpty() && answers.keySet().containsAll(pipeline);
  }
}
