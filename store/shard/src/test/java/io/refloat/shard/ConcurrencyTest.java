package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.increment;
import static io.refloat.shard.fixture.Words.text;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Outcome;
import io.refloat.shard.model.ResultPage;
import io.refloat.shard.model.ResultRow;
import io.refloat.shard.model.ScanSpec;
import io.refloat.shard.model.Selection;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConcurrencyTest {
  private static final int WRITERS = 3;
  private static final int CHANGES_EACH = 5000;
  private static final int ROWS = 5;

  private final TestCluster cluster = new TestCluster(new ShardSettings(256, 1 << 24, 100_000));
  private final HostedShard shard = cluster.openEmpty();
  private final AtomicLongArray acknowledged = new AtomicLongArray(ROWS);
  private final AtomicBoolean over = new AtomicBoolean();

  @Test
  void andWhileRunsAreSealedAndMerged() throws Exception {
    writeAmid(List.of(repeat(shard::seal), repeat(shard::seal), repeat(shard::mergeRuns)));
  }

  @Test
  void readersSeeWholeChangesAndEveryAcknowledgedOneWhileFilesComeAndGo() throws Exception {
    writeAmid(List.of());
  }

  /** Each change adds one to two counters of a row. */
  private void writeAmid(List<Background<Void>> more) throws Exception {
    List<Background<Void>> others =
        List.of(
            repeat(this::get),
            repeat(this::get),
            repeat(this::scan),
            repeat(shard::flush),
            repeat(this::compactAndDelete));
    try {
      for (Background<Void> writer :
          Stream.generate(() -> Background.run(this::write)).limit(WRITERS).toList()) {
        writer.result();
      }
    } finally {
      over.set(true);
    }
    for (Background<Void> other : ReadView.plus(others, more)) {
      other.result();
    }

    HostedShard heir = cluster.open(shard.crash());
    for (int row = 0; row < ROWS; row++) {
      assertThat(count(heir.shard().get(key(row), Selection.NEWEST, 1000)))
          .isEqualTo(WRITERS * CHANGES_EACH / ROWS);
    }
  }

  private Background<Void> repeat(Background.Work work) {
    return Background.run(
        () -> {
          while (!over.get()) {
            work.run();
          }
        });
  }

  private void write() {
    for (int i = 0; i < CHANGES_EACH; i++) {
      int row = i % ROWS;
      var outcome =
          (Outcome.Applied) shard.write(text(key(row)), increment("f:n", 1), increment("g:n", 1));
      acknowledged.accumulateAndGet(row, outcome.counters().getFirst(), Math::max);
    }
  }

  private void get() {
    for (int row = 0; row < ROWS; row++) {
      long before = acknowledged.get(row);
      assertThat(count(shard.shard().get(key(row), Selection.NEWEST, 1000)))
          .isGreaterThanOrEqualTo(before);
    }
  }

  private void scan() {
    long before = IntStream.range(0, ROWS).mapToLong(acknowledged::get).sum();
    ResultPage page =
        shard.shard().scan(new ScanSpec(KeyRange.ALL, Selection.NEWEST, null, 100, 1 << 20));
    assertThat(page.rows().stream().mapToLong(ConcurrencyTest::count).sum())
        .isGreaterThanOrEqualTo(before);
  }

  private void compactAndDelete() throws InterruptedException {
    int seen = shard.changes().size();
    shard.shard().compact(() -> false);
    for (int i = seen; i < shard.changes().size(); i++) {
      shard.changes().get(i).removed().forEach(file -> cluster.storage().delete(file.path()));
    }
  }

  private static long count(ResultRow row) {
    if (row.cells().isEmpty()) {
      return 0;
    }
    assertThat(row.cells()).hasSize(2);
    assertThat(row.cells().getFirst().value()).isEqualTo(row.cells().getLast().value());
    return ByteBuffer.wrap(row.cells().getFirst().value()).getLong();
  }

  private static byte[] key(int row) {
    return bytes("row " + row);
  }
}
