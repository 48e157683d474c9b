package io.refloat.hbase.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.hbase.RefloatConnection;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection sends nothing before its first request, so no cluster runs here. */
class OtherClustersTest {
  private static final String PEER = "127.0.0.1:1:/hbase";

  private final Configuration settings = new Configuration(false);

  OtherClustersTest() {
    settings.set("refloat.cluster", "127.0.0.1:1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hbase.mapred.output.quorum",
        "sync.table.target.zk.cluster",
        "sync.table.source.zk.cluster",
        "verifyrep.peerQuorumAddress"
      })
  void aJobThatNamesAnotherClusterOnlyByItsZooKeeperIsRefused(String setting) {
    settings.set(setting, PEER);

    assertThatThrownBy(() -> new RefloatConnection(settings))
        .isInstanceOf(DoNotRetryIOException.class)
        .hasMessageContaining("would reach Refloat for both tables");
  }

  @ParameterizedTest
  @CsvSource({
    "hbase.client.connection.impl, org.apache.hadoop.hbase.client.ConnectionImplementation",
    "refloat.cluster,              127.0.0.1:2"
  })
  void oneThatSaysHowToReachItsTargetRuns(String setting, String value) throws IOException {
    settings.set("hbase.mapred.output.quorum", PEER);
    settings.set("hbase.mapred.output." + setting, value);

    try (var connection = new RefloatConnection(settings)) {
      assertThat(connection.isClosed()).isFalse();
    }
  }
}
