package io.refloat.shard;

import static io.refloat.shard.fixture.Words.EVERYTHING;
import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.only;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static io.refloat.shard.fixture.Words.show;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.CellFilters;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What reads cost, counted in trips to storage and in cells looked at, never in time. */
class ReadCostTest {
  private static final int PAGE_WORK = 60_000;

  private final TestCluster cluster =
      new TestCluster(new ShardSettings(4 << 10, 1 << 20, PAGE_WORK));
  private final HostedShard shard = cluster.openEmpty();

  private static String number(int i) {
    return Integer.toString(10_000_000 + i);
  }

  private HostedShard reopenCold() throws InterruptedException {
    ShardRecord record = shard.close();
    cluster.replaceCache(1 << 20);
    return cluster.open(record);
  }

  private void writeWideRow(int columns) {
    for (int from = 0; from < columns; from += 10_000) {
      shard.write(
          "wide",
          IntStream.range(from, from + 10_000)
              .mapToObj(i -> put("f:" + number(i), "v"))
              .toArray(Mutation[]::new));
    }
  }

  private static List<ResultPage> pages(HostedShard shard, int maxBytes) {
    List<ResultPage> pages = new ArrayList<>();
    RowPosition after = null;
    for (byte[] from = {}; from != null; from = pages.getLast().resumeAt()) {
      var range = new KeyRange(from, new byte[0]);
      pages.add(
          shard
              .shard()
              .scan(new ScanSpec(range, Selection.NEWEST, after, Integer.MAX_VALUE, maxBytes)));
      after = pages.getLast().cut();
    }
    return pages;
  }

  @Test
  void oneColumnOfAMillionIsFoundBySeeking() throws InterruptedException {
    writeWideRow(1_000_000);
    HostedShard cold = reopenCold();
    AtomicInteger reads = cluster.countReads();

    ResultRow row = cold.shard().get(bytes("wide"), only("f:" + number(777_777)), 1 << 20);

    assertThat(show(row)).containsExactly("f:" + number(777_777) + "=v");
    assertThat(reads).hasValueLessThanOrEqualTo(6);
  }

  @Test
  void andSoIsARangeOfTen() throws InterruptedException {
    writeWideRow(200_000);
    HostedShard cold = reopenCold();
    AtomicInteger reads = cluster.countReads();
    var ten = new KeyRange(bytes(number(77_770)), bytes(number(77_780)));

    ResultRow row =
        cold.shard()
            .get(
                bytes("wide"),
                new Selection(
                    List.of(), List.of(), 1, 0, 0, 0, false, List.of(), ten, CellFilters.NONE),
                1 << 20);

    assertThat(show(row)).hasSize(10).startsWith("f:" + number(77_770) + "=v");
    assertThat(reads).hasValueLessThanOrEqualTo(6);
  }

  @Test
  void aScanForRecentCellsOrForOneFamilyPassesOtherBlocksUnread() throws InterruptedException {
    for (int i = 0; i < 2 * PAGE_WORK; i++) {
      shard.write(number(i), put("f:a", "old"));
    }
    cluster.moveClock(60_000_000);
    shard.write(number(50_000), put("f:a", "new"));
    shard.write(number(90_000), putAt("g:a", "other", 1));
    HostedShard cold = reopenCold();

    for (Selection few :
        List.of(new Selection(List.of(), List.of(), 1, cluster.wallMicros(), 0, 0), only("g:a"))) {
      ResultPage page = cold.shard().scan(new ScanSpec(KeyRange.ALL, few, null, 10, 1 << 20));
      assertThat(page.rows()).hasSize(1);
      assertThat(page.resumeAt()).isNull();
    }
  }

  @Test
  void aWideRowComesInPiecesOfTheSizeAskedFor() throws InterruptedException {
    writeWideRow(20_000);
    HostedShard cold = reopenCold();

    ResultRow first = cold.shard().get(bytes("wide"), Selection.NEWEST, 1000);
    List<ResultRow> pieces =
        pages(cold, 1000).stream().flatMap(page -> page.rows().stream()).toList();

    assertThat(first.more()).isTrue();
    assertThat(pieces)
        .allMatch(piece -> piece.cells().size() == first.cells().size() || !piece.more());
    assertThat(pieces.stream().flatMap(piece -> show(piece).stream()).toList())
        .isEqualTo(IntStream.range(0, 20_000).mapToObj(i -> "f:" + number(i) + "=v").toList());
  }

  @Test
  void aDeletedWideRowIsPassedWithoutReadingIt() throws InterruptedException {
    writeWideRow(200_000);
    HostedShard cold = reopenCold();
    cold.write("wide", new Mutation.DeleteRow());
    AtomicInteger reads = cluster.countReads();

    assertThat(cold.read("wide")).isEmpty();
    assertThat(reads).hasValueLessThanOrEqualTo(4);
  }

  @Test
  void aScanThroughTombstonesStopsOftenAndGetsThrough() {
    for (int i = 0; i < 3 * PAGE_WORK; i++) {
      shard.write(number(i), new Mutation.DeleteRow());
    }
    shard.write("survivor", put("f:a", "v"));

    List<ResultPage> pages = pages(shard, 1 << 20);

    assertThat(pages).hasSizeBetween(3, 4);
    assertThat(pages.getLast().rows()).hasSize(1);
  }

  @Test
  void theDeadVersionsOfAHotCellAreNotWalked() {
    for (int i = 0; i < 2 * PAGE_WORK; i++) {
      shard.write("lock", put("g:holder", "someone"));
      shard.write("lock", delete("g:holder"));
    }
    shard.write("next", put("f:a", "v"));

    assertThat(pages(shard, 1 << 20)).hasSize(1);
  }

  @Test
  void aSmallRowAmongManyDeadColumnsStillComesWhole() {
    shard.write(
        "r",
        IntStream.range(0, 2 * PAGE_WORK)
            .mapToObj(i -> delete("f:" + number(i)))
            .toArray(Mutation[]::new));
    shard.write("r", put("f:0", "first"), put("f:z", "last"));

    assertThat(show(pages(shard, 1 << 20).getFirst().rows().getFirst()))
        .containsExactly("f:0=first", "f:z=last");
  }

  @Test
  void moreVersionsThanAnyReplyCouldHoldAreRefused() {
    cluster.alter(new FamilySpec(1, "f", 100, 0));
    for (int i = 0; i < 7; i++) {
      shard.write("r", new Mutation.Put(column("f:a"), new byte[10 << 20], OptionalLong.empty()));
    }

    assertThatThrownBy(() -> shard.shard().get(bytes("r"), EVERYTHING, 1 << 20))
        .hasMessageContaining("ask for fewer");
    assertThat(shard.shard().get(bytes("r"), Selection.NEWEST, 1 << 20).cells()).hasSize(1);
  }

  @Test
  void openingReadsOnlyTheEndOfEachFile() throws InterruptedException {
    for (int i = 0; i < 3; i++) {
      writeWideRow(10_000);
      shard.flush();
    }
    ShardRecord record = shard.close();
    AtomicInteger reads = cluster.countReads();

    cluster.open(record);

    assertThat(reads).hasValue(3);
  }

  @Test
  void filtersSpareAbsentRowsAndScansReadAhead() throws InterruptedException {
    for (int i = 0; i < 100_000; i += 2) {
      shard.write(number(i), put("f:a", "value " + i));
    }
    HostedShard cold = reopenCold();
    AtomicInteger reads = cluster.countReads();

    for (int i = 1; i < 100_000; i += 200) {
      assertThat(cold.read(number(i))).isEmpty();
    }
    assertThat(reads.getAndSet(0)).isLessThan(30);

    ResultPage page =
        cold.shard().scan(new ScanSpec(KeyRange.ALL, Selection.NEWEST, null, 50_000, 1 << 30));
    assertThat(page.rows()).hasSize(50_000);
    assertThat(reads).hasValueLessThan(30); // for some 400 blocks
  }
}
