package io.refloat.hbase.table;

import com.google.common.util.concurrent.MoreExecutors;
import io.refloat.client.Page;
import io.refloat.environment.Callbacks;
import io.refloat.hbase.call.TableCalls;
import io.refloat.hbase.read.ScanReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
import org.apache.hadoop.hbase.client.Cursor;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.metrics.ScanMetrics;
import org.jspecify.annotations.Nullable;

/** Gives a scan's results to a consumer, a page at a time, and never from two threads at once. */
final class ScanFeed {
  private final TableCalls calls;
  private final AdvancedScanResultConsumer consumer;
  private final Executor turns;

  private ScanFeed(TableCalls calls, AdvancedScanResultConsumer consumer, Executor threads) {
    this.calls = calls;
    this.consumer = consumer;
    turns = threads;
  }

  /** Filters and the consumer run on {@code threads}. */
  static void start(
      TableCalls calls, Scan scan, AdvancedScanResultConsumer consumer, Executor threads) {
    var feed = new ScanFeed(calls, consumer, MoreExecutors.newSequentialExecutor(threads));
    ScanReader reader;
    try {
      reader = new ScanReader(calls.paced().rows(), scan);
    } catch (IOException | RuntimeException e) {
      feed.inTurn(() -> consumer.onError(calls.asynchronous(e)));
      return;
    }
    ScanMetrics metrics = reader.metrics();
    if (metrics != null) {
      consumer.onScanMetricsCreated(metrics);
    }
    feed.inTurn(() -> feed.goOn(reader));
  }

  private void goOn(ScanReader reader) {
    if (reader.isDone()) {
      consumer.onComplete();
    } else {
      Callbacks.whenDone(
          calls.start(call -> reader.fetch()),
          (page, failure) -> inTurn(() -> take(reader, page, failure)));
    }
  }

  private void take(ScanReader reader, Page page, @Nullable Throwable failure) {
    if (failure != null) {
      consumer.onError(failure);
      return;
    }
    var controller = new Controller();
    try {
      reader.take(page);
      List<Result> results = new ArrayList<>();
      for (Result next = reader.poll(); next != null; next = reader.poll()) {
        results.add(next);
      }
      if (!results.isEmpty()) {
        consumer.onNext(results.toArray(Result[]::new), controller);
      } else if (!reader.isDone()) {
        consumer.onHeartbeat(controller);
      }
    } catch (IOException | RuntimeException | Error e) {
      consumer.onError(calls.asynchronous(e));
      return;
    }
    Callbacks.whenDone(
        controller.verdict(),
        (goesOn, never) -> inTurn(goesOn ? () -> goOn(reader) : consumer::onComplete));
  }

  /** A pool that has been shut down ends the scan. */
  private void inTurn(Runnable work) {
    try {
      turns.execute(work);
    } catch (RejectedExecutionException e) {
      consumer.onError(e);
    }
  }

  /** It may be used once, and only during the consumer's method that it was given to. */
  private static final class Controller implements AdvancedScanResultConsumer.ScanController {
    private final CompletableFuture<Boolean> goesOn = new CompletableFuture<>();
    private volatile boolean isUsed;

    @Override
    public AdvancedScanResultConsumer.ScanResumer suspend() {
      use();
      return () -> goesOn.complete(true);
    }

    @Override
    public void terminate() {
      use();
      goesOn.complete(false);
    }

    @Override
    public Optional<Cursor> cursor() {
      return Optional.empty();
    }

    /** Whether the scan goes on, once that is known. The consumer's method must have returned. */
    CompletableFuture<Boolean> verdict() {
      if (!isUsed) {
        isUsed = true;
        goesOn.complete(true);
      }
      return goesOn;
    }

    private void use() {
      if (isUsed) {
        throw new IllegalStateException(
            "a scan is suspended or terminated once, within onNext or onHeartbeat");
      }
      isUsed = true;
    }
  }
}
