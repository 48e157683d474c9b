package io.refloat.shard;

import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.storage.StorageException;
import io.refloat.storage.memory.Faults;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class FlushTest {
  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();

  /** Returns once the flush has frozen the memory table, and is waiting for something. */
  private Background<Void> startFlush() {
    Background<Void> flush = Background.run(shard::flush);
    flush.awaitBlocked();
    return flush;
  }

  /** Hazard 2: a flush starts with appends in flight. */
  @Test
  void theWatermarkCoversExactlyTheEditsInTheFile() throws Exception {
    shard.write("a", put("f:a", "durable"));
    shard.shard().write(cluster.change("b", null, put("f:a", "in flight")));
    Background<Void> flush = startFlush();
    assertThat(shard.changes()).isEmpty();

    shard.write("c", put("f:a", "later"));
    flush.result();

    assertThat(shard.changes().getLast().flushedThrough()).isEqualTo(2);
    ShardRecord record = shard.crash();
    HostedShard filesOnly = cluster.open(record.withDead());
    assertThat(filesOnly.read("b")).containsExactly("f:a=in flight");
    assertThat(filesOnly.read("c")).isEmpty();
    assertThat(cluster.open(record).read("c")).containsExactly("f:a=later");
  }

  @Test
  void anEditThatNeverReachesTheLogNeverReachesAFile() {
    shard.shard().write(cluster.change("r", null, put("f:a", "lost")));
    Background<Void> flush = startFlush();

    shard.shard().abandon();

    assertThatThrownBy(flush::result).hasCauseInstanceOf(CancellationException.class);
    assertThat(cluster.storage().list("sorted/", "", 10)).isEmpty();
  }

  /** Hazard 4: one family is flushed, and the split then discards another family's edits. */
  @Test
  void aFlushTakesEveryFamily() throws InterruptedException {
    shard.write("r", put("g:a", "quiet"));
    shard.write("r", put("f:a", "busy"));
    shard.flush();

    ShardRecord record = shard.crash();

    assertThat(record.dead()).isEmpty();
    assertThat(cluster.open(record).read("r")).containsExactly("f:a=busy", "g:a=quiet");
  }

  static List<Faults> failures() {
    return List.of(
        Faults.on(Faults.Call.COMMIT_FILE, "sorted/", new Faults.Fate.Refuse()),
        Faults.on(Faults.Call.COMMIT_FILE, "sorted/", new Faults.Fate.LoseReply()));
  }

  /** Hazard 5: a flush is interrupted after its snapshot, and the server keeps serving. */
  @ParameterizedTest
  @MethodSource("failures")
  void aFailedFlushLosesNothing(Faults failure) throws InterruptedException {
    shard.write("r", put("f:a", "1"));
    long held = shard.shard().usage().memoryTableBytes();
    cluster.storage().inject(failure);
    assertThatThrownBy(shard::flush).isInstanceOf(StorageException.class);
    assertThat(shard.changes()).isEmpty();
    assertThat(shard.shard().usage().memoryTableBytes()).isEqualTo(held);
    shard.write("r", put("f:b", "2"));
    assertThat(shard.read("r")).containsExactly("f:a=1", "f:b=2");

    cluster.storage().inject(Faults.NONE);
    shard.flush();

    FileChange change = shard.changes().getLast();
    assertThat(change.abandoned()).hasSize(1).doesNotContain(change.added().getFirst().path());
    assertThat(shard.shard().usage().memoryTableBytes()).isZero();
    assertThat(cluster.open(shard.crash().withDead()).read("r")).containsExactly("f:a=1", "f:b=2");
  }

  /** Hazard 5: storage fails just after the commit. A flush needs nothing more of it by then. */
  @ParameterizedTest
  @EnumSource(names = {"OPEN_FILE", "READ_FILE"})
  void aFlushWhoseFileCannotBeReadBackLosesNothing(Faults.Call call) throws InterruptedException {
    shard.write("r", put("f:a", "1"));
    cluster.storage().inject(Faults.on(call, "sorted/", new Faults.Fate.Refuse()));
    shard.flush();
    shard.write("r", put("f:b", "2"));

    cluster.storage().inject(Faults.NONE);
    assertThat(shard.read("r")).containsExactly("f:a=1", "f:b=2");
    shard.flush();

    assertThat(shard.changes()).hasSize(2).allMatch(change -> change.abandoned().isEmpty());
    assertThat(shard.shard().usage().memoryTableBytes()).isZero();
    assertThat(cluster.open(shard.crash().withDead()).read("r")).containsExactly("f:a=1", "f:b=2");
  }

  @Test
  void anInterruptedFlushLosesNothing() throws InterruptedException {
    shard.shard().write(cluster.change("r", null, put("f:a", "1")));
    Background<Void> flush = startFlush();
    flush.interrupt();
    assertThatThrownBy(flush::result).hasCauseInstanceOf(InterruptedException.class);

    ShardRecord record = shard.close();

    assertThat(record.dead()).isEmpty();
    assertThat(cluster.open(record).read("r")).containsExactly("f:a=1");
  }

  @Test
  void aShardWithNothingNewWritesNoFile() throws InterruptedException {
    shard.flush();
    shard.write("r", put("f:a", "1"));
    shard.flush();
    shard.flush();

    assertThat(shard.changes()).hasSize(1);
  }
}
