package io.refloat.hdfs.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.random.RandomGenerator;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.junit.jupiter.api.Test;

/** Searches in which no spare ever opens, so that nothing calls HDFS. */
class SparePipelinesTest {
  private static final URI NOWHERE = URI.create("hdfs://127.0.0.1:1");
  private static final Duration SEARCH = Duration.ofSeconds(3);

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
    var time = new Time();
    var begun = new ArrayList<Runnable>();
    var configuration = new HdfsConfiguration();
    try (var tree = HdfsTree.of(new DFSClient(NOWHERE, configuration), configuration, time)) {
      var root = new StoreRoot(tree, time, NOWHERE, "/store");
      var spares = new SparePipelines(root, time, begun::add, openingTime, () -> {});
      for (; time.nanos < SEARCH.toNanos(); time.nanos += Duration.ofMillis(20).toNanos()) {
        assertThat(spares.poll()).isEmpty();
      }
    }
    return begun.size();
  }

  private static final class Time implements Environment {
    private long nanos;

    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public Alarm after(Duration delay, Runnable action) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long wallMicros() {
      throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator random() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Thread start(String name, Runnable work) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Thread startDedicated(String name, Runnable work) {
      throw new UnsupportedOperationException();
    }
  }
}
