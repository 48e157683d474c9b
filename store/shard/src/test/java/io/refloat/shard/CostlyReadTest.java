package io.refloat.shard;

import static io.refloat.shard.fixture.Words.APPLIED;
import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.column;
import static io.refloat.shard.fixture.Words.delete;
import static io.refloat.shard.fixture.Words.only;
import static io.refloat.shard.fixture.Words.put;
import static io.refloat.shard.fixture.Words.putAt;
import static io.refloat.shard.fixture.Words.show;
import static io.refloat.shard.fixture.Words.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.refloat.environment.Deadline;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryBudget.Use;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.CellFilters;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.Selection;
import io.refloat.storage.memory.Faults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gets and conditions that wait for memory, or pass very many cells. */
class CostlyReadTest {
  private static final String MEGABYTE = "v".repeat(1 << 20);

  private final TestCluster cluster = new TestCluster(ShardSettings.DEFAULT);
  private final MemoryBudget budget = new MemoryBudget(cluster, 16 << 20);
  private HostedShard shard = cluster.openEmpty();

  @Test
  void aChangeNeedsNoMemoryForValuesOfWhichItTakesOnlyTheTimestamps() throws InterruptedException {
    var mutations = new ArrayList<Mutation>();
    for (int i = 0; i < 20; i++) {
      shard.write("r", put("g:" + i, MEGABYTE));
      mutations.add(new Mutation.ReadTimestamp(column("g:" + i)));
      mutations.add(new Mutation.PutNewest(column("g:" + i), new byte[1]));
    }
    shard.flush();
    Change change = cluster.change("r", null, mutations.toArray(Mutation[]::new));

    assertThat(durable(shard.shard().write(change, waiting()))).isInstanceOf(Outcome.Applied.class);
    assertThat(get(waiting()).cells()).hasSize(20).allMatch(it -> it.value().length == 1);
  }

  @Test
  void aReadHoldsNoMemoryTableWhileItWaitsForMemory() throws Exception {
    shard.write("r", put("g:a", MEGABYTE));
    Background<ResultRow> read;
    try (var _ = budget.reserve(Use.LARGE_READ, 16 << 20)) {
      read = new Background<>(() -> get(waiting()));
      read.awaitBlocked();
      shard.write("r", put("g:a", "later"));
      shard.flush();

      assertThat(cluster.heldTables().measure(Long.MAX_VALUE)).isZero();
    }
    assertThat(read.result().cells().getFirst().value()).hasSize("later".length());
  }

  @Test
  void aLargeReadThatWaitsHoldsNoneOfTheMemoryOfSmallOnes() throws Exception {
    shard.write("r", put("g:a", MEGABYTE));
    shard = cluster.open(shard.close());
    Background<ResultRow> read;
    try (var _ = budget.reserve(Use.LARGE_READ, 16 << 20)) {
      read = new Background<>(() -> get(waiting()));
      read.awaitBlocked();

      assertThat(budget.used(Use.READ)).isZero();
    }
    assertThat(read.result().cells()).hasSize(1);
  }

  @Test
  void aChangeThatReadsTwiceWaitsForTheMemoryOfBoth() throws Exception {
    shard.write("r", put("g:a", MEGABYTE));
    var any = new Condition.OnCells(only("g:a"), cells -> !cells.isEmpty());
    Change change = cluster.change("r", any, new Mutation.Increment(column("g:a"), 1));
    Background<CompletableFuture<Outcome>> write;
    try (var _ = budget.reserve(Use.LARGE_READ, 4 << 20)) { // leaves room for one of the reads
      write = new Background<>(() -> shard.shard().write(change, waiting()));
      write.awaitBlocked();
    }

    assertThat(durable(write.result())).isInstanceOf(Outcome.NotACounter.class);
  }

  @Test
  void aReadOfManyDeadCellsGivesUpItsTurnAndHeedsItsDeadline() {
    leaveDeadColumns(60_000, "v");
    shard.write("r", put("g:last", "v"));

    assertThatThrownBy(() -> get(immediate())).isInstanceOf(ReadScope.WouldWaitException.class);
    assertThatThrownBy(() -> get(ReadScope.waiting(meter(Duration.ZERO))))
        .isInstanceOf(MemoryMeter.LateException.class);
    assertThat(show(get(waiting()))).containsExactly("g:last=v");
  }

  /** Its sender may have tried again by then, and have written something newer. */
  @Test
  void aChangeThatHasWaitedBeyondItsDeadlineIsNotMade() {
    shard.write("r", put("g:a", "newer"));
    Change late = cluster.change("r", null, delete("g:a"));

    assertThatThrownBy(() -> shard.shard().write(late, ReadScope.waiting(meter(Duration.ZERO))))
        .isInstanceOf(MemoryMeter.LateException.class);

    assertThat(show(get(waiting()))).containsExactly("g:a=newer");
  }

  @Test
  void aConditionPassesMoreDeadCellsThanFitInMemory() throws InterruptedException {
    leaveDeadColumnsInFiles(1_500);
    shard.write("r", put("g:last", "v"));

    assertThat(putIf(cells -> cells.size() == 1)).isEqualTo(APPLIED);
  }

  @Test
  void aSlowConditionOnABusyRowEndsAndMissesNoWrite() throws InterruptedException {
    leaveDeadColumnsInFiles(200);
    var written = new AtomicInteger();
    var heldUp = new AtomicInteger();
    atEachFetch(
        () -> {
          shard.shard().write(cluster.change("other", null, put("f:n", "v")), immediate());
          try {
            Mutation next = put("f:n", "" + (written.get() + 1));
            shard.shard().write(cluster.change("r", null, next), immediate());
            written.incrementAndGet();
          } catch (ReadScope.WouldWaitException _) {
            heldUp.incrementAndGet();
          }
        });

    assertThat(putIf(cells -> text(cells.getFirst().value()).equals("" + written.get())))
        .isEqualTo(APPLIED);
    assertThat(written).hasPositiveValue();
    assertThat(heldUp).hasPositiveValue();
  }

  @Test
  void aChangeThatWaitsForAClaimedRowComesAfterTheOneThatClaimedIt() throws Exception {
    leaveDeadColumnsInFiles(200);
    Change late = cluster.change("r", null, put("g:put", "late"));
    var waiter = new CompletableFuture<Background<CompletableFuture<Outcome>>>();
    atEachFetch(
        () -> {
          if (!waiter.isDone() && isClaimed()) {
            waiter.complete(new Background<>(() -> shard.shard().write(late, waiting())));
            waiter.join().awaitBlocked();
          }
        });

    assertThat(putIf(List::isEmpty)).isEqualTo(APPLIED);

    assertThat(waiter).isDone();
    assertThat(durable(waiter.join().result())).isEqualTo(APPLIED);
    assertThat(shard.read("r")).containsExactly("g:put=late");
  }

  @Test
  void aSlowConditionDoesNotCountACellThatExpiredWhileItWasRead() throws InterruptedException {
    cluster.alter(new FamilySpec(1, "f", 3, 1_000_000), TestCluster.G);
    leaveDeadColumnsInFiles(200);
    shard.write("r", put("f:brief", "v"));
    atEachFetch(() -> cluster.moveClock(isClaimed() ? 2_000_000 : 0));

    assertThat(putIf(List::isEmpty)).isEqualTo(APPLIED);
  }

  /** As in a series of samples with a limit on age. One expires at each call to storage. */
  @ParameterizedTest
  @CsvSource({"0, 0, false", "1, 0, false", "3, 0, false", "0, 2, false", "0, 2, true"})
  void aSlowConditionEndsThoughTheCellsThatItFindsKeepExpiring(
      int maxColumns, int maxCells, boolean perFamily) throws InterruptedException {
    int samples = 5_000;
    cluster.alter(TestCluster.G, new FamilySpec(300, "h", 1, samples));
    leaveDeadColumnsInFiles(200);
    long oldest = cluster.wallMicros() - samples;
    shard.write(
        "r",
        IntStream.range(0, samples)
            .mapToObj(i -> putAt("h:%04d".formatted(i), "v", oldest + i))
            .toArray(Mutation[]::new));
    atEachFetch(() -> cluster.moveClock(1));
    List<ResultCell> judged = new ArrayList<>();
    var limit = new CellFilters(null, null, KeyRange.ALL, maxCells, perFamily, false);
    var selection =
        new Selection(
            List.of(), List.of(), 1, 0, 0, maxColumns, false, List.of(), KeyRange.ALL, limit);

    assertThat(putIf(selection, judged::addAll)).isEqualTo(APPLIED);

    atEachFetch(() -> {});
    shard.write("r", delete("g:put"));
    assertThat(show(new ResultRow(bytes("r"), judged, false)))
        .isEqualTo(show(shard.shard().get(bytes("r"), selection, 1 << 20)));
  }

  /** The limit on columns alone takes more than the first look ahead does. */
  @Test
  void andAlsoIfThoseCellsAreLarge() throws InterruptedException {
    int samples = 150;
    cluster.alter(TestCluster.G, new FamilySpec(300, "h", 1, samples));
    leaveDeadColumnsInFiles(200);
    long oldest = cluster.wallMicros() - samples;
    for (int i = 0; i < samples; i++) {
      shard.write("r", putAt("h:%04d".formatted(i), "v".repeat(100_000), oldest + i));
    }
    atEachFetch(() -> cluster.moveClock(1));
    List<ResultCell> judged = new ArrayList<>();
    var selection = new Selection(List.of(), List.of(), 1, 0, 0, 12);

    assertThat(putIf(selection, judged::addAll)).isEqualTo(APPLIED);

    assertThat(judged.size()).isEqualTo(12);
  }

  @Test
  void thousandsOfChangesThatGiveUpWaitingForARowLeaveItFree() {
    var claims = new RowLockTable(new ReentrantLock());
    claims.whileClaimed(
        bytes("r"),
        waiting(),
        () -> {
          ReadScope late = ReadScope.waiting(meter(Duration.ZERO));
          for (int i = 0; i < 20_000; i++) {
            assertThatThrownBy(() -> claims.whileClaimed(bytes("r"), late, () -> true))
                .isInstanceOf(MemoryMeter.LateException.class);
          }
          return true;
        });

    ReadScope cannotWait = ReadScope.waiting(meter(Duration.ZERO));
    assertThat(claims.whileClaimed(bytes("r"), cannotWait, () -> true)).isTrue();
  }

  private boolean isClaimed() {
    try {
      shard.shard().write(cluster.change("r", null, delete("g:none")), immediate());
      return false;
    } catch (ReadScope.WouldWaitException _) {
      return true;
    }
  }

  private void atEachFetch(Runnable action) {
    cluster
        .storage()
        .inject(
            (_, _) -> {
              action.run();
              return Faults.Fate.PROMPT;
            });
  }

  private Outcome putIf(Predicate<List<ResultCell>> test) {
    return putIf(Selection.NEWEST, test);
  }

  private Outcome putIf(Selection selection, Predicate<List<ResultCell>> test) {
    var condition = new Condition.OnCells(selection, test);
    return durable(
        shard.shard().write(cluster.change("r", condition, put("g:put", "v")), waiting()));
  }

  private Outcome durable(CompletableFuture<Outcome> outcome) {
    shard.sync();
    return outcome.join();
  }

  private void leaveDeadColumns(int count, String value) {
    shard.write(
        "r",
        IntStream.range(0, count).mapToObj(i -> put("g:" + i, value)).toArray(Mutation[]::new));
    deleteColumns(count);
  }

  /**
   * Each is small enough to lie among the cells, rather than apart in chunks. Nothing is cached.
   */
  private void leaveDeadColumnsInFiles(int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      shard.write("r", put("g:" + i, "v".repeat(30_000)));
    }
    ShardRecord record = shard.close();
    cluster.replaceCache(0);
    shard = cluster.open(record);
    deleteColumns(count);
  }

  private void deleteColumns(int count) {
    shard.write(
        "r", IntStream.range(0, count).mapToObj(i -> delete("g:" + i)).toArray(Mutation[]::new));
  }

  private ResultRow get(ReadScope scope) {
    return shard.shard().get(bytes("r"), Selection.NEWEST, 1 << 20, scope);
  }

  private ReadScope waiting() {
    return ReadScope.waiting(meter(Duration.ofMinutes(1)));
  }

  private ReadScope immediate() {
    return ReadScope.immediate(meter(Duration.ZERO));
  }

  private MemoryMeter meter(Duration timeout) {
    return MemoryMeter.forRead(budget, Deadline.after(cluster, timeout));
  }
}
