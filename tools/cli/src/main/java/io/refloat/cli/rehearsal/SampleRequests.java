package io.refloat.cli.rehearsal;

import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.mergeShards;
import static io.refloat.client.OperationRequest.moveShard;
import static io.refloat.client.OperationRequest.splitShard;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Requests of the everyday kinds, to a table of their own. For one thread. */
public final class SampleRequests {

  private static final Duration MAX_AGE = Duration.ofDays(1);
  private static final String FAMILY = "f";
  private static final String SERIES = "s";
  private static final ByteString COLUMN = ByteString.copyFromUtf8("value");
  private static final ByteString COUNTER = ByteString.copyFromUtf8("count");
  private static final int POINTS_IN_A_SERIES = 20;
  private static final int ROWS_IN_A_SCAN = 10;

  private final RefloatClient client;
  private final Table table;
  private final Environment environment;
  private int rows;

  public SampleRequests(RefloatClient client, String table, Environment environment) {
    this.client = client;
    this.table = client.table(table);
    this.environment = environment;
  }

  /** Neighbouring numbers fall in different shards. */
  public static ByteString key(int row) {
    return ByteString.copyFromUtf8(HexFormat.of().toHexDigits(Integer.reverse(row)));
  }

  public void awaitLive(String server) throws InterruptedException {
    while (client.admin().status().getServersList().stream()
        .noneMatch(it -> it.getName().equals(server) && it.getState() == ServerStatus.State.LIVE)) {
      environment.sleep(Duration.ofMillis(20));
    }
  }

  public void create(int shards) {
    List<Family> families =
        List.of(Family.named(FAMILY).withMaxAge(MAX_AGE), Family.named(SERIES).withMaxAge(MAX_AGE));
    client.admin().run(createTable(table.name(), families, evenHexSplits(shards)));
  }

  /** Writes so many new rows. */
  public void add(int count, int valueBytes) {
    table.writeAll(
        IntStream.range(rows, rows + count).mapToObj(row -> change(row, valueBytes)).toList());
    rows += count;
  }

  /** Gets, scans from and changes so many of the rows, all at once, as a backlog does. */
  public void revisit(int count) {
    var answers = new ArrayList<CompletableFuture<?>>();
    for (int i = 0; i < count; i++) {
      answers.add(table.getAsync(key(anyRow()), Cells.NEWEST));
      Scan scan = Scan.range(key(anyRow()), ByteString.EMPTY).limit(ROWS_IN_A_SCAN);
      answers.add(table.scan(scan).firstPageAsync());
      RowChange swap = RowChange.of(key(anyRow())).put(FAMILY, COLUMN, COLUMN);
      answers.add(table.writeAsync(swap.onlyIf(FAMILY, COLUMN, COLUMN)));
      answers.add(table.writeAsync(change(anyRow(), Long.BYTES)));
    }
    answers.forEach(CompletableFuture::join);
  }

  /** Splits the first shard, merges it again and moves it, each while its rows are in use. */
  public void reshape(String target) throws InterruptedException {
    List<OperationRequest> operations =
        List.of(
            splitShard(table.name(), key(0).concat(COLUMN)),
            mergeShards(table.name(), key(0)),
            moveShard(table.name(), key(0), target));
    for (OperationRequest operation : operations) {
      var done =
          CompletableFuture.runAsync(
              () -> client.admin().run(operation), it -> environment.start("operation", it));
      while (!done.isDone()) {
        table.write(change(0, Long.BYTES));
        table.getAsync(key(0), Cells.NEWEST).join();
        environment.sleep(Duration.ofMillis(1));
      }
      done.join();
    }
  }

  private int anyRow() {
    return environment.random().nextInt(rows);
  }

  /** A sixteenth of the shards have time series, which are stored by columns. */
  private RowChange change(int row, int valueBytes) {
    RowChange change = RowChange.of(key(row));
    if (row % 16 == 15) {
      for (int point = 0; point < POINTS_IN_A_SERIES; point++) {
        change = change.put(SERIES, number(point), number(row + point));
      }
      return change;
    }
    var bytes = new byte[valueBytes];
    environment.random().nextBytes(bytes);
    ByteString value = ByteString.copyFrom(bytes);
    long expired = environment.wallMicros() - 2 * TimeUnit.MICROSECONDS.convert(MAX_AGE);
    return switch (environment.random().nextInt(16)) {
      case 0, 1 -> change.increment(FAMILY, COUNTER, 1);
      case 2 -> change.put(FAMILY, COLUMN, COLUMN).onlyIfAbsent(FAMILY, COLUMN);
      case 3 -> change.put(FAMILY, COLUMN, value).deleteColumn(FAMILY, COUNTER);
      case 4 -> change.deleteRow().put(FAMILY, COLUMN, value);
      case 5 -> change.put(FAMILY, COLUMN, expired, value);
      default -> change.put(FAMILY, COLUMN, value);
    };
  }

  /** A large request is measured before it is parsed, by code that small ones never run. */
  public void putLarge() {
    table.write(RowChange.of(key(0)).put(FAMILY, COLUMN, ByteString.copyFrom(new byte[4 << 20])));
  }

  private static ByteString number(long value) {
    return ByteString.copyFrom(Longs.toByteArray(value));
  }
}
