package io.refloat.hbase.read;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.metrics.ScanMetrics;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a scan's metrics. The table counts as one region, and rows that servers leave out not at
 * all.
 */
final class ScanCounts {
  private final @Nullable ScanMetrics metrics;
  private long lastFetchNanos = System.nanoTime();

  ScanCounts(Scan scan) {
    metrics = scan.isScanMetricsEnabled() ? new ScanMetrics() : null;
    if (metrics != null) {
      metrics.countOfRegions.set(1);
    }
  }

  @Nullable ScanMetrics metrics() {
    return metrics;
  }

  void fetched() {
    if (metrics != null) {
      long now = System.nanoTime();
      metrics.countOfRPCcalls.incrementAndGet();
      metrics.countOfRemoteRPCcalls.incrementAndGet();
      metrics.sumOfMillisSecBetweenNexts.addAndGet(
          TimeUnit.NANOSECONDS.toMillis(now - lastFetchNanos));
      lastFetchNanos = now;
    }
  }

  void passed(List<Cell> cells, boolean endsRow, boolean isReturned) {
    if (metrics != null) {
      long bytes = cells.stream().mapToLong(it -> Integer.BYTES + it.getSerializedSize()).sum();
      metrics.countOfBytesInResults.addAndGet(bytes);
      metrics.countOfBytesInRemoteResults.addAndGet(bytes);
      metrics.countOfRowsScanned.addAndGet(endsRow ? 1 : 0);
      metrics.countOfRowsFiltered.addAndGet(endsRow && !isReturned ? 1 : 0);
    }
  }
}
