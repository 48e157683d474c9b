package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.filter.KeyMask;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.BytePattern;
import io.refloat.shard.model.CellFilters;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.KeySelection;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What filters cost, and where they are refused. {@link ModelTest} checks what they return. */
class FilteredReadTest {
  private static final int PAGE_WORK = 2_000;

  private final TestCluster cluster =
      new TestCluster(new ShardSettings(4 << 10, 1 << 20, PAGE_WORK));
  private final HostedShard shard = cluster.openEmpty();

  static Stream<KeySelection> waysToAskForOneHost() {
    List<KeyRange> ranges =
        IntStream.range(0, 5)
            .mapToObj(hour -> new KeyRange(bytes(hour + "/2777"), bytes(hour + "/2778")))
            .toList();
    var mask = new KeyMask(bytes("?/2777"), new byte[] {0, -1, -1, -1, -1, -1});
    return Stream.of(
        new KeySelection(ranges, List.of(), null),
        new KeySelection(List.of(), List.of(mask), null),
        matching("^./2777"));
  }

  @ParameterizedTest
  @MethodSource("waysToAskForOneHost")
  void oneHostOfThousandsIsFoundBySeekingInEitherDirection(KeySelection keys)
      throws InterruptedException {
    writeHosts();

    for (boolean reversed : List.of(false, true)) {
      ResultPage page = page(shard, keys, reversed);
      assertThat(page.rows()).hasSize(5);
      assertThat(page.resumeAt()).isNull();
    }
  }

  @Test
  void aPatternThatCannotSeekEndsItsPageAfterSomeWork() throws InterruptedException {
    writeHosts();

    ResultPage page = page(shard, matching("nothing"), false);

    assertThat(page.rows()).isEmpty();
    assertThat(page.resumeAt()).asString().isStrictlyBetween("0/1000", "0/3000");
  }

  @Test
  void shardsThatCanHoldNoWantedKeyAreNotVisited() throws InterruptedException {
    HostedShard middle = cluster.open(shard.close().from(bytes("g")).below(bytes("h")));

    assertThat(
            middle
                .shard()
                .scan(scan(new KeyRange(bytes("g"), bytes("")), matching("^x"), false))
                .resumeAt())
        .isEqualTo(bytes("x"));
    assertThat(
            middle
                .shard()
                .scan(scan(new KeyRange(bytes(""), bytes("h")), matching("^b"), true))
                .resumeAt())
        .isEqualTo(bytes("c"));
  }

  @Test
  void valuesThatAreLeftOutAreNotFetched() throws InterruptedException {
    shard.write("r", put("f:large", "v".repeat(8 << 20)));
    ShardRecord files = shard.close();
    cluster.replaceCache(0);
    HostedShard cold = cluster.open(files);
    AtomicInteger reads = cluster.countReads();

    ResultRow row = get(cold, new CellFilters(null, null, KeyRange.ALL, 0, false, true));
    int withoutValue = reads.getAndSet(0);
    get(cold, CellFilters.NONE);

    assertThat(row.cells().getFirst().value()).isEmpty();
    assertThat(reads).hasValueGreaterThan(withoutValue);
  }

  @Test
  void aPatternPastALimitIsRefusedEvenWithNoRowToMatch() {
    assertThatThrownBy(() -> page(shard, matching("(a{200}){200}"), false))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("too large");
    assertThatThrownBy(() -> page(shard, matching("(a"), false))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("missing closing )");
  }

  @Test
  void andSoIsAMatchThatWouldTakeMinutes() {
    shard.write("r", put("f:large", "v".repeat(1 << 20)));
    var costly = new BytePattern(bytes("(.?){900}x"), true);

    assertThatThrownBy(
            () -> get(shard, new CellFilters(null, costly, KeyRange.ALL, 0, false, false)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("a value has 1048576");
  }

  private void writeHosts() throws InterruptedException {
    for (int host = 1_000; host < 4_000; host++) {
      for (int hour = 0; hour < 5; hour++) {
        shard.write(hour + "/" + host, put("f:q", "v"));
      }
      if (host == 3_000) {
        shard.flush();
      }
    }
  }

  private static KeySelection matching(String regex) {
    return new KeySelection(List.of(), List.of(), new BytePattern(bytes(regex), true));
  }

  private static ScanSpec scan(KeyRange range, KeySelection keys, boolean reversed) {
    return new ScanSpec(range, Selection.NEWEST, null, 100, 1 << 20, true, reversed, keys);
  }

  private static ResultPage page(HostedShard from, KeySelection keys, boolean reversed) {
    return from.shard().scan(scan(KeyRange.ALL, keys, reversed));
  }

  private static ResultRow get(HostedShard from, CellFilters filters) {
    return from.shard()
        .get(
            bytes("r"),
            new Selection(
                List.of(), List.of(), 1, 0, 0, 0, false, List.of(), KeyRange.ALL, filters),
            1 << 20);
  }
}
