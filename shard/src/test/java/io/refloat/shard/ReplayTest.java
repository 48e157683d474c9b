package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.CorruptDataException;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.LogPiece;
import io.refloat.shard.model.Mutation;
import io.refloat.storage.StorageException;
import io.refloat.storage.memory.Faults;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ReplayTest {
  private final TestCluster cluster = new TestCluster();
  private final HostedShard shard = cluster.openEmpty();

  private ShardRecord crashAfter(int edits) {
    for (int i = 0; i < edits; i++) {
      shard.write("row " + i, put("f:a", "value " + i));
    }
    return shard.crash();
  }

  /** Hazard 13: a shard takes new writes while old edits still arrive. */
  @Test
  void thereIsNoShardUntilItsLastPieceIsReplayed() throws Exception {
    ShardRecord record = crashAfter(20);
    String last = record.pieces().getLast().path().name();
    var arrive = new CountDownLatch(1);
    cluster
        .storage()
        .inject(
            (_, name) -> {
              if (name.equals(last)) {
                arrive.await();
              }
              return Faults.Fate.PROMPT;
            });
    var opening = new Background<>(() -> cluster.open(record));
    opening.awaitBlocked();

    arrive.countDown();

    assertThat(opening.result().read("row 19")).containsExactly("f:a=value 19");
  }

  /** Hazard 13: one watermark cannot describe old and new edits, so the old have a flag. */
  @Test
  void piecesCountAsFlushedOnlyWhenAFileHoldsThem() throws InterruptedException {
    for (int i = 0; i < 4; i++) {
      shard.write("r", put("g:a", "filed"));
      shard.flush();
    }
    shard.write("r", put("g:b", "replayed"));
    HostedShard heir = cluster.open(shard.crash());
    heir.write("r", put("g:c", "new"));

    heir.compact();
    assertThat(heir.changes().getLast().piecesFlushed()).isFalse();
    assertThat(heir.changes().getLast().flushedThrough()).isZero();
    heir.flush();

    assertThat(heir.changes().getLast().piecesFlushed()).isTrue();
    assertThat(cluster.open(heir.crash()).read("r"))
        .containsExactly("g:a=filed", "g:b=replayed", "g:c=new");
  }

  @Test
  void piecesThatExceedMemoryAreSpilledAndReportedWithTheFirstFlush() throws InterruptedException {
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
  void aPieceInheritedByOneSideOfAMergeRevivesNothingOnTheOther() throws InterruptedException {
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
  void aMissingOrRepeatedPieceStopsTheOpening() {
    ShardRecord record = crashAfter(21);
    List<LogPiece> pieces = record.pieces();

    assertThatThrownBy(() -> cluster.open(record.withPieces(List.of(pieces.get(0), pieces.get(2)))))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContainingAll(pieces.get(2).path().name(), "edit 15 follows edit 7");
    assertThatThrownBy(() -> cluster.open(record.withPieces(List.of(pieces.get(0), pieces.get(0)))))
        .hasMessageContaining("edit 1 follows edit 7");
  }

  @Test
  void aMissingFirstPieceStopsTheOpening() {
    assertRefusedWithoutItsFirstPiece(crashAfter(21), "edit 7 is in no file");
  }

  @Test
  void aMissingFirstPieceAfterAFlushStopsTheOpening() throws InterruptedException {
    shard.write("r", put("f:a", "filed"));
    shard.flush();

    assertRefusedWithoutItsFirstPiece(crashAfter(21), "edit 8 is in no file");
  }

  private void assertRefusedWithoutItsFirstPiece(ShardRecord whole, String complaint) {
    ShardRecord lacking = whole.withPieces(whole.pieces().stream().skip(1).toList());
    assertThatThrownBy(() -> cluster.open(lacking))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(complaint);
  }

  @Test
  void aPieceOfAnotherEpochStopsTheOpening() {
    ShardRecord record = crashAfter(3);
    LogPiece piece = cluster.storePiece(new Epoch(99), KeyRange.ALL, shard.log());

    assertThatThrownBy(() -> cluster.open(record.withPieces(List.of(piece))))
        .hasMessageContaining("another epoch");
  }

  @Test
  void aPieceThatCannotBeReadIsNotTakenForEmpty() {
    ShardRecord record = crashAfter(20);
    String last = record.pieces().getLast().path().name();
    cluster.storage().inject(Faults.on(Faults.Call.READ_FILE, last, new Faults.Fate.Refuse()));

    assertThatThrownBy(() -> cluster.open(record)).isInstanceOf(StorageException.class);
  }
}
