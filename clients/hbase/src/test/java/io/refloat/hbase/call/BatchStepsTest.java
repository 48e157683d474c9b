package io.refloat.hbase.call;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static io.refloat.hbase.HBaseApiCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.refloat.client.RefloatClient;
import io.refloat.hbase.HBaseApiCluster;
import io.refloat.hbase.action.BatchRun;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.RowTransport;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.Put;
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
    assertThat(mostAppendsOut(200, row -> 200_000) * 200_000).isLessThan(32 << 20);
  }

  @Test
  void smallAppendsStillGoTogether() throws Exception {
    assertThat(mostAppendsOut(200, row -> 10)).isGreaterThan(100);
  }

  @Test
  @KnownBug(id = "HB4", failsWith = "bytes of values out")
  void alsoIfItsLaterValuesAreFarLargerThanItsFirst() throws Exception {
    assertThat(mostAppendsOut(264, row -> row < 64 ? 10 : 200_000) * 200_000)
        .as("bytes of values out")
        .isLessThan(32 << 20);
  }

  private int mostAppendsOut(int rows, IntUnaryOperator valueBytes) throws Exception {
    List<Append> appends =
        IntStream.range(0, rows).mapToObj(i -> new Append(key(i)).addColumn(F, Q, Q)).toList();
    var server = new AnsweredByHand();
    Executor inTurn = MoreExecutors.newSequentialExecutor(Runnable::run);

    try (RefloatClient client = HBaseApiCluster.shared().connectNatively()) {
      var call = new Call(client.withTransport(server).table("t"), inTurn, Long.MAX_VALUE);
      var ended = new CompletableFuture<CompletableFuture<Boolean>>();
      call.takeStep(() -> ended.complete(call.start(BatchRun.of(appends, this))));
      for (int row = 0; row < rows; row++) {
        var value = ByteString.copyFrom(new byte[valueBytes.applyAsInt(row)]);
        server
            .unanswered
            .take()
            .complete(Outcome.newBuilder().addCounters(1).addValues(value).build());
      }
      ended.get().get();
    }

    assertThat(successes).hasValue(rows);
    return server.most.get();
  }

  private static final class AnsweredByHand implements RowTransport {
    final BlockingQueue<CompletableFuture<Outcome>> unanswered = new LinkedBlockingQueue<>();
    final AtomicInteger most = new AtomicInteger();

    @Override
    public List<CompletableFuture<Outcome>> write(String table, List<Change> changes) {
      var answers = changes.stream().map(it -> new CompletableFuture<Outcome>()).toList();
      most.accumulateAndGet(unanswered.size() + answers.size(), Math::max);
      unanswered.addAll(answers);
      return answers;
    }

    @Override
    public CompletableFuture<Got> get(String table, Get get) {
      throw new AssertionError("an append needs no read");
    }

    @Override
    public CompletableFuture<ScanReply> scan(String table, ScanRequest scan) {
      throw new AssertionError("an append needs no scan");
    }
  }

  @Override
  public void succeeded(int index, Object answer) {
    successes.incrementAndGet();
  }

  @Override
  public void failed(int index, Throwable failure) {}
}
