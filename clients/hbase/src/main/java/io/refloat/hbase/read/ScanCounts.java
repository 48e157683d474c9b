package io.refloat.hbase.read;

import io.refloat.client.Row;
import io.refloat.client.RowRange;
import io.refloat.client.Table;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.metrics.ScanMetrics;
import org.jspecify.annotations.Nullable;

/** Keeps a scan's metrics. Rows that servers leave out are not counted. */
final class ScanCounts {
  private final @Nullable ScanMetrics metrics;
  private final Table rows;
  private long lastFetchNanos = System.nanoTime();

  /** The keys that are left, from one in the latest region that has been counted. */
  private KeySpan left;

  ScanCounts(Table rows, Scan scan) {
    this.rows = rows;
    left = KeySpan.of(scan);
    metrics = scan.isScanMetricsEnabled() ? new ScanMetrics() : null;
    if (metrics != null) {
      metrics.countOfRegions.set(1);
    }
  }

  @Nullable ScanMetrics metrics() {
    return metrics;
  }

  void fetched(List<Row> page, boolean reachesEnd) {
    if (metrics != null) {
      long now = System.nanoTime();
      metrics.countOfRPCcalls.incrementAndGet();
      metrics.countOfRemoteRPCcalls.incrementAndGet();
      metrics.sumOfMillisSecBetweenNexts.addAndGet(
          TimeUnit.NANOSECONDS.toMillis(now - lastFetchNanos));
      lastFetchNanos = now;
      metrics.countOfRegions.addAndGet(regionsEntered(page, reachesEnd));
    }
  }

  private int regionsEntered(List<Row> page, boolean reachesEnd) {
    KeySpan passed = left;
    if (!reachesEnd) {
      if (page.isEmpty()) {
        return 0;
      }
      byte[] last = page.get(page.size() - 1).key().toByteArray();
      passed = left.through(last);
      left = left.from(last);
    }
    return passed.isEmpty() ? 0 : rows.knownShardsIn(new RowRange(passed.low(), passed.high())) - 1;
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
