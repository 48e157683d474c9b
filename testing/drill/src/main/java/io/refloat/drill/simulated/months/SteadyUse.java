package io.refloat.drill.simulated.months;

import com.google.protobuf.ByteString;
import io.refloat.client.Admin;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.simulated.files.StoreOnFileService;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Users whose live data stays the same size: a time series that expires, whose keys move on so that
 * old shards fall idle; rows that are overwritten and counted; a queue; and tables that last a day.
 */
final class SteadyUse {
  private static final String SERIES = "series";
  private static final String STATE = "state";
  private static final String DAILY = "daily";
  private static final String FAMILY = "f";
  private static final ByteString QUALIFIER = ByteString.copyFromUtf8("q");
  private static final int SERIES_SHARDS = 8;
  private static final int STATE_SHARDS = 4;
  private static final int STATE_ROWS = 64;
  private static final int POINTS_PER_VISIT = 8;
  private static final int VALUE_BYTES = 1_000;

  private final int visitsInAll;
  private final int visitsKept;
  private final Duration kept;
  private final long[] versions = new long[STATE_ROWS];
  private int visits;
  private long acknowledgedWrites;

  SteadyUse(int visitsInAll, Duration betweenVisits, Duration kept) {
    this.visitsInAll = visitsInAll;
    this.kept = kept;
    visitsKept = (int) kept.dividedBy(betweenVisits);
  }

  long acknowledgedWrites() {
    return acknowledgedWrites;
  }

  void createTables(Admin admin) {
    create(admin, SERIES, Family.named(FAMILY).withMaxAge(kept), SERIES_SHARDS);
    create(admin, STATE, Family.named(FAMILY), STATE_SHARDS);
    create(admin, DAILY, Family.named(FAMILY), 2);
  }

  private static void create(Admin admin, String table, Family family, int shards) {
    admin.run(
        OperationRequest.createTable(
            table, List.of(family), OperationRequest.evenHexSplits(shards)));
  }

  /** One client's life: it writes, and checks some of what earlier ones wrote. */
  void visit(RefloatClient client, RandomGenerator random) {
    Table series = client.table(SERIES);
    series.writeAll(
        IntStream.range(0, POINTS_PER_VISIT)
            .mapToObj(point -> put(pointKey(visits, point), visits))
            .toList());
    int recent = visits - random.nextInt(Math.min(visitsKept / 2, visits) + 1);
    expect(series, pointKey(recent, 0), Optional.of((long) recent));
    if (visits > 2 * visitsKept) {
      expect(series, pointKey(random.nextInt(visits - 2 * visitsKept), 0), Optional.empty());
    }

    Table state = client.table(STATE);
    int row = random.nextInt(STATE_ROWS);
    expect(state, stateKey(row), Optional.of(versions[row]).filter(it -> it > 0));
    state.write(put(stateKey(row), ++versions[row]));
    state.write(put("f-queue-" + visits, visits));
    state.write(RowChange.of("f-queue-" + (visits - 1)).deleteRow());
    long count =
        state.write(RowChange.of("visits").increment(FAMILY, QUALIFIER, 1)).counters().getFirst();
    if (count != ++visits) {
      throw new AssertionError("the counter says " + count + " after " + visits + " increments");
    }
    client.table(DAILY).write(put(stateKey(row), visits));
    acknowledgedWrites += POINTS_PER_VISIT + 5;
  }

  /** What operators do each day. */
  void operate(Admin admin, RandomGenerator random) {
    long drop = admin.run(OperationRequest.dropTable(DAILY)).getId();
    if (admin.undoOf(drop).isEmpty() || admin.snapshots().size() > 2) {
      throw new AssertionError(
          "drops should be kept for a day, but these are: " + admin.snapshots());
    }
    create(admin, DAILY, Family.named(FAMILY), 2);
    String key = stateKey(random.nextInt(STATE_ROWS));
    admin.run(OperationRequest.splitShard(STATE, ByteString.copyFromUtf8(key + "+")));
    admin.run(OperationRequest.mergeShards(STATE, ByteString.copyFromUtf8(key)));
    String server = "server-" + random.nextInt(1, StoreOnFileService.RACKS + 1);
    admin.run(OperationRequest.moveShard(STATE, ByteString.copyFromUtf8(key), server));
  }

  private String pointKey(int visit, int point) {
    return "%08x-%d".formatted(((long) visit << Integer.SIZE) / visitsInAll, point);
  }

  private static String stateKey(int row) {
    return "%08x".formatted(((long) row << Integer.SIZE) / STATE_ROWS);
  }

  private static RowChange put(String key, long version) {
    return RowChange.of(key).put(FAMILY, QUALIFIER, valueOf(key, version));
  }

  private static ByteString valueOf(String key, long version) {
    var value = new byte[VALUE_BYTES];
    new SplittableRandom(((long) key.hashCode() << Integer.SIZE) + version).nextBytes(value);
    return ByteString.copyFrom(value);
  }

  private static void expect(Table table, String key, Optional<Long> version) {
    Optional<ByteString> found = table.get(key).map(row -> row.cells().getFirst().value());
    if (!found.equals(version.map(it -> valueOf(key, it)))) {
      throw new AssertionError(
          "row " + key + " should hold the value " + version + ", and has " + found);
    }
  }
}
