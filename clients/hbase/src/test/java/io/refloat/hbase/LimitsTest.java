package io.refloat.hbase;

import static io.refloat.hbase.HBaseApiCluster.F;
import static io.refloat.hbase.HBaseApiCluster.Q;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.refloat.client.LimitChange;
import io.refloat.client.RefloatClient;
import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.quotas.QuotaExceededException;
import org.junit.jupiter.api.Test;

class LimitsTest {
  private final HBaseApiCluster cluster = HBaseApiCluster.shared();

  @Test
  void aPausedCallerIsToldSoAndOthersGoOn() throws IOException {
    Table others = cluster.newTable(1);
    others.put(new Put(Q).addColumn(F, Q, Q));
    Configuration settings = cluster.settings();
    settings.set("refloat.caller", "paused");
    try (RefloatClient operator = cluster.connectNatively();
        Connection connection =
            ConnectionFactory.createConnection(settings, HBaseApiCluster.USER)) {
      operator.admin().run(LimitChange.of("paused").readsPaused(true).writesPaused(true).request());
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> operator.admin().rules().getServersBehindCount() == 0);
      Table paused = connection.getTable(others.getName());

      assertThatThrownBy(() -> paused.getScanner(new Scan()).next())
          .isInstanceOf(QuotaExceededException.class)
          .hasMessageContaining("the reads of caller 'paused'");
      assertThatThrownBy(() -> paused.put(new Put(F).addColumn(F, Q, Q)))
          .isInstanceOf(QuotaExceededException.class)
          .hasMessageContaining("the writes of caller 'paused'");
      assertThat(others.exists(new Get(F))).isFalse();
    }
  }
}
