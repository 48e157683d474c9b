package io.refloat.gateway;

import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.within;

import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.BulkMutation;
import com.google.cloud.bigtable.data.v2.models.ConditionalRowMutation;
import com.google.cloud.bigtable.data.v2.models.Filters.Filter;
import com.google.cloud.bigtable.data.v2.models.MutateRowsException;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Range.TimestampRange;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import com.google.cloud.bigtable.data.v2.models.Row;
import com.google.cloud.bigtable.data.v2.models.RowCell;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import io.grpc.Status;
import io.refloat.client.RowChange;
import io.refloat.protocol.Limits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Writes with Google's Java client. The races go through two gateways, which share no lock. */
class MutationsTest extends BigtableTestCase {
  private static final int RACERS = 6;
  private static final int ROUNDS = 25;
  private static final long FUTURE = 5_000_000_000_000_000L;

  private static Mutation deleteBetween(Mutation before, long from, long until) {
    return before.deleteCells("f", bytes("q"), TimestampRange.create(from, until));
  }

  private boolean check(String row, Filter predicate, Mutation then, Mutation otherwise) {
    return data.checkAndMutateRow(
        ConditionalRowMutation.create(table, row)
            .condition(predicate)
            .then(then)
            .otherwise(otherwise));
  }

  /** Each racer has a thread, and makes its moves with the numbers from 0 up. */
  private void race(ObjIntConsumer<BigtableDataClient> move) {
    IntStream.range(0, RACERS)
        .mapToObj(
            racer ->
                CompletableFuture.runAsync(
                    () ->
                        IntStream.range(0, ROUNDS)
                            .forEach(
                                round ->
                                    move.accept(
                                        cluster.clients.get(racer % 2), round * RACERS + racer)),
                    Thread.ofPlatform()::start))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Test
  void mutationsTakeEffectInOrderAndTheNativeClientSeesThem() {
    write("r", set("f", "a", 1000, "1").setCell("f", "b", 1000, "2").setCell("g", "a", 1000, "3"));
    write("r", Mutation.create().deleteCells("f", "a").deleteFamily("g").setCell("g", "c", 0, "4"));
    assertThat(read("r")).containsExactly("f:b@1000=2", "g:c@0=4");

    write("r", Mutation.createUnsafe().deleteRow().setCell("f", "q", -1, "now"));
    RowCell cell = data.readRow(table, "r").getCells().getFirst();
    assertThat(cell.getTimestamp() / 1000).isCloseTo(System.currentTimeMillis(), within(60_000L));
    assertThat(cluster.direct.table(name).get("r").orElseThrow().text("f", "q")).contains("now");
  }

  @Test
  void aRangeOfTimestampsIsDeletedInItsPlaceAmongTheMutations() {
    LongStream.rangeClosed(1, 4).forEach(i -> write("r", set("f", "q", i * 1000, "v" + i)));

    Mutation before = set("f", "q", 2000, "gone").setCell("f", "q", 4000, "replaced");
    write("r", deleteBetween(before, 2000, 4000).setCell("f", "q", 3000, "later"));

    assertThat(read("r")).containsExactly("f:q@4000=replaced", "f:q@3000=later", "f:q@1000=v1");
  }

  @Test
  void aRangeTakesInAnEarlierCellAtTheServersTimeAndAnEmptyOneNothing() {
    Mutation cells =
        Mutation.createUnsafe().setCell("f", "q", -1, "now").setCell("f", "q", FUTURE, "kept");

    write("r", deleteBetween(deleteBetween(cells, 1000, FUTURE), FUTURE, FUTURE));

    assertThat(read("r")).containsExactly("f:q@" + FUTURE + "=kept");
  }

  @Test
  void anAppendThatIsTooLargeForAServerToReturnIsAppliedOnce() {
    String large = "x".repeat(Limits.MAX_RETURNED_BYTES);
    write("r", set("f", "q", 0, large));

    Row row = data.readModifyWriteRow(ReadModifyWriteRow.create(table, "r").append("f", "q", "y"));

    assertThat(row.getCells().getFirst().getValue()).isEqualTo(bytes(large + "y"));
    assertThat(row).isEqualTo(data.readRow(table, "r", FILTERS.limit().cellsPerColumn(1)));
  }

  @Test
  void eachEntryOfABatchSucceedsOrFailsAloneAndInItsRowsOrder() {
    BulkMutation bulk =
        BulkMutation.create(table)
            .add("a", set("f", "q", 1000, "first"))
            .add("b", set("absent", "q", 1000, "x"))
            .add("a", set("f", "q", 1000, "second"))
            .add("z", set("f", "q", 1000, "kept").setCell("f", "q", 2000, "gone"))
            .add("z", deleteBetween(Mutation.create(), 2000, 3000))
            .add("z", set("f", "q", 2000, "later"));

    var failure = catchThrowableOfType(MutateRowsException.class, () -> data.bulkMutateRows(bulk));

    assertThat(failure.getFailedMutations()).extracting(it -> it.getIndex()).containsExactly(1);
    assertThat(read("a")).containsExactly("f:q@1000=second");
    assertThat(read("z")).containsExactly("f:q@2000=later", "f:q@1000=kept");
  }

  @Test
  void aPredicateChoosesOneBranch() {
    Mutation yes = set("g", "answer", 0, "yes");
    Mutation no = set("g", "answer", 0, "no");

    assertThat(data.checkAndMutateRow(ConditionalRowMutation.create(table, "r").then(yes)))
        .isFalse();
    assertThat(read("r")).isEmpty();
    assertFails(
        Status.Code.NOT_FOUND,
        "'absent'",
        () -> check("r", FILTERS.family().exactMatch("absent"), yes, no));
    assertThat(read("r")).isEmpty();
    assertThat(check("r", FILTERS.family().regex("absent.*"), yes, no)).isFalse();
    assertThat(check("r", FILTERS.value().regex("n."), set("f", "q", 1000, "v"), no)).isTrue();
    assertThat(check("r", FILTERS.family().exactMatch("g"), deleteBetween(yes, 0, 2000), no))
        .isTrue();
    assertThat(read("r")).containsExactly("g:answer@0=yes");
  }

  @Test
  void ofThoseWhoFindRoomInARowOnlyAsManyAsFitGetIn() {
    var admitted = new AtomicIntegerArray(ROUNDS);
    Filter full = FILTERS.offset().cellsPerRow(1);

    race(
        (client, move) -> {
          var enter = ConditionalRowMutation.create(table, "r" + move / RACERS).condition(full);
          if (!client.checkAndMutateRow(enter.otherwise(set("f", "q" + move, 0, "in")))) {
            admitted.incrementAndGet(move / RACERS);
          }
        });

    for (int round = 0; round < ROUNDS; round++) {
      assertThat(read("r" + round)).hasSize(2).hasSize(admitted.get(round));
    }
  }

  @Test
  void ofThoseWhoFindACellOnlyOneDeletesIt() {
    IntStream.range(0, ROUNDS).forEach(round -> write("r" + round, set("f", "token", 0, "")));
    var taken = new ConcurrentLinkedQueue<Integer>();

    race(
        (client, move) -> {
          var take = ConditionalRowMutation.create(table, "r" + move / RACERS);
          if (client.checkAndMutateRow(take.then(Mutation.create().deleteRow()))) {
            taken.add(move / RACERS);
          }
        });

    assertThat(taken).hasSize(ROUNDS).doesNotHaveDuplicates();
  }

  @Test
  void aStreamOfPutsCannotStarveATestForExistence() {
    var stop = new AtomicBoolean();
    RowChange put = RowChange.of("r").put("f", "q", "v");
    cluster.direct.table(name).write(put);
    Runnable putting =
        () -> {
          while (!stop.get()) {
            cluster.direct.table(name).write(put);
          }
        };
    IntStream.range(0, 4).forEach(_ -> Thread.ofPlatform().start(putting));
    try {
      assertThat(
              check(
                  "r",
                  FILTERS.family().exactMatch("f"),
                  set("g", "q", 0, "y"),
                  set("g", "q", 0, "n")))
          .isTrue();
    } finally {
      stop.set(true);
    }
  }

  @Test
  void rulesApplyInOrderAndAnswerWithTheCellsThatTheyWrote() {
    write("r", set("f", "text", FUTURE, "a"));

    Row mixed =
        data.readModifyWriteRow(
            ReadModifyWriteRow.create(table, "r")
                .increment("g", "n", 2)
                .append("f", "text", "b")
                .increment("g", "n", 3)
                .append("f", "text", "c"));
    assertThat(mixed).isEqualTo(data.readRow(table, "r", FILTERS.limit().cellsPerColumn(1)));
    assertThat(cellsOf(mixed)).first().isEqualTo("f:text@" + FUTURE + "=abc");

    Row counted =
        data.readModifyWriteRow(
            ReadModifyWriteRow.create(table, "r").increment("g", "n", -1).increment("g", "n", 6));
    assertThat(counterIn(counted)).isEqualTo(10);
    assertThat(counted.getCells().getFirst())
        .isEqualTo(data.readRow(table, "r").getCells("g", "n").getFirst());

    List<String> before = read("r");
    for (var more :
        List.of(
            ReadModifyWriteRow.create(table, "r").increment("g", "n", 1),
            ReadModifyWriteRow.create(table, "r").append("g", "other", "x"))) {
      assertFails(
          Status.Code.INVALID_ARGUMENT,
          "8 bytes",
          () -> data.readModifyWriteRow(more.increment("f", "text", 1)));
    }
    assertThat(read("r")).isEqualTo(before);
  }

  @Test
  void racingAppendsAndIncrementsAreEachAppliedOnce() {
    var counts = new ConcurrentLinkedQueue<Long>();
    var texts = new ConcurrentLinkedQueue<String>();

    race(
        (client, move) -> {
          var rules = ReadModifyWriteRow.create(table, "r").increment("g", "n", 1);
          Row row =
              client.readModifyWriteRow(move % 3 == 0 ? rules : rules.append("f", "q", move + ","));
          counts.add(counterIn(row));
          row.getCells("f").forEach(cell -> texts.add(cell.getValue().toStringUtf8()));
        });

    assertThat(counts)
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(1, RACERS * ROUNDS).boxed().toList());
    String last = data.readRow(table, "r").getCells("f").getFirst().getValue().toStringUtf8();
    assertThat(last.split(",")).hasSize(RACERS * ROUNDS * 2 / 3).doesNotHaveDuplicates();
    assertThat(texts).allMatch(last::startsWith).doesNotHaveDuplicates();
  }

  @Test
  void deletingARangeLosesNoVersionThatIsPutMeanwhile() {
    race(
        (client, move) -> {
          Mutation mutation =
              move % 3 == 0
                  ? deleteBetween(Mutation.create(), 0, 1000)
                  : set("f", "q", (move + 1) * 1000L, "v");
          client.mutateRow(RowMutation.create(table, "r", mutation));
        });

    assertThat(read("r")).hasSize(RACERS * ROUNDS * 2 / 3);
  }

  private static long counterIn(Row row) {
    return row.getCells("g", "n").getFirst().getValue().asReadOnlyByteBuffer().getLong();
  }

  @Test
  void anEntryThatIsTooLargeFailsAlone() {
    String large = "v".repeat(9 << 20);
    BulkMutation batch =
        BulkMutation.create(table)
            .add("a", set("f", "q", 0, "v"))
            .add("b", set("f", "q", 0, large).setCell("f", "r", 0, large))
            .add("c", set("f", "q", 0, "v"));

    assertThat(
            catchThrowableOfType(MutateRowsException.class, () -> data.bulkMutateRows(batch))
                .getFailedMutations())
        .extracting(MutateRowsException.FailedMutation::getIndex)
        .containsExactly(1);
    assertThat(read("c")).containsExactly("f:q@0=v");
  }

  @Test
  void aPredicateOnOneSmallCellOfALargeRowIsAnswered() {
    assertTheLockOfALargeRowIsTaken(FILTERS.qualifier().exactMatch("lock"));
  }

  @Test
  void aPredicateThatNamesASmallCellOfALargeRowByAPatternIsAnswered() {
    assertTheLockOfALargeRowIsTaken(FILTERS.qualifier().regex("lock.*"));
  }

  /** A few are selected by the store in every family. With more, the whole row is read. */
  @Test
  void qualifiersWithNoFamilyAreFoundInEveryFamily() {
    write("r", set("f", "q0", 0, "1").setCell("g", "q0", 0, "2").setCell("g", "other", 0, "3"));
    for (int count : List.of(1, 16, 17)) {
      var any = FILTERS.interleave();
      IntStream.range(0, count).forEach(i -> any.filter(FILTERS.qualifier().exactMatch("q" + i)));

      assertThat(cellsOf(data.readRow(table, "r", any))).containsExactly("f:q0@0=1", "g:q0@0=2");
      assertThat(check("r", any, set("f", "q0", 0, "1"), set("f", "q0", 0, "wrong"))).isTrue();
    }
    var nowhere =
        FILTERS
            .chain()
            .filter(FILTERS.family().regex(""))
            .filter(FILTERS.qualifier().exactMatch("q0"));
    assertThat(check("r", nowhere, set("f", "q0", 0, "wrong"), set("f", "q0", 0, "1"))).isFalse();
  }

  private void assertTheLockOfALargeRowIsTaken(Filter lock) {
    for (int column = 0; column < 4; column++) {
      write("r", set("f", "large" + column, 0, "v".repeat(9 << 20)));
    }
    write("r", set("f", "lock", 0, "free"));
    var free = FILTERS.chain().filter(lock).filter(FILTERS.value().exactMatch("free"));

    assertThat(
            data.checkAndMutateRow(
                ConditionalRowMutation.create(table, "r")
                    .condition(free)
                    .then(set("f", "lock", 0, "mine"))))
        .isTrue();
  }

  @Test
  void aFewOfVeryManyVersionsCanBeDeleted() {
    for (long part = 0; part < 11; part++) {
      Mutation versions = Mutation.create();
      for (long version = 0; version < 10_000; version++) {
        versions.setCell("f", "q", (part * 10_000 + version) * 1_000, "v");
      }
      write("r", versions);
    }

    write("r", Mutation.create().deleteCells("f", bytes("q"), TimestampRange.create(0L, 10_000L)));

    assertThat(read("r")).hasSize(110_000 - 10);
  }

  @Test
  void ofThousandsOfEntriesForOneRowOnlyTheBadFailAndTheLastWins() {
    BulkMutation batch = BulkMutation.create(table);
    for (int i = 0; i < 20_000; i++) {
      batch.add("r", set(i == 777 ? "absent" : "f", "q" + i % 5_000, i == 19_999 ? 1 : 0, "v" + i));
    }

    var failure = catchThrowableOfType(MutateRowsException.class, () -> data.bulkMutateRows(batch));

    assertThat(failure.getFailedMutations())
        .extracting(it -> it.getIndex())
        .containsExactly(777, 19_999);
    assertThat(read("r"))
        .hasSize(5_000)
        .contains("f:q777@0=v15777", "f:q4998@0=v19998", "f:q4999@0=v14999");
  }
}
