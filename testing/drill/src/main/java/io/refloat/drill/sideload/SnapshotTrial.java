package io.refloat.drill.sideload;

import com.google.protobuf.ByteString;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Code;
import io.refloat.client.RowChange;
import io.refloat.client.Table;
import io.refloat.drill.history.Promise;
import io.refloat.environment.Environment;
import io.refloat.protocol.UndoNames;
import io.refloat.protocol.admin.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One snapshot, or one operation that can be undone, on a table of its own that is being written to
 * and split or merged. Afterwards each write must be in the table or in the snapshot, as promised.
 * It sees every operation through, whatever the faults, so that it knows what to expect.
 */
public final class SnapshotTrial {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final int SHARDS = 3;
  private static final int AT_ONCE = 4;
  private static final long[] NONE = new long[CountedRows.KEYS.size()];

  private final Environment environment;
  private final RefloatClient client;
  private final String table;
  private final RandomGenerator random;
  private final Consumer<String> broke;
  private final CountedRows rows;
  private final PatientOperator operator;

  public SnapshotTrial(TrialSetting setting, Consumer<String> broke) {
    environment = setting.environment();
    client = setting.client();
    table = setting.table();
    random = setting.random();
    this.broke = broke;
    operator = new PatientOperator(setting);
    rows = new CountedRows(environment, client.table(table));
  }

  /** Keeps a few trials running. */
  public static void start(SideLoad load) {
    RefloatClient client = load.connect();
    Consumer<String> broke = how -> load.broke(Promise.WHOLE_SNAPSHOT, how);
    load.repeat(
        AT_ONCE,
        PAUSE,
        random -> {
          new SnapshotTrial(load.newTrial(client, random), broke).run();
          load.noteChecked();
        });
  }

  public void run() throws InterruptedException {
    operator.insistOn(SideLoad.creation(table, SHARDS));
    rows.start();
    try {
      environment.sleep(PAUSE);
      if (random.nextInt(3) == 0) {
        barWrites(random.nextBoolean());
      }
      switch (random.nextInt(6)) {
        case 0 -> cloneSnapshot();
        case 1 -> restoreSnapshot();
        case 2 -> dropFamily();
        case 3 -> replace(OperationRequest.dropTable(table), _ -> true, NONE);
        case 4 -> replace(OperationRequest.truncateTable(table), _ -> true, NONE);
        default ->
            deleteRange(
                Integer.toHexString(random.nextInt(8)), Integer.toHexString(random.nextInt(8, 16)));
      }
    } finally {
      rows.stop();
    }
    if (exists()) {
      operator.insistOn(OperationRequest.dropTable(table).purging());
    }
  }

  /** A snapshot of a table that is disabled or read-only has every write until that is lifted. */
  private void barWrites(boolean disables) throws InterruptedException {
    OperationRequest alter = OperationRequest.alterTable(table, List.of(), List.of());
    operator.insistOn(disables ? OperationRequest.disableTable(table) : alter.withReadOnly(true));
    long[] taken = takeSnapshot();
    Table barred = client.table(table);
    Code expected = disables ? Code.TABLE_DISABLED : Code.READ_ONLY;
    expectRefusal(expected, () -> barred.write(CountedRows.increment(CountedRows.KEYS.getFirst())));
    if (disables) {
      expectRefusal(expected, () -> CountedRows.read(barred));
    } else {
      expect("the read-only table", read(table), taken, taken);
    }
    expect("the snapshot of a barred table", taken, rows.acknowledged(), rows.tried());
    operator.insistOn(OperationRequest.deleteSnapshot(table));
    operator.insistOn(disables ? OperationRequest.enableTable(table) : alter.withReadOnly(false));
  }

  private void expectRefusal(Code expected, Supplier<?> request) throws InterruptedException {
    try {
      operator.retrying(request);
      broke.accept("%s answered a request that it should refuse as %s".formatted(table, expected));
    } catch (RefloatException e) {
      if (e.code() != expected) {
        throw e;
      }
    }
  }

  /** The clone must outlive its snapshot and its table's files, and take changes of its own. */
  private void cloneSnapshot() throws InterruptedException {
    long[] taken = takeSnapshot();
    String clone = table + "-own";
    operator.insistOn(OperationRequest.compactTable(table));
    operator.insistOn(OperationRequest.cloneTable(table, clone));
    operator.insistOn(OperationRequest.deleteSnapshot(table));
    operator.retrying(
        () -> client.table(clone).write(RowChange.of(CountedRows.KEYS.getFirst()).deleteRow()));
    taken[0] = 0;
    operator.insistOn(OperationRequest.compactTable(clone));
    expect("a second clone", read(clone), taken, taken);
    operator.insistOn(OperationRequest.dropTable(clone).purging());
  }

  private void restoreSnapshot() throws InterruptedException {
    replace(OperationRequest.restoreSnapshot(table), _ -> true, takeSnapshot());
    operator.insistOn(OperationRequest.deleteSnapshot(table));
  }

  private long[] takeSnapshot() throws InterruptedException {
    operator.reshape();
    long[] before = rows.acknowledged();
    operator.insistOn(OperationRequest.createSnapshot(table, table));
    long[] after = rows.tried();
    long[] taken = readSnapshot(table);
    expect("the snapshot", taken, before, after);
    return taken;
  }

  private void dropFamily() throws InterruptedException {
    long[] before = rows.acknowledged();
    long id =
        operator.insistOn(OperationRequest.alterTable(table, List.of(), List.of(SideLoad.FAMILY)));
    rows.stop();
    readUndo(id).ifPresent(kept -> expect("the alter's snapshot", kept, before, rows.tried()));
  }

  private void deleteRange(String start, String end) throws InterruptedException {
    replace(
        OperationRequest.deleteRange(
            table, ByteString.copyFromUtf8(start), ByteString.copyFromUtf8(end)),
        key -> key.compareTo(start) >= 0 && key.compareTo(end) < 0,
        NONE);
  }

  /**
   * Each write counts exactly once: in what is kept for undo, or on top of the {@code replacement}.
   */
  private void replace(OperationRequest request, Predicate<String> isReplaced, long[] replacement)
      throws InterruptedException {
    operator.reshape();
    long[] before = rows.acknowledged();
    boolean hasty = random.nextInt(4) == 0;
    Operation ended =
        hasty
            ? operator.attemptWithin(Duration.ofMillis(random.nextInt(1, 100)), request)
            : operator.attempt(request);
    environment.sleep(PAUSE);
    rows.stop();
    String what = ended.getDescription();
    if (ended.getState() == Operation.State.ROLLED_BACK) {
      expect(
          "the table after rolling back " + what, read(table), rows.acknowledged(), rows.tried());
      return;
    }
    long[] left = ended.getKind().equals("drop_table") ? NONE : read(table);
    long[] kept = readUndo(ended.getId()).orElse(null);
    if (kept != null) {
      expect(
          "the snapshot of " + what,
          kept,
          only(isReplaced, before),
          only(isReplaced, rows.tried()));
      long[] both =
          IntStream.range(0, kept.length)
              .mapToLong(i -> kept[i] + left[i] - replacement[i])
              .toArray();
      expect("the table and snapshot of " + what, both, rows.acknowledged(), rows.tried());
    }
  }

  private static long[] only(Predicate<String> chosen, long[] counts) {
    return IntStream.range(0, counts.length)
        .mapToLong(i -> chosen.test(CountedRows.KEYS.get(i)) ? counts[i] : 0)
        .toArray();
  }

  /** Empty only if the cluster says that it has given the snapshot up for room on its disks. */
  private Optional<long[]> readUndo(long operation) throws InterruptedException {
    String name = UndoNames.of(operation);
    try {
      return Optional.of(readSnapshot(name));
    } catch (RefloatException e) {
      if (e.code() == RefloatException.Code.NOT_FOUND
          && operator.retrying(() -> client.admin().operationsAfter(operation, false)).stream()
              .anyMatch(
                  it -> it.getDescription().endsWith(name) && it.getSubmitter().contains("full"))) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private long[] readSnapshot(String name) throws InterruptedException {
    String clone = table + "-" + operator.submissions();
    operator.insistOn(OperationRequest.cloneTable(name, clone));
    long[] counts = read(clone);
    operator.insistOn(OperationRequest.dropTable(clone).purging());
    return counts;
  }

  private long[] read(String name) throws InterruptedException {
    return operator.retrying(() -> CountedRows.read(client.table(name)));
  }

  private boolean exists() throws InterruptedException {
    return operator.retrying(client.admin()::tables).stream()
        .anyMatch(it -> it.name().equals(table));
  }

  private void expect(String what, long[] found, long[] least, long[] most) {
    CountedRows.mismatch(found, least, most)
        .ifPresent(how -> broke.accept(table + ": " + what + " " + how));
  }
}
