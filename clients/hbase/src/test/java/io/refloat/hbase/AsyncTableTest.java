package io.refloat.hbase;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static io.refloat.hbase.HBaseApiCluster.key;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.ScanResultConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Callbacks and their threads. The comparison with HBase covers the answers. */
class AsyncTableTest {
  private final HBaseApiCluster cluster = HBaseApiCluster.shared();
  private final TableName name = cluster.newTable(1, key(500)).getName();
  private final AsyncTable<AdvancedScanResultConsumer> table = cluster.async.getTable(name);
  private final CompletableFuture<String> ended = new CompletableFuture<>();

  @BeforeEach
  void putRows() {
    table
        .putAll(
            IntStream.range(0, 1_000)
                .mapToObj(i -> new Put(key(i)).addColumn(F, Q, toBytes(i)))
                .toList())
        .join();
  }

  @Test
  void aCallbackIsGivenHBasesExceptionBare() {
    AsyncTable<?> absent = cluster.async.getTable(TableName.valueOf("absent"));

    for (CompletableFuture<?> answer :
        List.of(
            absent.get(new Get(Q)),
            absent.get(List.of(new Get(Q))).get(0),
            absent.scanAll(new Scan()))) {
      assertThat(answer.handle((value, failure) -> failure).join())
          .isInstanceOf(TableNotFoundException.class);
    }
  }

  @Test
  void aSuspendedScanGoesOnOnlyWhenItIsResumed() throws InterruptedException {
    BlockingQueue<Runnable> turns = new LinkedBlockingQueue<>();
    var rows = new AtomicInteger();
    table.scan(
        new Scan().setCaching(10),
        new AdvancedScanResultConsumer() {
          @Override
          public void onNext(Result[] results, ScanController controller) {
            rows.addAndGet(results.length);
            turns.add(controller.suspend()::resume);
          }

          @Override
          public void onError(Throwable failure) {
            ended.completeExceptionally(failure);
          }

          @Override
          public void onComplete() {
            ended.complete("complete");
          }
        });

    Runnable resume = turns.take();
    assertThat(table.scanAll(new Scan()).join()).hasSize(1_000);
    assertThat(rows).hasValue(10);
    var unused = ended.whenComplete((value, failure) -> turns.add(() -> {}));
    for (; !ended.isDone(); resume = turns.take()) {
      resume.run();
    }
    assertThat(ended.join()).isEqualTo("complete");
    assertThat(rows).hasValue(1_000);
  }

  @Test
  void aConsumerRunsInItsPoolAndMayStopTheScan() {
    ExecutorService pool = Executors.newSingleThreadExecutor(work -> new Thread(work, "the pool"));
    var threads = new ArrayList<String>();
    cluster
        .async
        .getTable(name, pool)
        .scan(
            new Scan(),
            new ScanResultConsumer() {
              @Override
              public boolean onNext(Result result) {
                threads.add(Thread.currentThread().getName());
                return threads.size() < 600;
              }

              @Override
              public void onError(Throwable failure) {
                ended.completeExceptionally(failure);
              }

              @Override
              public void onComplete() {
                ended.complete(Thread.currentThread().getName());
              }
            });

    assertThat(ended.join()).isEqualTo("the pool");
    assertThat(threads).hasSize(600).containsOnly("the pool");
    pool.shutdown();
  }
}
