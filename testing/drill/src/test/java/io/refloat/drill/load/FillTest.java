package io.refloat.drill.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.drill.history.RowRange;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FillTest {
  private final List<RowRange> shards = RowRange.ALL.cut(10);
  private final List<List<RowRange>> groups = List.of(shards.subList(0, 3), shards.subList(6, 10));
  private final SplittableRandom random = new SplittableRandom(1);
  private final Fill fill =
      new Fill(7, groups.stream().map(it -> Skew.LOG_NORMAL.over(it, random)).toList(), 5_000);

  @Test
  void aRowAndItsNumberFollowFromEachOther() {
    for (int number = 0; number < fill.size(); number++) {
      long row = fill.row(number);
      assertThat(Fill.fillOf(row)).isEqualTo(7);
      assertThat(fill.countThrough(row - 1)).isEqualTo(number);
      assertThat(fill.countThrough(row)).isEqualTo(number + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 20})
  void everyRowIsSentOnceHoweverManyWrite(int writers) {
    assertThat(IntStream.range(0, writers).flatMap(it -> numbersOf(fill.partOf(it, writers))))
        .hasSize(10_000)
        .doesNotHaveDuplicates()
        .allMatch(number -> number >= 0 && number < 10_000);
  }

  @Test
  void asManyWritersAsGroupsTakeOneEach() {
    assertThat(numbersOf(fill.partOf(0, 2))).hasSize(5_000).allMatch(number -> number < 5_000);
  }

  @Test
  void eachGroupGetsItsRowsAndSharesThemUnevenly() {
    assertThat(fill.countThrough(shards.get(2).last())).isEqualTo(5_000);
    assertThat(fill.countThrough(shards.get(5).last())).isEqualTo(5_000);
    assertThat(
            groups.getLast().stream()
                .map(it -> fill.countThrough(it.last()) - fill.countThrough(it.first())))
        .doesNotHaveDuplicates();
  }

  @Test
  void underZipfTheSecondShardGetsAboutHalfAsMuchAsTheFirst() {
    var zipf = new Fill(0, List.of(Skew.ZIPF.over(shards, random)), 100_000);
    List<Integer> counts = shards.stream().map(zipf::countIn).sorted().toList().reversed();
    assertThat((double) counts.get(0) / counts.get(1)).isBetween(1.98, 1.99);
  }

  @Test
  void oneShardCanBeGivenMostOfTheRows() {
    Shares shares = Skew.LOG_NORMAL.over(shards, random).withLargestAt(80);
    var hot = new Fill(0, List.of(shares), 10_000);
    assertThat(hot.size()).isEqualTo(10_000);
    assertThat(hot.countIn(shares.largest())).isBetween(7_999, 8_001);
  }

  private static IntStream numbersOf(Fill.Part part) {
    return IntStream.range(0, part.size()).map(part::numberAtTurn);
  }
}
