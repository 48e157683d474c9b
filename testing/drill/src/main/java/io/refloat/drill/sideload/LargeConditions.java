package io.refloat.drill.sideload;

import static io.refloat.drill.sideload.SideLoad.FAMILY;

import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.client.WriteResult;
import io.refloat.drill.history.Promise;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Many changes at once, each with a condition on a large value whose timestamp it also reads. They
 * need more memory than a small server has for work in progress. Each counts itself in its row.
 */
public final class LargeConditions {
  private static final ByteString BODY = ByteString.copyFromUtf8("body");
  private static final ByteString COUNT = ByteString.copyFromUtf8("count");
  private static final int SHARDS = 64;
  private static final int ROWS = 64;
  private static final int VALUE_BYTES = 2 << 20;
  private static final int CLIENTS = 16;
  private static final int THREADS_PER_CLIENT = 8;

  private final SideLoad load;
  private final AtomicLongArray sent = new AtomicLongArray(ROWS);
  private final AtomicLongArray acknowledged = new AtomicLongArray(ROWS);

  private LargeConditions(SideLoad load) {
    this.load = load;
  }

  /** Needs a cluster that serves. Returns the name of its table. */
  public static String start(SideLoad load) {
    return new LargeConditions(load).start();
  }

  private String start() {
    RefloatClient first = load.connect();
    Table table = load.createTable(first, SHARDS);
    var value = new byte[VALUE_BYTES];
    new SplittableRandom(0).nextBytes(value);
    for (int row = 0; row < ROWS; row++) {
      table.write(RowChange.of(keyOf(row)).put(FAMILY, BODY, ByteString.copyFrom(value)));
    }
    first.admin().run(OperationRequest.flushTable(table.name()));
    for (int client = 0; client < CLIENTS; client++) {
      Table own = load.connect().table(table.name());
      load.repeat(THREADS_PER_CLIENT, Duration.ZERO, random -> change(own, random.nextInt(ROWS)));
    }
    return table.name();
  }

  private void change(Table table, int row) {
    long least = acknowledged.get(row) + 1;
    sent.incrementAndGet(row);
    WriteResult result =
        table.write(
            RowChange.of(keyOf(row))
                .onlyIfAny(Cells.NEWEST.column(FAMILY, BODY))
                .increment(FAMILY, COUNT, 1)
                .readTimestamp(FAMILY, BODY));
    if (!result.applied()) {
      load.broke(Promise.LATEST_WRITE, "a condition missed the value in row " + keyOf(row));
      return;
    }
    long count = result.counters().getFirst();
    long most = sent.get(row);
    if (count < least || count > most) {
      load.broke(
          Promise.EXACTLY_ONCE,
          "row %s counted %d changes, not %d to %d".formatted(keyOf(row), count, least, most));
    }
    acknowledged.accumulateAndGet(row, count, Math::max);
    load.noteChecked();
  }

  private static String keyOf(int row) {
    return "%08x".formatted((1L << 32) / ROWS * row);
  }
}
