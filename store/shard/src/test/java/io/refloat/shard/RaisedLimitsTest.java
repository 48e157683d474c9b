package io.refloat.shard;

import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.putAt;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.FormerLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** One column with few timestamps, so that puts replace and crowd out each other all the time. */
class RaisedLimitsTest {
  @Test
  void aColumnReadsAsIfEveryLimitDeletedAtOnceWheneverRewritesRun() throws InterruptedException {
    for (long seed = 0; seed < Long.getLong("refloat.seeds", 600); seed++) {
      new Trial(seed).run();
    }
  }

  @Test
  void aPutThatWasHiddenWhileAnAgeLimitWasEndingStaysHiddenWhenWhatHidItExpires() {
    var cluster = new TestCluster();
    HostedShard shard = cluster.openEmpty();
    shard.write("row", putAt("f:q", "newer", 20));
    cluster.alter(new FamilySpec(1, "f", 1, 0, List.of(new FormerLimits(0, 1, 15, true))));
    shard.write("row", putAt("f:q", "older", 10));
    assertThat(shard.read("row")).containsExactly("f:q=newer");

    cluster.alter(new FamilySpec(1, "f", 1, 0, List.of(new FormerLimits(0, 1, 25))));
    assertThat(shard.read("row")).isEmpty();
  }

  private static final class Trial {
    private final long seed;
    private final RandomGenerator random;
    private final TestCluster cluster = new TestCluster();
    private final TreeMap<Long, String> model = new TreeMap<>();
    private FamilySpec family = new FamilySpec(1, "f", 1, 0);

    Trial(long seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
    }

    void run() throws InterruptedException {
      cluster.alter(family);
      HostedShard shard = cluster.openEmpty();
      for (int step = 0; step < 100; step++) {
        switch (random.nextInt(40)) {
          case 0 -> {
            shard.write("row", delete("f:q"));
            model.clear();
          }
          case 1, 2, 3, 4, 5, 6 -> alter();
          case 7, 8, 9, 10, 11 -> shard.flush();
          case 12, 13 -> shard.seal();
          case 14, 15 -> shard.shard().compact(() -> false);
          case 16 -> cluster.moveClock(1);
          default -> put(shard, "v" + step);
        }
        model.headMap(family.oldestKept(ClusterInstant.at(cluster.wallMicros()))).clear();
        while (model.size() > family.maxVersions()) {
          model.pollFirstEntry();
        }
        assertThat(shard.read("row"))
            .as("seed %d, step %d", seed, step)
            .containsExactlyElementsOf(model.descendingMap().values());
      }
    }

    private void put(HostedShard shard, String value) {
      long timestamp = cluster.wallMicros() - random.nextInt(8);
      shard.write("row", putAt("f:q", value, timestamp));
      model.put(timestamp, "f:q=" + value);
    }

    private void alter() {
      List<FormerLimits> former = new ArrayList<>(family.former());
      long oldestKept = family.oldestKept(ClusterInstant.at(cluster.wallMicros()));
      former.add(new FormerLimits(family.limitsVersion(), family.maxVersions(), oldestKept));
      long maxAge = random.nextInt(3) == 0 ? random.nextInt(1, 8) : 0;
      family = new FamilySpec(1, "f", random.nextInt(1, 6), maxAge, former);
      cluster.alter(family);
    }
  }
}
