package io.refloat.hbase;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.G;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static io.refloat.hbase.HBaseApiCluster.key;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.RetriesExhaustedException;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;

class FaultsTest {
  private static final int ROWS = 6_000;
  private static final int WRITERS = 12;
  private static final byte[] SLOW = toBytes("slow");

  /** Each writer has a row in each shard, and checks every answer against its own count. */
  @Test
  void throughALostRackIncrementsAndAppendsAreAppliedOnceAndScansAreWhole() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try (var cluster = new HBaseApiCluster(new ClusterShape(4, 4, 4, 1))) {
      Table table =
          cluster.newTable(
              1, IntStream.range(1, 12).mapToObj(i -> key(500 * i)).toArray(byte[][]::new));
      table.put(
          IntStream.range(0, ROWS)
              .mapToObj(i -> new Put(key(i)).addColumn(G, Q, toBytes(i)))
              .toList());
      var stop = new AtomicBoolean();
      var rounds = new AtomicIntegerArray(WRITERS + 2);
      var workers = new ArrayList<Future<?>>();
      for (int i = 0; i < rounds.length(); i++) {
        int worker = i;
        Callable<?> work =
            () -> {
              for (int round = 1; !stop.get(); rounds.set(worker, round++)) {
                if (worker < WRITERS) {
                  addToEachShard(table, worker, round);
                } else {
                  scanAll(table, worker == WRITERS);
                }
              }
              return null;
            };
        workers.add(threads.submit(work));
      }

      awaitThreeMoreRounds(rounds, workers);
      LocalCluster local = cluster.local();
      local.kill(local.layout().inRack(local.layout().racks().get(1)));
      awaitThreeMoreRounds(rounds, workers);
      stop.set(true);

      for (Future<?> worker : workers) {
        worker.get();
      }
      for (int writer = 0; writer < WRITERS; writer++) {
        addToEachShard(table, writer, rounds.get(writer) + 1);
      }
    } finally {
      threads.shutdownNow();
    }
  }

  @Test
  void whileNoServerAnswersCallsEndAtTheirTimeoutsAndAScanCanGoOnLater() throws Exception {
    try (var cluster = new HBaseApiCluster(new ClusterShape(3, 1, 3, 1))) {
      Table made = cluster.newTable(1);
      made.put(IntStream.range(0, 100).mapToObj(i -> new Put(key(i)).addColumn(F, Q, Q)).toList());
      Configuration settings = cluster.settings();
      settings.setInt("hbase.client.operation.timeout", 300);
      settings.setInt("hbase.client.scanner.timeout.period", 200);
      Table hasty =
          cluster.connection.getTableBuilder(made.getName(), null).setOperationTimeout(100).build();
      AsyncTable<?> async =
          cluster
              .async
              .getTableBuilder(made.getName())
              .setOperationTimeout(100, TimeUnit.MILLISECONDS)
              .build();
      List<Node> servers = cluster.local().layout().withRole(Role.SERVER);
      try (Connection other = new RefloatConnection(settings)) {
        Table patient = other.getTableBuilder(made.getName(), null).setOperationTimeout(0).build();
        ResultScanner scanner = other.getTable(made.getName()).getScanner(new Scan().setCaching(1));
        cluster.local().pause(servers);
        Future<Result> waiting = ForkJoinPool.commonPool().submit(() -> patient.get(new Get(Q)));

        assertThatThrownBy(() -> hasty.get(new Get(Q))).isInstanceOf(SocketTimeoutException.class);
        assertThatThrownBy(() -> other.getTable(made.getName()).get(new Get(Q)))
            .isInstanceOf(SocketTimeoutException.class);
        assertThatThrownBy(() -> hasty.get(List.of(new Get(Q), new Get(F))))
            .isInstanceOfSatisfying(
                RetriesExhaustedWithDetailsException.class,
                it ->
                    assertThat(it.getCauses())
                        .hasSize(2)
                        .hasOnlyElementsOfType(SocketTimeoutException.class));
        assertThatThrownBy(async.get(new Get(Q))::get)
            .hasCauseInstanceOf(RetriesExhaustedException.class);
        assertThatThrownBy(scanner::next).isInstanceOf(SocketTimeoutException.class);
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> made.get(new Get(Q)))
            .isExactlyInstanceOf(InterruptedIOException.class);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(waiting).isNotDone();

        cluster.local().resume(servers);
        assertThat(waiting.get().isEmpty()).isTrue();
        assertThat(countDespiteTimeouts(scanner)).isEqualTo(100);
      }
    }
  }

  private static int countDespiteTimeouts(ResultScanner scanner) throws IOException {
    for (int count = 0; ; ) {
      try {
        Result row = scanner.next();
        if (row == null) {
          return count;
        }
        assertThat(row.getRow()).isEqualTo(key(count++));
      } catch (SocketTimeoutException e) {
        // A busy machine may take longer than the scanner's timeout.
      }
    }
  }

  private static void addToEachShard(Table table, int writer, int round) throws IOException {
    for (int first = 0; first < ROWS; first += 500) {
      byte[] row = key(first + writer);
      assertThat(table.incrementColumnValue(row, F, Q, 1)).isEqualTo(round);
      assertThat(table.append(new Append(row).addColumn(F, F, Q)).value()).hasSize(round);
      // Its range of time makes this a read and a conditional write.
      Increment slow = new Increment(row).addColumn(F, SLOW, 1).setTimeRange(1, Long.MAX_VALUE);
      assertThat(Bytes.toLong(table.increment(slow).value())).isEqualTo(round);
    }
  }

  private static void scanAll(Table table, boolean reversed) throws IOException {
    int count = 0;
    for (Result row :
        table.getScanner(new Scan().addFamily(G).setCaching(10).setReversed(reversed))) {
      assertThat(Bytes.toInt(row.value())).isEqualTo(reversed ? ROWS - 1 - count : count);
      count++;
    }
    assertThat(count).isEqualTo(ROWS);
  }

  /** A worker ends early only by failing, which the test then reports. */
  private static void awaitThreeMoreRounds(AtomicIntegerArray rounds, List<Future<?>> workers) {
    int[] before = IntStream.range(0, rounds.length()).map(rounds::get).toArray();
    await()
        .atMost(2, TimeUnit.MINUTES)
        .until(
            () ->
                IntStream.range(0, before.length)
                    .allMatch(i -> rounds.get(i) >= before[i] + 3 || workers.get(i).isDone()));
  }
}
