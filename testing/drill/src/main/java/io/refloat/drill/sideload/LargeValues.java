package io.refloat.drill.sideload;

import static io.refloat.drill.sideload.SideLoad.FAMILY;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.history.Promise;
import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Values of up to 10 MB are written to one shard, while many readers on a slow link ask for one of
 * them. Their reads wait for the server's memory, as the writes pass through it.
 */
public final class LargeValues {
  private static final long LINK_BYTES_PER_SECOND = 10_000_000;
  private static final int SLOW_READERS = 150;
  private static final int WRITERS = 8;
  private static final Duration BETWEEN_WRITES = Duration.ofMillis(20);
  private static final Duration BETWEEN_LARGE_WRITES = Duration.ofSeconds(2);

  private final SideLoad load;

  private LargeValues(SideLoad load) {
    this.load = load;
  }

  /** Needs a cluster that serves. Returns the name of its table. */
  public static String start(SideLoad load) {
    return new LargeValues(load).start();
  }

  private String start() {
    Table table = load.createTable(load.connect(), 1);
    Table slow = load.connect(new SlowLink(LINK_BYTES_PER_SECOND)).table(table.name());
    var popular = new Document("popular", 3 << 20);
    var largest = new Document("largest", 10 << 20);
    popular.write(table);
    load.repeat(SLOW_READERS, Duration.ZERO, _ -> popular.read(slow));
    load.repeat(1, BETWEEN_LARGE_WRITES, _ -> popular.write(table));
    load.repeat(1, BETWEEN_LARGE_WRITES, _ -> largest.write(table));
    load.repeat(1, BETWEEN_LARGE_WRITES, _ -> largest.read(table));
    for (int writer = 0; writer < WRITERS; writer++) {
      var own = new Document("small-" + writer, 100_000);
      load.repeat(1, BETWEEN_WRITES, _ -> own.write(table));
    }
    return table.name();
  }

  /** A cell whose timestamp counts its writes, so that a late one hides none. Its bytes follow. */
  private final class Document {
    private static final ByteString BODY = ByteString.copyFromUtf8("body");

    private final ByteString row;
    private final int bytes;
    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong acknowledged = new AtomicLong();

    Document(String row, int bytes) {
      this.row = ByteString.copyFromUtf8(row);
      this.bytes = bytes;
    }

    void write(Table table) {
      long number = sent.incrementAndGet();
      table.write(RowChange.of(row).put(FAMILY, BODY, number, valueOf(number)));
      acknowledged.accumulateAndGet(number, Math::max);
    }

    void read(Table table) {
      long least = acknowledged.get();
      Optional<Cell> cell = table.get(row, Cells.NEWEST).flatMap(it -> it.cell(FAMILY, BODY));
      long number = cell.map(Cell::timestampMicros).orElse(0L);
      String read = "a get of %s gave write %d".formatted(row.toStringUtf8(), number);
      if (number < least || number > sent.get()) {
        load.broke(Promise.LATEST_WRITE, read + ", after write " + least + " was acknowledged");
      } else if (cell.isPresent() && !cell.get().value().equals(valueOf(number))) {
        load.broke(Promise.ATOMIC_ROW, read + " with other bytes");
      }
      load.noteChecked();
    }

    private ByteString valueOf(long number) {
      var value = new byte[bytes];
      new SplittableRandom(number * 31 + row.hashCode()).nextBytes(value);
      return UnsafeByteOperations.unsafeWrap(value);
    }
  }
}
