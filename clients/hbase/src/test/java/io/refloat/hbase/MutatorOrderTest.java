package io.refloat.hbase;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static io.refloat.hbase.HBaseApiCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.AsyncBufferedMutator;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.BufferedMutatorParams;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Row;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * A put that fills a buffer ends with an unknown outcome, while more of its row waits behind it.
 */
class MutatorOrderTest {
  private static final TableName TABLE = TableName.valueOf("t");

  private final Put first = new Put(key(1)).addColumn(F, Q, new byte[SheddingCluster.LARGE]);
  private final Put second = new Put(key(1)).addColumn(F, Q, Q);
  private final Put elsewhere = new Put(key(2)).addColumn(F, Q, Q);

  @AutoClose private final SheddingCluster cluster = new SheddingCluster(0);

  @Test
  void theRowIsHeldBackUntilTheProgramHasBeenTold() throws IOException {
    var failed = new ArrayList<Row>();
    var params =
        new BufferedMutatorParams(TABLE)
            .writeBufferSize(SheddingCluster.LARGE)
            .listener(
                (failure, from) -> {
                  for (int i = 0; i < failure.getNumExceptions(); i++) {
                    failed.add(failure.getRow(i));
                  }
                });
    try (var connection = new RefloatConnection(cluster.settings());
        BufferedMutator mutator = connection.getBufferedMutator(params)) {
      mutator.mutate(List.of(first, second, elsewhere));
      leaveInDoubt();
      mutator.flush();

      assertThat(failed).containsExactly(first, second);
      assertThat(cluster.applied).hasValue(1);

      mutator.mutate(second);
    }
    assertThat(cluster.applied).hasValue(2);
  }

  @Test
  void soItIsByAnAsynchronousMutator() throws Exception {
    try (var connection = new RefloatAsyncConnection(cluster.settings());
        AsyncBufferedMutator mutator =
            connection
                .getBufferedMutatorBuilder(TABLE)
                .setWriteBufferSize(SheddingCluster.LARGE)
                .build()) {
      List<CompletableFuture<Void>> answers = mutator.mutate(List.of(first, second, elsewhere));
      leaveInDoubt();
      assertThatThrownBy(answers.get(0)::get).hasMessageContaining("outcome is unknown");
      CompletableFuture<Void> repeated = mutator.mutate(second);
      mutator.flush();

      repeated.get();
      answers.get(2).get();
      assertThatThrownBy(answers.get(1)::get).hasMessageContaining("it was not sent");
      assertThat(cluster.applied).hasValue(2);
    }
  }

  /** The client gives up at once on such a call, and cannot tell what the server did with it. */
  private void leaveInDoubt() {
    cluster.answerToLarge.completeExceptionally(Status.INVALID_ARGUMENT.asRuntimeException());
  }
}
