package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.increment;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.Deadline;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryBudget.Use;
import io.refloat.shard.budget.MemoryMeter;
import io.refloat.shard.file.ReadScope;
import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Condition;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.RowPosition;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Real threads on one row that is too wide to be read under the shard's lock. Every change adds one
 * to its first and its last column. Memory is short, and some changes give up waiting.
 */
class BusyWideRowTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 15);
  private static final Duration PATIENT = Duration.ofMinutes(5);

  private final TestCluster cluster = new TestCluster(ShardSettings.DEFAULT);
  private final MemoryBudget budget = new MemoryBudget(cluster, 16 << 20);
  private final Queue<Long> counts = new ConcurrentLinkedQueue<>();
  private HostedShard shard = cluster.openEmpty();
  private volatile boolean done;

  @Test
  void everyChangeIsAtomicAndNoReadIsTorn() throws Exception {
    for (int i = 0; i < 100; i++) {
      shard.write("r", put("g:m" + i, "v".repeat(30_000)));
    }
    add(null, PATIENT);
    cluster.replaceCache(0);
    shard = cluster.open(shard.close());

    List<Background<Void>> slow =
        List.of(Background.run(this::addSlowly), Background.run(this::addSlowly));
    List<Background<Void>> others =
        List.of(
            untilDone(() -> add(null, PATIENT)),
            untilDone(() -> add(null, Duration.ofMillis(1))),
            untilDone(() -> add(new Condition.OnCells(Selection.NEWEST, _ -> true), Duration.ZERO)),
            untilDone(this::readInPieces),
            untilDone(this::readInPieces),
            untilDone(this::rewrite));
    try {
      awaitAll(slow);
    } finally {
      done = true;
    }
    awaitAll(others);

    assertThat(counts.stream().sorted().toList())
        .isEqualTo(LongStream.rangeClosed(1, counts.size()).boxed().toList());
    assertThat(budget.used(Use.READ) + budget.used(Use.LARGE_READ)).isZero();
  }

  private void addSlowly() {
    for (int round = 0; round < ROUNDS; round++) {
      var seen = new AtomicLong();
      var condition =
          new Condition.OnCells(
              Selection.NEWEST,
              cells -> {
                seen.set(countIn(cells));
                return true;
              });
      assertThat(add(condition, PATIENT)).isEqualTo(seen.get() + 1);
    }
  }

  /** The new count, or null if the change came too late. */
  private @Nullable Long add(@Nullable Condition condition, Duration patience) {
    Change change = cluster.change("r", condition, increment("g:a", 1), increment("g:z", 1));
    CompletableFuture<Outcome> outcome;
    try (MemoryMeter meter = meter(patience)) {
      outcome = shard.shard().write(change, ReadScope.waiting(meter));
    } catch (MemoryMeter.LateException _) {
      return null;
    }
    shard.sync();
    Long count = ((Outcome.Applied) outcome.join()).counters().getFirst();
    counts.add(count);
    return count;
  }

  private void readInPieces() {
    long acknowledged = counts.size();
    var range = new KeyRange(bytes("r"), bytes("r\0"));
    List<ResultCell> cells = new ArrayList<>();
    RowPosition after = null;
    do {
      try (MemoryMeter meter = meter(PATIENT)) {
        var scan = new ScanSpec(range, Selection.NEWEST, after, 1, 1 << 20, true);
        ResultPage page = shard.shard().scan(scan, ReadScope.waiting(meter));
        if (page.rowChanged()) {
          return;
        }
        page.rows().forEach(row -> cells.addAll(row.cells()));
        after = page.cut();
      }
    } while (after != null);
    assertThat(countIn(cells)).isGreaterThanOrEqualTo(acknowledged);
  }

  private void rewrite() throws InterruptedException {
    switch (cluster.random().nextInt(4)) {
      case 0 -> shard.flush();
      case 1 -> shard.shard().compact(() -> false);
      case 2 -> cluster.heldTables().measure(-1);
      default -> {
        shard.seal();
        shard.mergeRuns();
      }
    }
  }

  private static long countIn(List<ResultCell> cells) {
    assertThat(cells.size()).isEqualTo(102);
    assertThat(cells.getFirst().value()).isEqualTo(cells.getLast().value());
    return ByteBuffer.wrap(cells.getFirst().value()).getLong();
  }

  private MemoryMeter meter(Duration patience) {
    return MemoryMeter.forRead(
        budget, Deadline.after(cluster, patience), cluster.random().nextInt(3));
  }

  /** Bounded, so that the shard never has to forget an outcome. */
  private Background<Void> untilDone(Background.Work work) {
    return Background.run(
        () -> {
          for (int i = 0; !done && i < 1_000 * ROUNDS; i++) {
            work.run();
          }
        });
  }

  private static void awaitAll(List<Background<Void>> threads) throws Exception {
    for (Background<Void> thread : threads) {
      thread.result();
    }
  }
}
