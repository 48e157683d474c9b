package io.refloat.shard;

import static io.refloat.shard.fixture.Words.increment;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.FamilySet;
import io.refloat.shard.model.Stamping;
import io.refloat.shard.model.TimestampUnit;
import org.junit.jupiter.api.Test;

/** A counter in a table of milliseconds, where each increment adds a version, as in HBase. */
class BusyCounterTest {
  private static final Stamping ADDING_VERSIONS =
      new Stamping(TimestampUnit.MILLIS, Stamping.OnNewest.KEEP, false);

  @Test
  void aPutResetsOneThatChanges500TimesASecond() {
    assertAPutResetsIt(2_000);
  }

  @Test
  @KnownBug(id = "KN3", failsWith = "the reset is read")
  void andOneThatChanges2000TimesASecond() {
    assertAPutResetsIt(500);
  }

  private static void assertAPutResetsIt(long microsBetweenChanges) {
    var cluster = new TestCluster();
    cluster.alterInMillis(TimestampUnit.MILLIS, TestCluster.G);
    HostedShard shard = cluster.openEmpty();
    for (int i = 0; i < 100; i++) {
      Change it = cluster.change("r", null, increment("g:n", 1));
      shard.write(
          new Change(it.id(), it.row(), null, it.mutations(), ADDING_VERSIONS, FamilySet.NONE, 0));
      cluster.moveClock(microsBetweenChanges);
    }

    shard.write("r", put("g:n", "reset"));

    // A counter's bytes would make the log of a failure unreadable.
    assertThat(shard.read("r").contains("g:n=reset")).as("the reset is read").isTrue();
  }
}
