package io.refloat.shard;

import static io.refloat.shard.fixture.Words.EVERYTHING;
import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.show;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.knownbug.KnownBug;
import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.fixture.Words;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that do not fit in one reply, which here has room for one column. */
class CutRowTest {
  private final TestCluster cluster = new TestCluster();
  private HostedShard shard = cluster.openEmpty();

  @Test
  void aRowIsNotCutForWhatNoReadReturns() {
    shard.write("row", put("f:a", "kept"), put("g:gone", "x"));
    shard.write("row", delete("f:never"), delete("g:gone"));

    assertThat(shard.shard().get(bytes("row"), EVERYTHING, 1).more()).isFalse();
    assertThat(piece(null).cut()).isNull();
  }

  @Test
  void aFamilyThatIsDroppedAndAddedAgainMakesAScanSkipNoOther() {
    shard.write("row", put("f:1", "x"), put("f:2", "x"), put("g:keep", "untouched"));
    RowPosition after = requireNonNull(piece(null).cut());
    cluster.alter(TestCluster.G, new FamilySpec(300, "f", 1, 0));

    assertThat(piece(after).rowChanged()).isTrue();
    var inPieces = new RowPosition(after.family(), after.qualifier(), 0, 0, 0, 0);
    assertThat(show(piece(inPieces).rows().getFirst())).containsExactly("g:keep=untouched");
  }

  @Test
  void onlyTheAlterationOfASelectedFamilyBeginsARowAgain() {
    shard.write("row", put("g:1", "x"), put("g:2", "x"));
    Selection onlyG = new Selection(List.of("g"), List.of(), 1, 0, 0, 0);
    RowPosition after = requireNonNull(piece(onlyG, null).cut());

    cluster.alter(TestCluster.G, new FamilySpec(300, "h", 1, 1_000_000));
    assertThat(piece(onlyG, after).rows()).flatMap(Words::show).containsExactly("g:2=x");

    cluster.alter(new FamilySpec(TestCluster.G.id(), "g", 77, 0));
    assertThat(piece(onlyG, after).rowChanged()).isTrue();
  }

  @Test
  @KnownBug(id = "N36", failsWith = "the rest of the row")
  void aRowIsReadOnAfterItsShardHasMoved() {
    shard.write("row", put("g:1", "x"), put("g:2", "x"));
    RowPosition after = piece(null).cut();
    shard = cluster.open(shard.crash());

    assertThat(piece(after).rows()).as("the rest of the row").isNotEmpty();
  }

  @Test
  void laterPiecesLeaveOutWhatWasWrittenSinceTheFirst() {
    shard.write("row", put("g:1", "old"), put("g:2", "old"));
    RowPosition after = piece(null).cut();
    shard.write("row", put("g:1", "new"), put("g:2", "new"));

    assertThat(show(piece(after).rows().getFirst())).containsExactly("g:2=old");
  }

  @Test
  void aRowThatIsWrittenSealedAndFlushedBetweenItsPiecesIsStillReadAsOfTheFirst()
      throws InterruptedException {
    shard.write("row", put("g:1", "old"), put("g:2", "old"), put("g:3", "old"));
    RowPosition after = piece(null).cut();

    shard.write("row", put("g:2", "new"));
    shard.seal();
    ResultPage second = piece(after);
    shard.write("row", new Mutation.DeleteRow());
    shard.flush();
    assertThat(cluster.heldTables().measure(Long.MAX_VALUE)).isPositive();
    ResultPage third = piece(second.cut());

    assertThat(second.rows()).flatMap(Words::show).containsExactly("g:2=old");
    assertThat(third.rows()).flatMap(Words::show).containsExactly("g:3=old");
    assertThat(cluster.heldTables().measure(Long.MAX_VALUE)).isZero();
  }

  @Test
  void andSoIsOneThatIsCompactedWhoseOldFilesGoAfterItsLastPiece() throws InterruptedException {
    shard.write("row", put("g:1", "old"), put("g:2", "old"));
    shard.flush();
    RowPosition after = piece(null).cut();
    for (int i = 0; i < 8; i++) {
      shard.write("row", put("g:2", "new"));
      shard.flush();
      shard.compact();
      shard.shard().reportCompactions();
    }
    assertThat(shard.changes()).allMatch(change -> change.removed().isEmpty());
    assertThat(shard.shard().needsCompaction()).isFalse();

    assertThat(piece(after).rows()).flatMap(Words::show).containsExactly("g:2=old");

    shard.shard().reportCompactions();
    assertThat(shard.changes()).filteredOn(change -> !change.removed().isEmpty()).hasSize(8);
    assertThat(cluster.open(shard.crash()).read("row")).containsExactly("g:1=old", "g:2=new");
  }

  @Test
  void whatIsKeptForARowsPiecesIsTakenBackWhenThereIsNoRoom() throws InterruptedException {
    shard.write("row", put("g:1", "old"), put("g:2", "old"));
    RowPosition after = piece(null).cut();
    shard.write("row", put("g:2", "new"));
    shard.flush();

    assertThat(cluster.heldTables().measure(0)).isZero();
    assertThat(piece(after).rowChanged()).isTrue();
  }

  @Test
  void aLaterReaderDoesNotReplaceWhatIsKeptWithFilesThatLackExpiredCells()
      throws InterruptedException {
    cluster.alter(new FamilySpec(1, "f", 1, 1_000_000), TestCluster.G);
    shard.write("row", put("f:1", "brief"), put("f:2", "brief"), put("g:1", "x"), put("g:2", "x"));
    ResultPage first = piece(null);
    cluster.moveClock(2_000_000);
    shard.flush();
    ResultPage ofALaterReader = piece(null);

    assertThat(first.rows()).flatMap(Words::show).containsExactly("f:1=brief");
    assertThat(piece(first.cut()).rows()).flatMap(Words::show).containsExactly("f:2=brief");
    assertThat(piece(ofALaterReader.cut()).rows()).flatMap(Words::show).containsExactly("g:2=x");
  }

  @Test
  void anEditThatComesWhileTheFirstPieceWaitsForStorageIsInEveryPieceOrInNone() throws Exception {
    for (int file = 0; file < 2; file++) {
      shard.write("row", put("g:1", "old"), put("g:2", "old"));
      shard.flush();
    }
    ShardRecord record = shard.close();
    cluster.replaceCache(0);
    shard = cluster.open(record);
    shard.write("other", put("g:", ""));
    CountDownLatch storage = cluster.holdNextCall();
    var first = new Background<>(() -> piece(null));
    first.awaitBlocked();
    shard.shard().beginSeal();
    shard.write("row", put("g:1", "new"), put("g:2", "new"));
    storage.countDown();

    List<String> cells = new ArrayList<>(show(first.result().rows().getFirst()));
    cells.addAll(show(piece(first.result().cut()).rows().getFirst()));

    assertThat(cells).isIn(List.of("g:1=old", "g:2=old"), List.of("g:1=new", "g:2=new"));
  }

  @Test
  void aColumnIsCutBetweenVersionsAndItsLimitsHoldAcrossThePieces() {
    for (int version = 1; version <= 5; version++) {
      shard.write("row", put("f:a", "a" + version), put("f:b", "b" + version));
    }

    assertThat(piecesOfVersions(2)).containsExactly("f:a=a5", "f:a=a4", "f:b=b5", "f:b=b4");
    assertThat(piecesOfVersions(9))
        .containsExactly("f:a=a5", "f:a=a4", "f:a=a3", "f:b=b5", "f:b=b4", "f:b=b3");
  }

  private List<String> piecesOfVersions(int versions) {
    var selection = new Selection(List.of(), List.of(), versions, 0, 0, 0);
    List<String> pieces = new ArrayList<>();
    RowPosition after = null;
    do {
      var range = new KeyRange(bytes("row"), bytes("row\0"));
      ResultPage page = shard.shard().scan(new ScanSpec(range, selection, after, 10, 1, true));
      pieces.add(String.join(" ", show(page.rows().getFirst())));
      after = page.cut();
    } while (after != null);
    return pieces;
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, Long.MAX_VALUE})
  void piecesAddUpToTheRowAtTheFirstUnlessTheReaderIsTold(long roomToKeep)
      throws InterruptedException {
    RandomGenerator random = new SplittableRandom(1);
    int whole = 0;
    for (int read = 0; read < 1_500; read++) {
      shard = read % 10 == 0 ? cluster.openEmpty() : shard;
      for (int i = 0; i < 4; i++) {
        shard.write("row", put("g:" + random.nextInt(6), "r" + read));
      }
      List<String> expected = shard.read("row");
      List<String> found = new ArrayList<>();
      ResultPage page = piece(null);
      page.rows().forEach(row -> found.addAll(show(row)));
      while (page.cut() != null) {
        disturb(random);
        cluster.heldTables().measure(roomToKeep);
        page = piece(page.cut());
        page.rows().forEach(row -> found.addAll(show(row)));
      }
      if (!page.rowChanged()) {
        assertThat(found).isEqualTo(expected);
        whole++;
      }
    }
    assertThat(whole).isBetween(300, 1_400);
  }

  private void disturb(RandomGenerator random) throws InterruptedException {
    switch (random.nextInt(6)) {
      case 0 -> shard.write("row", put("g:" + random.nextInt(6), "later"));
      case 1 -> shard.write("row", delete("g:" + random.nextInt(6)));
      case 2 -> shard.write("row", new Mutation.DeleteRow());
      default -> {}
    }
    switch (random.nextInt(10)) {
      case 0 -> shard.seal();
      case 1 -> shard.flush();
      case 2 -> shard = cluster.open(shard.crash());
      case 3 -> {
        for (int i = 0; i < 4; i++) {
          shard.write("other", put("g:", ""));
          shard.flush();
        }
        shard.compact();
      }
      default -> {}
    }
  }

  private ResultPage piece(@Nullable RowPosition after) {
    return piece(EVERYTHING, after);
  }

  private ResultPage piece(Selection selection, @Nullable RowPosition after) {
    var range = new KeyRange(bytes("row"), bytes("row\0"));
    return shard.shard().scan(new ScanSpec(range, selection, after, 10, 1));
  }
}
