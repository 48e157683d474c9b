package io.refloat.fileservice.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.catalog.raft.DiskWatch.Indexes;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskWatchTest {
  private final DiskWatch watch = new DiskWatch();

  @Test
  void anIdleDiskIsNeverBlamed() {
    assertThat(holdsBackAt(0, new Indexes(5, 5, 5))).isFalse();
    assertThat(holdsBackAt(60_000, new Indexes(5, 5, 5))).isFalse();
  }

  @Test
  void aDiskThatAFollowerOutpacesIsBlamedSoonAndUntilItCatchesUp() {
    assertThat(holdsBackAt(0, new Indexes(6, 5, 5))).isFalse();
    assertThat(holdsBackAt(400, new Indexes(6, 5, 6))).isFalse();
    assertThat(holdsBackAt(600, new Indexes(6, 5, 6))).isTrue();
    assertThat(holdsBackAt(700, new Indexes(6, 6, 6))).isFalse();
  }

  @Test
  void aDiskThatIsNoSlowerThanTheFollowersIsBlamedOnlyWhenItIsStuck() {
    assertThat(holdsBackAt(0, new Indexes(6, 5, 5))).isFalse();
    assertThat(holdsBackAt(2_900, new Indexes(6, 5, 5))).isFalse();
    assertThat(holdsBackAt(3_100, new Indexes(6, 5, 5))).isTrue();
  }

  private boolean holdsBackAt(long millis, Indexes log) {
    return watch.holdsBack(log, Duration.ofMillis(millis).toNanos());
  }
}
