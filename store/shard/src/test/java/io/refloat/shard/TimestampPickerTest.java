package io.refloat.shard;

import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table of whole milliseconds, after the time has gone back. */
class TimestampPickerTest {
  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard;

  TimestampPickerTest() {
    cluster.adopt(new Schema(1, 1, List.of(new FamilySpec(1, "f", 100, 0)), true));
    shard = cluster.openEmpty();
    cluster.moveClock(60_000_000);
    List.of("a", "b").forEach(row -> shard.write(row, put("f:q", "first")));
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000_000, 5_000_000, 60_000_000})
  void putsThatAreApartKeepTheirVersions(long stepBack) {
    cluster.moveClock(-stepBack);

    for (int i = 0; i < 10; i++) {
      cluster.moveClock(200_000);
      List.of("a", "b").forEach(row -> shard.write(row, put("f:q", "later")));
    }

    assertThat(shard.read("a")).hasSize(11).endsWith("f:q=first");
    assertThat(shard.read("b")).hasSize(11).endsWith("f:q=first");
  }

  @Test
  void theTimeCatchesUpWithABusyRow() {
    cluster.moveClock(-50_000);

    for (int i = 0; i < 7_000; i++) {
      cluster.moveClock(100);
      shard.write("a", put("f:q", "later"));
    }

    assertThat(shard.lastPickedTimestamp()).isEqualTo(cluster.wallMicros());
  }
}
