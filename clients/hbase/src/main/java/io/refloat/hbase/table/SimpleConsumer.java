package io.refloat.hbase.table;

import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ScanResultConsumer;
import org.apache.hadoop.hbase.client.metrics.ScanMetrics;

/** Feeds a consumer that takes one result at a time. */
record SimpleConsumer(ScanResultConsumer consumer) implements AdvancedScanResultConsumer {
  @Override
  public void onNext(Result[] results, ScanController controller) {
    for (Result result : results) {
      if (!consumer.onNext(result)) {
        controller.terminate();
        return;
      }
    }
  }

  @Override
  public void onError(Throwable failure) {
    consumer.onError(failure);
  }

  @Override
  public void onComplete() {
    consumer.onComplete();
  }

  @Override
  public void onScanMetricsCreated(ScanMetrics metrics) {
    consumer.onScanMetricsCreated(metrics);
  }
}
