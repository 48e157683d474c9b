package io.refloat.drill.sideload;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.refloat.client.BulkLoad;
import io.refloat.client.Cell;
import io.refloat.client.Cells;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.Row;
import io.refloat.client.Scan;
import io.refloat.client.Table;
import io.refloat.drill.history.Promise;
import io.refloat.drill.sideload.VersionChanges.Drawn;
import io.refloat.drill.sideload.VersionChanges.DrawnTest;
import io.refloat.drill.sideload.VersionChanges.WrongAnswerException;
import io.refloat.drill.sideload.VersionedRow.Column;
import io.refloat.protocol.UndoNames;
import io.refloat.protocol.table.Granularity;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Deletes by time, appends, added versions and tests of columns, on a table of its own that is
 * meanwhile split, merged, compacted, loaded, altered, restored and undone. Each row has one change
 * under way at a time, so every answer is known exactly. A row with a change in doubt is left out.
 */
public final class VersionTrial {
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final int SHARDS = 3;
  private static final int ROWS = 8;
  private static final int STAGES = 3;
  private static final int ROUNDS_PER_STAGE = 8;

  private final TrialSetting setting;
  private final RandomGenerator random;
  private final PatientOperator operator;
  private final String name;
  private final Table table;
  private final Granularity granularity;
  private final VersionChanges changes;
  private final NavigableMap<String, VersionedRow> rows = new TreeMap<>();
  private int maxVersions;

  public VersionTrial(TrialSetting setting) {
    this.setting = setting;
    random = setting.random();
    operator = new PatientOperator(setting);
    name = setting.table();
    table = setting.client().table(name);
    granularity =
        List.of(Granularity.MICROS, Granularity.MILLIS, Granularity.ANY_MILLIS)
            .get(random.nextInt(3));
    changes = new VersionChanges(random, granularity, setting.environment().wallMicros());
    maxVersions = random.nextInt(1, 4);
    IntStream.range(0, ROWS)
        .forEach(i -> rows.put(Integer.toHexString(2 * i) + "-row", new VersionedRow()));
  }

  /** Keeps one running. */
  public static void start(SideLoad load) {
    RefloatClient client = load.connect();
    load.repeat(
        1,
        PAUSE,
        random -> {
          new VersionTrial(load.newTrial(client, random))
              .run()
              .ifPresent(how -> load.broke(Promise.SELECTED_CELLS, how));
          load.noteChecked();
        });
  }

  /** Returns the first wrong answer, if there is one. */
  public Optional<String> run() throws InterruptedException {
    operator.insistOn(
        OperationRequest.createTable(
            name, families(), OperationRequest.evenHexSplits(SHARDS), granularity));
    try {
      write();
      for (int stage = 0; stage < STAGES; stage++) {
        disturb();
        write();
      }
    } catch (WrongAnswerException e) {
      return Optional.of("%s of %s: %s".formatted(name, granularity, e.getMessage()));
    }
    operator.insistOn(OperationRequest.dropTable(name).purging());
    return Optional.empty();
  }

  private List<Family> families() {
    return Stream.of(
            Family.named(VersionChanges.AGED).withMaxAge(VersionChanges.MAX_AGE),
            Family.named(VersionChanges.LOG),
            Family.named(VersionChanges.PLAIN))
        .map(it -> it.withMaxVersions(maxVersions))
        .toList();
  }

  private void disturb() throws InterruptedException {
    switch (random.nextInt(6)) {
      case 0 -> operator.insistOn(OperationRequest.flushTable(name));
      case 1 -> operator.insistOn(OperationRequest.compactTable(name));
      case 2 -> changeLimits();
      case 3 -> load();
      case 4 -> restoreSnapshot();
      default -> deleteRangeAndUndo();
    }
    check();
    operator.splitOrMerge();
  }

  private void write() throws InterruptedException {
    for (int round = 0; round < ROUNDS_PER_STAGE; round++) {
      List<String> keys = List.copyOf(rows.keySet());
      List<Drawn> drawn = keys.stream().map(it -> changes.change(bytes(it), maxVersions)).toList();
      var sent = table.writeAllAsync(drawn.stream().map(Drawn::change).toList());
      for (int i = 0; i < keys.size(); i++) {
        try {
          drawn.get(i).effect().accept(requireNonNull(rows.get(keys.get(i))), sent.get(i).get());
        } catch (ExecutionException e) {
          failed(keys.get(i), (RefloatException) requireNonNull(e.getCause()));
        }
      }
      check();
      setting.environment().sleep(PAUSE);
    }
  }

  private void failed(String key, RefloatException failure) {
    if (!setting.setbacks().isPassing(failure)) {
      throw failure;
    }
    operator.requireAFault("a change failed: " + failure);
    if (failure.effect() != RefloatException.Effect.NONE) {
      rows.remove(key);
    }
  }

  /** Scans all rows, or those that pass a test, in either direction. */
  private void check() throws InterruptedException {
    List<DrawnTest> tests = Stream.generate(changes::test).limit(random.nextInt(3)).toList();
    Cells cells = Cells.NEWEST.versions(Integer.MAX_VALUE);
    for (DrawnTest test : tests) {
      cells = cells.inRowsPassing(test.test());
    }
    Scan forward = Scan.all().select(changes.inMillis() ? cells.inMillis() : cells);
    Scan scan = random.nextBoolean() ? forward : forward.inReverse();
    Map<String, List<Cell>> found = operator.retrying(() -> read(scan));
    rows.forEach(
        (key, row) ->
            VersionChanges.expect(
                "row %s, in a scan with %d tests,".formatted(key, tests.size()),
                show(
                    tests.stream().allMatch(it -> it.passes().test(row)) ? row.cells() : List.of()),
                show(found.getOrDefault(key, List.of()))));
  }

  private Map<String, List<Cell>> read(Scan scan) {
    Map<String, List<Cell>> found = new TreeMap<>();
    for (Row row : table.scan(scan)) {
      found.put(row.key().toStringUtf8(), row.cells());
    }
    return found;
  }

  private static List<String> show(List<Cell> cells) {
    return cells.stream()
        .map(
            it ->
                "%s:%s@%d=%s"
                    .formatted(
                        it.family(),
                        it.qualifier().toStringUtf8(),
                        it.timestamp(),
                        TextFormat.escapeBytes(it.value())))
        .toList();
  }

  private void changeLimits() throws InterruptedException {
    maxVersions = random.nextInt(1, 4);

    operator.insistOn(OperationRequest.alterTable(name, families(), List.of()).purging());
    rows.values().forEach(row -> row.keepNewest(maxVersions));
  }

  private void load() {
    Map.Entry<String, VersionedRow> row =
        rows.ceilingEntry(Integer.toHexString(random.nextInt(15)));
    if (row == null) {
      return;
    }
    Column column = changes.column();
    long timestamp = changes.timestamp();
    ByteString value = changes.value();
    try (BulkLoad load = setting.client().beginBulkLoad(name)) {
      (changes.inMillis() ? load.inMillis() : load)
          .put(bytes(row.getKey()), column.family(), column.bytes(), timestamp, value)
          .commit();
      row.getValue().versionsOf(column).put(timestamp, value);
      changes.applyLimits(row.getValue(), maxVersions);
    } catch (RefloatException e) {
      operator.requireAFault("a load failed: " + e);
      rows.remove(row.getKey());
    }
  }

  private void restoreSnapshot() throws InterruptedException {
    Map<String, VersionedRow> before = copyOf(rows);
    operator.insistOn(OperationRequest.createSnapshot(name, name));
    write();
    operator.insistOn(OperationRequest.restoreSnapshot(name).purging());
    operator.insistOn(OperationRequest.deleteSnapshot(name));
    before.forEach(rows::replace);
  }

  private void deleteRangeAndUndo() throws InterruptedException {
    String start = Integer.toHexString(random.nextInt(8));
    String end = Integer.toHexString(random.nextInt(8, 16));
    Map<String, VersionedRow> before = copyOf(rows.subMap(start, end));
    String undo =
        UndoNames.of(
            operator.insistOn(OperationRequest.deleteRange(name, bytes(start), bytes(end))));
    before.keySet().forEach(key -> rows.put(key, new VersionedRow()));
    write();
    try {
      operator.insistOn(OperationRequest.restoreSnapshot(undo).purging());
      before.forEach(rows::replace);
    } catch (RefloatException e) {
      if (e.code() != RefloatException.Code.NOT_FOUND) {
        throw e;
      }
      operator.requireAFault("the undo was given up for room");
    }
  }

  private static Map<String, VersionedRow> copyOf(Map<String, VersionedRow> some) {
    var copy = new TreeMap<>(some);
    copy.replaceAll((_, row) -> row.copy());
    return copy;
  }

  private static ByteString bytes(String key) {
    return ByteString.copyFromUtf8(key);
  }
}
