package io.refloat.hdfs.log;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/**
 * Finds out whether the NameNode's wall clock has been set back. It notes each DataNode's last
 * heartbeat and last report of blocks by that clock and by a monotonic one, and the difference
 * between the two is the same in all those notes unless the wall clock was moved.
 */
final class NameNodeClock {
  private record Reading(long wallMillis, long monotonicMillis) {
    long offset() {
      return wallMillis - monotonicMillis;
    }
  }

  private NameNodeClock() {}

  /**
   * What the clock would have shown instead of {@code nowMillis} without any set-back that the
   * notes on {@code nodes} give away. Never less. A NameNode that restarts forgets its notes.
   */
  static long withoutSetBack(long nowMillis, List<DatanodeInfo> nodes) {
    List<Reading> readings = nodes.stream().flatMap(NameNodeClock::readingsOf).toList();
    if (readings.isEmpty()) {
      return nowMillis;
    }
    long highest = Collections.max(readings, Comparator.comparingLong(Reading::offset)).offset();
    Reading latest = Collections.max(readings, Comparator.comparingLong(Reading::monotonicMillis));
    // The second is for a set-back that no heartbeat has followed yet.
    return Math.max(nowMillis - latest.offset(), latest.monotonicMillis) + highest;
  }

  /** Zeros stand for never, and for a DataNode that is counted as dead. */
  private static Stream<Reading> readingsOf(DatanodeInfo node) {
    return Stream.of(
            new Reading(node.getLastUpdate(), node.getLastUpdateMonotonic()),
            new Reading(node.getLastBlockReportTime(), node.getLastBlockReportMonotonic()))
        .filter(it -> it.wallMillis != 0 && it.monotonicMillis != 0);
  }
}
