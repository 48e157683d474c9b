package io.refloat.hdfs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.Environment;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;

class ClientConfigurationTest {
  @Test
  void oneCopyOfEachBlockIsRefused() {
    Configuration configuration = ClientConfiguration.load();
    configuration.setInt("dfs.replication", 1);
    URI address = URI.create("hdfs://127.0.0.1:1/refloat");

    assertThatThrownBy(() -> new HdfsStorage(address, configuration, Environment.system()).close())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("dfs.replication");
  }
}
