package io.refloat.shard.memtable;

import static io.refloat.shard.fixture.Words.put;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.edit.EditBuilder;
import io.refloat.shard.edit.EditScanner;
import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.Epoch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Tables large enough to span many pages and chunks, which the model test's never do. */
class MemoryTablesTest {
  private static final int EDITS = 60_000;

  private final TestCluster cluster = new TestCluster();
  private final SplittableRandom random = new SplittableRandom(1);

  /** Rows of mixed lengths, some with long shared prefixes, and some with thousands of cells. */
  private String row() {
    String digits = Integer.toString(random.nextInt(1 << random.nextInt(1, 24)), 3);
    return List.of("", "a long shared prefix ", "é").get(random.nextInt(3))
        + digits.replace('0', '\0');
  }

  private byte[] edit(long counter) {
    Change change = cluster.change(row(), null, put("f:" + random.nextInt(3), "value"));
    return new EditBuilder(
            change, cluster.schema(), List.of(), ClusterInstant.at(0), random.nextInt(100))
        .encode(new Sequence(1, counter));
  }

  /** Returns the counters of a table's cells, having checked their order. */
  private static List<Long> walk(Memtable table, long through) {
    List<Long> counters = new ArrayList<>();
    var previous = new StoredCell();
    CellCursor cursor = table.cursor(through);
    for (StoredCell cell = cursor.seek(previous); cell != null; cell = cursor.next()) {
      assertThat(cell.compareTo(previous)).isPositive();
      previous.moveTo(cell);
      counters.add(cell.counter());
    }
    return counters;
  }

  @Test
  void sortingInBulkGivesTheOrderThatInsertingDoes() {
    var live = new LiveMemtable(new Epoch(1));
    var replayed = new ReplayedMemtable.Builder();
    for (int counter = 1; counter <= EDITS; counter++) {
      byte[] edit = edit(counter);
      live.add(edit);
      var scanner = new EditScanner(ByteBuffer.wrap(edit));
      scanner.next();
      replayed.add(scanner);
    }

    assertThat(walk(replayed.build(), EDITS)).hasSize(EDITS).isEqualTo(walk(live, EDITS));
  }

  @Test
  void aReaderSeesExactlyTheEditsUpToItsCounterWhileTheTableGrows() throws Exception {
    var table = new LiveMemtable(new Epoch(1));
    var added = new AtomicInteger();
    Background<Void> writer =
        Background.run(
            () -> {
              while (added.get() < EDITS) {
                table.add(edit(added.get() + 1));
                added.incrementAndGet();
              }
            });

    int through;
    do {
      through = added.get();
      assertThat(walk(table, through)).hasSize(through);
    } while (through < EDITS);
    writer.result();
  }

  @Test
  void seeksInEitherDirectionFindWhatASortedSetDoes() {
    var table = new LiveMemtable(new Epoch(1));
    var rows = new TreeSet<byte[]>(Arrays::compareUnsigned);
    for (int counter = 1; counter <= EDITS; counter++) {
      table.add(edit(counter));
    }
    CellCursor cursor = table.cursor(EDITS);
    for (StoredCell cell = cursor.seek(new StoredCell()); cell != null; cell = cursor.next()) {
      rows.add(cell.copyRow());
    }

    for (int i = 0; i < EDITS / 4; i++) {
      byte[] row = row().getBytes(UTF_8);
      StoredCell found = cursor.seek(StoredCell.beforeRow(row));
      assertThat(found == null ? null : found.copyRow()).isEqualTo(rows.ceiling(row));
      assertThat(cursor.rewindBelow(StoredCell.beforeRow(row))).isEqualTo(rows.lower(row));
    }
  }
}
