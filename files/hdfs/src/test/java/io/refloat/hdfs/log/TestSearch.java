package io.refloat.hdfs.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Environment;
import io.refloat.hdfs.names.HdfsTree;
import io.refloat.hdfs.names.StoreRoot;
import io.refloat.storage.Side;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.random.RandomGenerator;

/** A search, in virtual time, in which no spare ever opens. */
public final class TestSearch {
  static final URI NOWHERE = URI.create("hdfs://127.0.0.1:1");
  static final Duration SEARCH = Duration.ofSeconds(3);

  private TestSearch() {}

  public static int sparesBegunOn(HdfsTree tree) {
    return sparesBegunOn(tree, new OpeningTime());
  }

  static int sparesBegunOn(HdfsTree tree, OpeningTime openingTime) {
    var time = new Time();
    var begun = new ArrayList<Runnable>();
    var root = new StoreRoot(tree, time, NOWHERE, "/store");
    var spares = new SparePipelines(root, Side.ANY, time, begun::add, openingTime, () -> {});
    for (; time.nanos < SEARCH.toNanos(); time.nanos += Duration.ofMillis(20).toNanos()) {
      assertThat(spares.poll()).isEmpty();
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
