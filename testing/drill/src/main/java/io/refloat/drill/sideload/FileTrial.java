package io.refloat.drill.sideload;

import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.backup.ScheduledBackups;
import io.refloat.client.BulkLoad;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.drill.history.Promise;
import io.refloat.environment.Environment;
import io.refloat.protocol.admin.BackupScheduleStatus;
import io.refloat.protocol.admin.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bulk loads into a table of its own that is being written to and split or merged, and then perhaps
 * a backup, by hand or by a schedule, and a restore of it. Each load must show wholly or not at
 * all, at one instant, above all that came before it and below all that came after.
 */
public final class FileTrial {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration BETWEEN_READS = Duration.ofMillis(3);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int SHARDS = 3;
  private static final int AT_ONCE = 3;
  private static final int LOADS = 2;
  private static final List<String> KEYS =
      IntStream.range(0, 16).mapToObj("%x-loaded"::formatted).toList();

  /** No other write touches these. */
  private static final List<String> WATCHED = List.of("0-watched", "7-watched", "f-watched");

  private final Environment environment;
  private final RefloatClient client;
  private final String table;
  private final RandomGenerator random;
  private final BiConsumer<Promise, String> broke;
  private final PatientOperator operator;
  private final CountedRows rows;
  private final SortedMap<String, String> expected = new TreeMap<>();
  private final Set<String> inDoubt = new HashSet<>();
  private int refusedForLimits;
  private volatile int committing;
  private volatile boolean stopping;

  public FileTrial(TrialSetting setting, BiConsumer<Promise, String> broke) {
    environment = setting.environment();
    client = setting.client();
    table = setting.table();
    random = setting.random();
    this.broke = (promise, how) -> broke.accept(promise, table + ": " + how);
    operator = new PatientOperator(setting);
    rows = new CountedRows(environment, client.table(table));
  }

  /** Keeps a few trials running. Every node must see the folder {@code backups}. */
  public static void start(SideLoad load, Path backups) {
    RefloatClient client = load.connect();
    load.repeat(
        AT_ONCE,
        PAUSE,
        random -> {
          new FileTrial(load.newTrial(client, random), load::broke).run(backups);
          load.noteChecked();
        });
  }

  public void run(Path backups) throws InterruptedException {
    operator.insistOn(SideLoad.creation(table, SHARDS));
    rows.start();
    Thread watcher = environment.start("watch-loads", this::watch);
    try {
      for (int number = 1; number <= LOADS; number++) {
        changeSomeRows();
        operator.reshape();
        load(number);
        expectRows(Promise.WHOLE_BULK_LOAD, table);
      }
      changeSomeRows();
      if (random.nextBoolean()) {
        operator.insistOn(OperationRequest.compactTable(table));
      } else if (random.nextBoolean()) {
        backUpAndRestore(backups.toAbsolutePath().toString());
      } else {
        scheduleAndRestore(backups.toAbsolutePath().toString());
      }
    } finally {
      stopping = true;
      rows.stop();
    }
    watcher.join();
    expectCounts(Promise.WHOLE_BULK_LOAD, table, rows.acknowledged(), rows.tried());
    operator.insistOn(OperationRequest.dropTable(table).purging());
  }

  private void changeSomeRows() {
    for (String key : KEYS) {
      switch (random.nextInt(6)) {
        case 0 -> change(key, null);
        case 1 -> change(key, "put after load " + committing);
        default -> {}
      }
    }
  }

  /** A row is left out of all checks once a change of it may yet take effect. */
  private void change(String key, @Nullable String value) {
    RowChange change = RowChange.of(key);
    try {
      client
          .table(table)
          .write(value == null ? change.deleteRow() : change.put(SideLoad.FAMILY, "", value));
      expected.compute(key, (_, _) -> value);
    } catch (RefloatException e) {
      if (e.effect() == RefloatException.Effect.UNKNOWN) {
        inDoubt.add(key);
      }
    }
  }

  /** Begins again for as long as faults, or its own whim, make it abandon the load. */
  private void load(int number) throws InterruptedException {
    List<String> keys =
        Stream.concat(WATCHED.stream(), KEYS.stream().filter(_ -> random.nextInt(4) > 0)).toList();
    while (!operator.retrying(() -> tryToLoad(number, keys))) {
      expectRows(Promise.WHOLE_BULK_LOAD, table);
    }
    keys.forEach(key -> expected.put(key, Integer.toString(number)));
  }

  private boolean tryToLoad(int number, List<String> keys) {
    try (BulkLoad load = client.beginBulkLoad(table)) {
      keys.forEach(key -> load.put(key, SideLoad.FAMILY, "", Integer.toString(number)));
      load.writeFiles();
      if (random.nextInt(5) == 0) {
        return false;
      }
      committing = number;
      operator.retrying(load::commit);
      return true;
    } catch (RefloatException e) {
      // The manual lets a raised limit cost the load that is under way.
      if (String.valueOf(e.getMessage()).contains("had a limit raised")
          && refusedForLimits++ < operator.changesOfLimits()) {
        return false;
      }
      if (e.code() == RefloatException.Code.ROLLED_BACK
          || String.valueOf(e.getMessage()).contains("has ended")) {
        operator.requireAFault("a load was rolled back: " + e.getMessage());
        return false;
      }
      throw e;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("the trial was stopped");
    }
  }

  /** Once one row has shown a load, every later read of any must. */
  private void watch() {
    try {
      for (int turn = 0, latest = 0; !stopping; turn++) {
        String key = WATCHED.get(turn % WATCHED.size());
        int found =
            operator
                .retrying(() -> client.table(table).get(key))
                .map(it -> Integer.parseInt(valueOf(it)))
                .orElse(0);
        if (found < latest || found > committing) {
          broke.accept(
              Promise.WHOLE_BULK_LOAD,
              "row %s shows load %d, after load %d had shown".formatted(key, found, latest));
        }
        latest = found;
        environment.sleep(BETWEEN_READS);
      }
    } catch (RefloatException e) {
      if (e.code() != RefloatException.Code.ABORTED) {
        broke.accept(Promise.VALID_REQUEST, "a read failed: " + e);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void backUpAndRestore(String where) throws InterruptedException {
    operator.reshape();
    long[] before = rows.acknowledged();
    String name;
    do {
      // One that is rolled back may leave its name taken.
      name = table + "-" + operator.submissions();
    } while (operator.attempt(OperationRequest.createBackup(table, name, where)).getState()
        != Operation.State.COMPLETED);
    long[] after = rows.tried();
    operator.insistOn(OperationRequest.restoreBackup(name, where, name));
    expectCounts(Promise.WHOLE_BACKUP, name, before, after);
    operator.insistOn(OperationRequest.dropTable(name).purging());
  }

  /** Its backups expire as soon as they can, and are pruned beside those of other trials. */
  private void scheduleAndRestore(String where) throws InterruptedException {
    operator.insistOn(
        OperationRequest.setBackupSchedule(table, List.of(table), PERIOD, PERIOD, where));
    long[] before = rows.acknowledged();
    // The next to end may have begun before that count, but not the one after it.
    long seen = scheduleStatus().getBackedUpMicros();
    operator.reshape();
    for (int ended = 0; ended < 2; ) {
      environment.sleep(PAUSE);
      long now = scheduleStatus().getBackedUpMicros();
      ended += now == seen ? 0 : 1;
      seen = now;
    }
    operator.insistOn(OperationRequest.removeBackupSchedule(table));
    // Or the one that is being restored might cease to be the last, and expire.
    while (operator.retrying(() -> client.admin().operations(true)).stream()
        .anyMatch(it -> it.getDescription().startsWith("back up " + table + " "))) {
      environment.sleep(PAUSE);
    }
    String name = table + "-restored";
    operator.insistOn(OperationRequest.restoreBackup(lastScheduled(where), where, name));
    expectCounts(Promise.WHOLE_BACKUP, name, before, rows.tried());
    operator.insistOn(OperationRequest.dropTable(name).purging());
  }

  private BackupScheduleStatus scheduleStatus() throws InterruptedException {
    BackupScheduleStatus status =
        operator.retrying(client.admin()::status).getBackupSchedulesList().stream()
            .filter(it -> it.getSchedule().getName().equals(table))
            .findAny()
            .orElseThrow(() -> new IllegalStateException("the schedule of " + table + " is gone"));
    if (status.getFailure().startsWith("the last backup")) {
      operator.requireAFault(status.getFailure());
    }
    return status;
  }

  private String lastScheduled(String where) {
    try (BackupRepository place = new BackupLocation(where).open()) {
      return new ScheduledBackups(place, table)
          .latest(Optional.empty())
          .backups()
          .getFirst()
          .id()
          .name();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void expectCounts(Promise promise, String name, long[] least, long[] most)
      throws InterruptedException {
    CountedRows.mismatch(CountedRows.countsIn(expectRows(promise, name)), least, most)
        .ifPresent(how -> broke.accept(promise, name + " " + how));
  }

  /** Returns the counted rows, which it does not check. */
  private List<Row> expectRows(Promise promise, String name) throws InterruptedException {
    var counted = new ArrayList<Row>();
    var found = new TreeMap<String, String>();
    for (Row row : operator.retrying(() -> client.table(name).scan(Scan.all()).stream().toList())) {
      if (CountedRows.KEYS.contains(row.key().toStringUtf8())) {
        counted.add(row);
      } else {
        found.put(row.key().toStringUtf8(), valueOf(row));
      }
    }
    found.keySet().removeAll(inDoubt);
    expected.keySet().removeAll(inDoubt);
    if (!found.equals(expected)) {
      broke.accept(promise, "%s has %s, and should have %s".formatted(name, found, expected));
    }
    return counted;
  }

  private static String valueOf(Row row) {
    return row.cells().getFirst().value().toStringUtf8();
  }
}
