package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.counted;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.increment;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.storage.memory.Faults;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

/** Sealing and merging, on the shard's owner. */
class RunsTest {
  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();

  private static List<String> spans(SealedRuns sealed) {
    return sealed.runs().stream()
        .map(run -> run.outline().after() + "-" + run.outline().through())
        .toList();
  }

  private SealedRuns writeAndSeal(String row) throws InterruptedException {
    shard.write(row, put("f:a", row));
    return shard.seal();
  }

  @Test
  void anEditInFlightHidesNothingAndIsInNoRunUntilItIsDurable() throws Exception {
    shard.write("r", put("f:a", "durable"));
    shard.shard().write(cluster.change("r", null, delete("f:a")));
    var seal = new Background<>(shard.shard().beginSeal()::finish);
    seal.awaitBlocked();
    assertThat(shard.read("r")).containsExactly("f:a=durable");

    shard.sync();

    assertThat(spans(seal.result())).containsExactly("0-2");
    assertThat(shard.read("r")).isEmpty();
  }

  @Test
  void anEditThatNeverReachesTheLogNeverReachesARun() {
    shard.shard().write(cluster.change("r", null, put("f:a", "lost")));
    PendingSeal seal = shard.shard().beginSeal();

    shard.shard().abandon();

    assertThatThrownBy(seal::finish).isInstanceOf(CancellationException.class);
  }

  @Test
  void noRunReachesAcrossTheEndOfAFlushThatIsUnderWay() throws Exception {
    writeAndSeal("a");
    shard.write("b", put("f:a", "b"));
    var commit = new CountDownLatch(1);
    cluster
        .storage()
        .inject(
            (_, _) -> {
              commit.await();
              return Faults.Fate.PROMPT;
            });
    Background<Void> flush = Background.run(shard::flush);
    flush.awaitBlocked();
    writeAndSeal("c");
    writeAndSeal("d");

    shard.mergeRuns();

    assertThat(spans(shard.seal())).containsExactly("0-1", "1-2", "2-4");
    commit.countDown();
    flush.result();
    assertThat(shard.seal().flushedThrough()).isEqualTo(2);
    assertThat(spans(shard.seal())).containsExactly("2-4");
  }

  @Test
  void aMergeThatAFlushOvertakesLeavesNoRun() throws InterruptedException {
    for (int i = 0; i < 15 * 256; i++) {
      shard.write("row " + i, put("f:a", "value"));
      if (i % 256 == 0) {
        shard.seal();
      }
    }

    shard.shard().mergeRuns(this::flushAndGoOn);

    assertThat(shard.changes()).hasSize(1);
    assertThat(shard.seal().runs()).isEmpty();
  }

  private boolean flushAndGoOn() {
    try {
      shard.flush();
      return false;
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void aRunHoldsTheOutcomesOfItsOwnEditsOnly() throws InterruptedException {
    for (long client = 0; client < 1000; client++) {
      var id = new ChangeId(client * 0x9E3779B97F4A7C15L, 1, cluster.wallMicros() / 1000, 0);
      shard.write(new Change(id, bytes("r"), null, List.of(increment("g:n", 1))));
    }
    shard.seal();

    assertThat(shard.write("r", increment("g:n", 1))).isEqualTo(counted(1001L));

    assertThat(shard.seal().runs().getLast().outline().bytes()).isLessThan(400);
  }

  @Test
  void runsStayFewAndTakeLessHeapThanTheLiveTable() throws InterruptedException {
    long live = 0;
    for (int seal = 0; seal < 100; seal++) {
      long before = shard.shard().usage().memoryTableBytes();
      for (int i = 0; i < 300; i++) {
        shard.write("row " + i + " " + seal, put("f:a", "value"));
      }
      live += shard.shard().usage().memoryTableBytes() - before;
      shard.seal();
      shard.mergeRuns();
      assertThat(shard.seal().runs()).hasSizeLessThanOrEqualTo(13);
    }

    long ofRuns = shard.seal().runs().stream().mapToLong(run -> run.outline().bytes()).sum();
    assertThat(shard.shard().usage().memoryTableBytes()).isBetween(ofRuns, live / 2);
    assertThat(shard.read("row 7 3")).containsExactly("f:a=value");
  }
}
