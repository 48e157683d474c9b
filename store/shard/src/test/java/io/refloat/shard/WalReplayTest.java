package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.DeadEpoch;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.storage.StorageException;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WalReplayTest {
  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();

  private ShardRecord crashAfter(int edits) {
    for (int i = 0; i < edits; i++) {
      shard.write("row " + i, put("f:a", "value " + i));
    }
    return shard.crash();
  }

  /** The same record, in whose tail {@code arrival} comes before the last edit does. */
  private static ShardRecord beforeLastEdit(ShardRecord record, Runnable arrival) {
    DeadEpoch dead = record.dead().getFirst();
    var tail =
        new AbstractList<byte[]>() {
          @Override
          public byte[] get(int index) {
            if (index == size() - 1) {
              arrival.run();
            }
            return dead.tail().get(index);
          }

          @Override
          public int size() {
            return dead.tail().size();
          }
        };
    return record.withDead(dead.with(List.of(), tail));
  }

  /** Hazard 13: a shard takes new writes while old edits still arrive. */
  @Test
  void thereIsNoShardUntilItsLastEditIsReplayed() throws Exception {
    var arrived = new CompletableFuture<Void>();
    ShardRecord record = beforeLastEdit(crashAfter(20), arrived::join);
    var opening = new Background<>(() -> cluster.open(record));
    opening.awaitBlocked();

    arrived.complete(null);

    assertThat(opening.result().read("row 19")).containsExactly("f:a=value 19");
  }

  /** Hazard 13: one watermark cannot describe old and new edits, so the old have a flag. */
  @Test
  void inheritedEditsCountAsFlushedOnlyWhenAFileHoldsThem() throws InterruptedException {
    for (int i = 0; i < 4; i++) {
      shard.write("r", put("g:a", "filed"));
      shard.flush();
    }
    shard.write("r", put("g:b", "replayed"));
    HostedShard heir = cluster.open(shard.crash());
    heir.write("r", put("g:c", "new"));

    heir.compact();
    assertThat(heir.changes().getLast().inheritanceFlushed()).isFalse();
    assertThat(heir.changes().getLast().flushedThrough()).isZero();
    heir.flush();

    assertThat(heir.changes().getLast().inheritanceFlushed()).isTrue();
    assertThat(cluster.open(heir.crash()).read("r"))
        .containsExactly("g:a=filed", "g:b=replayed", "g:c=new");
  }

  @Test
  void editsThatExceedMemoryAreSpilledAndReportedWithTheFirstFlush() throws InterruptedException {
    HostedShard heir = cluster.open(crashAfter(1000), 10_000);

    assertThat(heir.shard().usage().memoryTableBytes()).isLessThanOrEqualTo(10_000);
    assertThat(heir.changes()).isEmpty();
    assertThat(heir.shard().needsCompaction()).isFalse();
    ShardRecord closed = heir.close();
    assertThat(closed.files()).hasSizeGreaterThan(4);
    HostedShard next = cluster.open(closed);
    for (int i = 0; i < 1000; i++) {
      assertThat(next.read("row " + i)).containsExactly("f:a=value " + i);
    }
  }

  @Test
  void aLogThatIsSpilledSideBySideKeepsTheLatestOfEachRow() throws InterruptedException {
    String padding = "x".repeat(50_000);
    for (int i = 0; i < 2000; i++) {
      shard.write("row " + i % 700, i % 3 == 0 ? delete("g:a") : put("g:a", i + padding));
    }

    HostedShard heir = cluster.open(shard.crash(), 40 << 20);

    assertThat(heir.shard().usage().memoryTableBytes()).isLessThanOrEqualTo(40 << 20);
    assertThat(heir.shard().usage().files()).isGreaterThan(2);
    heir.compact();
    for (int i = 1300; i < 2000; i++) {
      assertThat(heir.read("row " + i % 700))
          .isEqualTo(i % 3 == 0 ? List.of() : List.of("g:a=" + i + padding));
    }
  }

  @Test
  void aTailInheritedByOneSideOfAMergeRevivesNothingOnTheOther() throws InterruptedException {
    shard.write("a", put("f:a", "kept"));
    shard.write("z", put("f:a", "deleted"));
    ShardRecord parent = shard.crash();
    HostedShard upper = cluster.open(parent.from(bytes("m")));
    upper.write("z", new Mutation.DeleteRow());
    upper.compact();

    HostedShard merged = cluster.open(parent.below(bytes("m")).mergeWith(upper.close()));

    assertThat(merged.read("a")).containsExactly("f:a=kept");
    assertThat(merged.read("z")).isEmpty();
  }

  @Test
  void missingOrRepeatedEditsStopTheOpening() {
    ShardRecord record = crashAfter(21);
    DeadEpoch dead = record.dead().getFirst();
    List<byte[]> first = dead.tail().subList(0, 7);

    assertRefused(
        record, joining(dead, first, dead.tail().subList(14, 21)), "edit 15 follows edit 7");
    assertRefused(record, joining(dead, first, first), "edit 1 follows edit 7");
  }

  @Test
  void aTailThatLacksItsBeginningStopsTheOpening() {
    assertRefusedWithoutItsFirstEdits(
        crashAfter(21), "edit 8 follows edit 0", "edit 7 is in no file");
  }

  @Test
  void aTailThatLacksItsBeginningAfterAFlushStopsTheOpening() throws InterruptedException {
    shard.write("r", put("f:a", "filed"));
    shard.flush();

    assertRefusedWithoutItsFirstEdits(
        crashAfter(21), "edit 9 follows edit 1", "edit 8 is in no file");
  }

  private void assertRefusedWithoutItsFirstEdits(
      ShardRecord record, String complaint, String ifSaidToBeFlushed) {
    DeadEpoch dead = record.dead().getFirst();
    List<byte[]> rest = dead.tail().subList(7, 21);
    assertRefused(record, dead.with(List.of(), rest), complaint);
    long flushed = dead.flushedThrough() + 7;
    assertRefused(
        record,
        new DeadEpoch(dead.epoch(), dead.range(), flushed, List.of(), rest),
        ifSaidToBeFlushed);
  }

  @Test
  void aTailOfAnotherEpochStopsTheOpening() {
    ShardRecord record = crashAfter(3);
    var other = new DeadEpoch(new Epoch(99), KeyRange.ALL, 0, List.of(), shard.log());

    assertRefused(record, other, "another epoch");
  }

  @Test
  void aTailThatCannotBeReadIsNotTakenForEnded() {
    ShardRecord record =
        beforeLastEdit(
            crashAfter(20),
            () -> {
              throw new StorageException(StorageException.Reason.UNAVAILABLE, "it is a test");
            });

    assertThatThrownBy(() -> cluster.open(record)).isInstanceOf(StorageException.class);
  }

  private static DeadEpoch joining(DeadEpoch dead, List<byte[]> first, List<byte[]> second) {
    return dead.with(List.of(), Stream.concat(first.stream(), second.stream()).toList());
  }

  private void assertRefused(ShardRecord record, DeadEpoch dead, String complaint) {
    assertThatThrownBy(() -> cluster.open(record.withDead(dead)))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContainingAll(dead.epoch().toString(), complaint);
  }
}
