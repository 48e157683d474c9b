package io.refloat.hbase.call;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static io.refloat.hbase.HBaseApiCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import io.refloat.client.RefloatClient;
import io.refloat.hbase.HBaseApiCluster;
import io.refloat.hbase.action.BatchRun;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.junit.jupiter.api.Test;

/** Each step of a blocking call may have to wake its thread. */
class BatchStepsTest implements BatchRun.Outcomes {
  private final AtomicInteger successes = new AtomicInteger();

  @Test
  void aThousandPutsThatSucceedTakeOneStep() throws Exception {
    HBaseApiCluster cluster = HBaseApiCluster.shared();
    String table = cluster.newTable(1, key(500)).getName().getNameAsString();
    List<Put> puts =
        IntStream.range(0, 1_000).mapToObj(i -> new Put(key(i)).addColumn(F, Q, Q)).toList();
    var steps = new AtomicInteger();
    Executor inTurn = MoreExecutors.newSequentialExecutor(Runnable::run);
    Executor counting =
        step -> {
          steps.incrementAndGet();
          inTurn.execute(step);
        };

    try (RefloatClient client = cluster.connectNatively()) {
      new Call(client.table(table), counting, Long.MAX_VALUE).start(BatchRun.of(puts, this)).get();
    }

    assertThat(successes).hasValue(1_000);
    assertThat(steps).hasValue(1);
  }

  @Test
  void aBatchHasNoMoreValuesOutThanAShardRemembersForRetries() throws Exception {
    assertThat(mostAppendsOut(200_000) * 200_000).isLessThan(32 << 20);
  }

  @Test
  void smallAppendsStillGoTogether() throws Exception {
    assertThat(mostAppendsOut(10)).isGreaterThan(100);
  }

  private int mostAppendsOut(int valueBytes) throws Exception {
    HBaseApiCluster cluster = HBaseApiCluster.shared();
    Table table = cluster.newTable(1);
    int rows = 200;
    table.put(
        IntStream.range(0, rows)
            .mapToObj(i -> new Put(key(i)).addColumn(F, Q, new byte[valueBytes]))
            .toList());
    var most = new AtomicInteger();
    List<Append> appends =
        Lists.transform(
            IntStream.range(0, rows).boxed().toList(),
            taken -> {
              most.accumulateAndGet(taken + 1 - successes.get(), Math::max);
              return new Append(key(taken)).addColumn(F, Q, Q);
            });

    try (var link = new ClusterLink(cluster.settings())) {
      new TableCalls(link, table.getName()).paced().await(BatchRun.of(appends, this));
    }

    assertThat(successes).hasValue(rows);
    return most.get();
  }

  @Override
  public void succeeded(int index, Object answer) {
    successes.incrementAndGet();
  }

  @Override
  public void failed(int index, Throwable failure) {}
}
