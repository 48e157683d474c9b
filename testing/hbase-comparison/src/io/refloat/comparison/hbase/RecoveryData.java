package io.refloat.comparison.hbase;

import static io.refloat.comparison.hbase.SampleTable.TABLE;
import static org.apache.hbase.thirdparty.com.google.common.base.Preconditions.checkState;

import io.refloat.comparison.requests.SampleRows;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Fills the servers' logs before the kill, and checks every acknowledged row after the recovery.
 */
record RecoveryData(HBaseCluster cluster, ExecutorService pool) {
  private static final int WRITERS_PER_SERVER = 3;
  private static final int READERS = 32;
  private static final int LOG_BYTES_PER_ROW = SampleRows.VALUE_BYTES + 80;

  private interface Task {
    void run(int index) throws Exception;
  }

  /** Takes each server's regions, and the size that its log should reach. */
  void fillLogs(List<List<TrackedRegion>> servers, long bytes) throws Exception {
    inParallel(servers.size(), server -> fillLog(servers.get(server), bytes));
  }

  void verify(List<TrackedRegion> regions) throws Exception {
    var acknowledged = new LongAdder();
    var lost = new LongAdder();
    var wrong = new LongAdder();
    var unread = new ConcurrentLinkedQueue<>(regions);
    inParallel(
        READERS,
        reader -> {
          for (var region = unread.poll(); region != null; region = unread.poll()) {
            acknowledged.add(region.acknowledged().cardinality());
            scan(region, lost, wrong);
          }
        });
    System.out.printf(
        "verify: %s acknowledged rows, %s lost, %s wrong%n", acknowledged, lost, wrong);
    checkState(lost.sum() + wrong.sum() == 0, "verification failed");
  }

  private void fillLog(List<TrackedRegion> regions, long bytes) throws Exception {
    var zipf = new ZipfRegions(regions);
    int batchRows = 10 * regions.size();
    TrackedRegion.write(cluster.connection().getTable(TABLE), regions);
    long left;
    while ((left = bytes - cluster.walLengths(regions.get(0).home()).getSum()) > 0) {
      var batches = new AtomicLong(1 + left / LOG_BYTES_PER_ROW / batchRows);
      inParallel(
          WRITERS_PER_SERVER,
          writer -> {
            Table table = cluster.connection().getTable(TABLE);
            while (batches.getAndDecrement() > 0) {
              TrackedRegion.write(table, zipf.pick(batchRows));
            }
          });
    }
  }

  private void scan(TrackedRegion region, LongAdder lost, LongAdder wrong) throws IOException {
    BitSet missing = region.acknowledged();
    Scan scan =
        new Scan()
            .setCacheBlocks(false)
            .withStartRow(Bytes.toBytes(region.id()))
            .withStopRow(Bytes.toBytes(region.id() + 1));
    try (ResultScanner scanner = cluster.connection().getTable(TABLE).getScanner(scan)) {
      for (Result result : scanner) {
        int row = SampleRows.rowOf(result.getRow());
        if (region.isRight(row, result)) {
          missing.clear(row);
        } else {
          wrong.increment();
        }
      }
    }
    lost.add(missing.cardinality());
  }

  private void inParallel(int count, Task task) throws Exception {
    List<Callable<Void>> calls =
        IntStream.range(0, count)
            .<Callable<Void>>mapToObj(
                i ->
                    () -> {
                      task.run(i);
                      return null;
                    })
            .toList();
    for (Future<Void> call : pool.invokeAll(calls)) {
      call.get();
    }
  }
}
