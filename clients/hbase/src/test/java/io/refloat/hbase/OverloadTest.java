package io.refloat.hbase;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static io.refloat.hbase.HBaseApiCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncBufferedMutator;
import org.apache.hadoop.hbase.client.AsyncConnection;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** HBase's client retries a busy region by itself, so programs have no code for that. */
class OverloadTest {
  private static final TableName TABLE = TableName.valueOf("t");

  private final List<Put> puts =
      IntStream.range(0, 100).mapToObj(i -> new Put(key(i)).addColumn(F, Q, Q)).toList();

  /** It sheds one more than a client's budget of retries. */
  @AutoClose private final SheddingCluster cluster = new SheddingCluster(11);

  @AutoClose private final Connection connection = new RefloatConnection(cluster.settings());
  @AutoClose private final AsyncConnection async = new RefloatAsyncConnection(cluster.settings());

  OverloadTest() throws IOException {}

  @Test
  void aBufferedMutatorDropsNothing() throws IOException {
    try (BufferedMutator mutator = connection.getBufferedMutator(TABLE)) {
      mutator.mutate(puts);
    }

    assertThat(cluster.applied).hasValue(puts.size());
  }

  @Test
  void norDoesAnAsynchronousOne() {
    List<CompletableFuture<Void>> answers;
    try (AsyncBufferedMutator mutator = async.getBufferedMutator(TABLE)) {
      answers = mutator.mutate(puts);
    }

    answers.forEach(CompletableFuture::join);
    assertThat(cluster.applied).hasValue(puts.size());
  }

  @Test
  void aBlockingBatchWaitsItOut() throws IOException {
    connection.getTable(TABLE).put(puts);

    assertThat(cluster.applied).hasValue(puts.size());
  }

  @Test
  void soDoesABlockingGet() throws IOException {
    assertThat(connection.getTable(TABLE).get(new Get(Q)).isEmpty()).isTrue();
  }

  @Test
  void soDoesAScanner() throws IOException {
    assertThat(connection.getTable(TABLE).getScanner(new Scan()).next()).isNull();
  }

  @Test
  void soDoesAnAsynchronousScan() {
    assertThat(async.getTable(TABLE).scanAll(new Scan()).join()).isEmpty();
  }

  @Test
  void aFutureThatNothingPacesIsRefused() {
    assertThatThrownBy(async.getTable(TABLE).put(puts.get(0))::join)
        .hasCauseInstanceOf(RegionTooBusyException.class);

    assertThat(cluster.applied).hasValue(0);
  }
}
