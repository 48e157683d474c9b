package io.refloat.shard;

import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.budget.MemoryBudget.Use;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.storage.StorageException;
import io.refloat.storage.memory.Faults;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WalBackedEditsTest {
  private static final int ROWS = 500;

  private final TestCluster cluster = new TestCluster();

  /** Of 10 MB in 100 pieces, each of which has rows from all over the shard. */
  private HostedShard heirOfALargeLog() {
    HostedShard shard = cluster.openEmpty();
    shard.write("changed", putAt("g:a", "deleted", 9));
    for (int i = 0; i < ROWS; i++) {
      shard.write(rowOf(i), put("g:a", valueOf(i)));
      if (i == ROWS / 2) {
        shard.write("changed", delete("g:a"));
      }
    }
    shard.write("changed", putAt("g:a", "live", 1));
    return cluster.openLeavingInLog(shard.crash());
  }

  private static String rowOf(int i) {
    return i % 5 + " " + i;
  }

  private static String valueOf(int i) {
    var bytes = new byte[10_000];
    new Random(i).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private static void assertHasAll(HostedShard shard) {
    assertThat(shard.read("changed")).containsExactly("g:a=live");
    for (int i = 0; i < ROWS; i++) {
      assertThat(shard.read(rowOf(i))).containsExactly("g:a=" + valueOf(i));
    }
  }

  @Test
  void aFlushHoldsOnlyAFewPiecesOfTheLogAtOnce() throws InterruptedException {
    HostedShard heir = heirOfALargeLog();
    var peak = new AtomicLong();
    cluster
        .storage()
        .inject(
            (_, _) -> {
              peak.accumulateAndGet(heir.budget().used(Use.FLUSH), Math::max);
              return Faults.Fate.PROMPT;
            });

    heir.flush();

    assertThat(peak.get()).isPositive().isLessThan(2 << 20);
    assertHasAll(heir);
    heir.compact();
    assertHasAll(cluster.open(heir.crash()));
  }

  @Test
  void aFlushThatRunsOutOfRoomGoesOnLaterAndLeavesNoStrayFile() throws InterruptedException {
    HostedShard heir = heirOfALargeLog();
    cluster.storage().setCapacity(5 << 20);
    assertThatThrownBy(heir::flush).isInstanceOf(StorageException.class);
    assertThat(heir.changes()).isEmpty();
    assertThat(heir.read("changed")).containsExactly("g:a=live");

    cluster.storage().setCapacity(1L << 40);
    heir.flush();

    assertThat(heir.changes().stream().map(FileChange::added).flatMap(List::stream))
        .map(file -> file.path())
        .containsExactlyInAnyOrderElementsOf(cluster.storage().list("sorted/", "", 1000));
    assertHasAll(cluster.open(heir.crash()));
  }
}
