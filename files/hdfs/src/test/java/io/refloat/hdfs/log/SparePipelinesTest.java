package io.refloat.hdfs.log;

import static io.refloat.hdfs.log.TestSearch.NOWHERE;
import static io.refloat.hdfs.log.TestSearch.SEARCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsTree;
import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.junit.jupiter.api.Test;

/** Searches in which no spare ever opens, so that nothing calls HDFS. */
class SparePipelinesTest {
  private final OpeningTime openingTime = new OpeningTime();

  @Test
  void whereEverySpareIsSlowToOpenASearchDoesNotPileMoreOnTop() throws IOException {
    for (int i = 0; i < 8; i++) {
      openingTime.record(SEARCH, openingTime.usual());
    }
    assertThat(sparesBegunInASearch()).isEqualTo(1);
  }

  @Test
  void oneSlowSpareDoesNotHoldUpTheNextSearch() throws IOException {
    openingTime.record(Duration.ofSeconds(18), openingTime.usual());
    assertThat(sparesBegunInASearch()).isGreaterThan(10);
  }

  @Test
  void norDoManyThatWereHeldUpTogether() throws IOException {
    Duration usual = openingTime.usual();
    for (int i = 0; i < 15; i++) {
      openingTime.record(Duration.ofSeconds(14), usual);
    }
    assertThat(sparesBegunInASearch()).isGreaterThan(10);
  }

  private int sparesBegunInASearch() throws IOException {
    var configuration = new HdfsConfiguration();
    var client = new DFSClient(NOWHERE, configuration);
    try (var tree = HdfsTree.of(client, configuration, Environment.system())) {
      return TestSearch.sparesBegunOn(tree, openingTime);
    }
  }
}
