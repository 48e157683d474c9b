package io.refloat.hbase.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.routing.RequestFailure;
import io.refloat.client.routing.RequestFailure.Reason;
import io.refloat.hbase.HBaseApiCluster;
import io.refloat.protocol.RowTransport;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.quotas.QuotaExceededException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FailuresTest {
  /** A shard remembers that a value was too large, so that answer speaks for every attempt. */
  @ParameterizedTest
  @EnumSource(names = "TOO_LARGE", mode = EnumSource.Mode.EXCLUDE)
  void aWriteThatMayHaveBeenAppliedIsNeverCalledRefused(Reason ofItsRetry) {
    assertThat(failureOfAWrite(ofItsRetry, true))
        .isInstanceOf(SocketTimeoutException.class)
        .hasMessageContaining(ofItsRetry.name())
        .hasMessageContaining("outcome is unknown");
  }

  @Test
  void oneThatCertainlyWasNotKeepsItsRefusal() {
    assertThat(failureOfAWrite(Reason.PAUSED, false)).isInstanceOf(QuotaExceededException.class);
  }

  private static IOException failureOfAWrite(Reason reason, boolean mayHaveApplied) {
    var failure = new RequestFailure(reason, reason.name(), mayHaveApplied, null);
    try (RefloatClient client = HBaseApiCluster.shared().connectNatively()) {
      Table table = client.withTransport(new Failing(failure)).table("t");
      return Failures.toHBase(
          catchThrowable(() -> table.write(RowChange.of("row").put("f", "q", "value"))),
          TableName.valueOf("t"));
    }
  }

  private record Failing(RequestFailure failure) implements RowTransport {
    @Override
    public List<CompletableFuture<Outcome>> write(String table, List<Change> changes) {
      return List.of(CompletableFuture.failedFuture(failure));
    }

    @Override
    public CompletableFuture<Got> get(String table, Get get) {
      return CompletableFuture.failedFuture(failure);
    }

    @Override
    public CompletableFuture<ScanReply> scan(String table, ScanRequest scan) {
      return CompletableFuture.failedFuture(failure);
    }
  }
}
