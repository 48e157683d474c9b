package io.refloat.cli.upgrade;

import static com.google.common.base.Preconditions.checkState;
import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import io.refloat.backup.BackupId;
import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.client.Admin;
import io.refloat.client.BulkLoad;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.Row;
import io.refloat.client.RowChange;
import io.refloat.client.Scan;
import io.refloat.client.ShardInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What fixtures have from version 6 on: a compacted table of series and text, with a snapshot, a
 * backup, a clone that has been dropped, and one that has lost a range.
 */
record FixtureCopies(RefloatClient client, Path folder) {
  static final List<String> PAGED_ROWS = List.of("0", "5", "9");

  static final String BUSY_VALUE = "too much to hand over ".repeat(7_000);

  private static final String BUSY = "busy";
  private static final String PAGED = "paged";
  private static final String SERIES = "series";
  private static final String CUT = "series-cut";
  private static final long FIRST_POINT_MICROS = 1_600_000_000_000_000L;

  void write() {
    Admin admin = client.admin();
    admin.run(
        OperationRequest.createTable(
            SERIES, List.of(Family.named("m")), List.of(copyFromUtf8("t"))));
    var random = new Random(1);
    for (int host = 0; host < 4; host++) {
      client.table(SERIES).write(points("host-" + host, random));
      admin.run(OperationRequest.flushTable(SERIES));
    }
    for (int line = 0; line < 100; line++) {
      String text = "GET /hosts/%x took %d ms, as usual. ".formatted(random.nextInt(), line);
      client
          .table(SERIES)
          .write(RowChange.of("text-" + line).put("m", "q", text.repeat(1 + line % 5)));
    }
    admin.run(OperationRequest.compactTable(SERIES));
    admin.run(OperationRequest.createSnapshot(SERIES, "kept"));
    admin.run(OperationRequest.createBackup(SERIES, "kept", backups().toString()));
    admin.run(OperationRequest.cloneTable("kept", CUT));
    admin.run(OperationRequest.deletePrefix(CUT, copyFromUtf8("host-2")));
    admin.run(OperationRequest.cloneTable("kept", "dropped"));
    admin.run(OperationRequest.dropTable("dropped"));
  }

  /** From version 7 on: a bulk load, and one that is never attached. */
  void load() {
    try (BulkLoad load = client.beginBulkLoad(CUT)) {
      load.put("loaded", "m", "q", "attached").commit();
    }
    var _ = client.beginBulkLoad(CUT).put("staged", "m", "q", "gone").writeFiles();
  }

  /** From version 7 on: a compressed entry of a log, and edits that a move hands over. */
  void writeBatchAndMove() {
    client
        .table(CUT)
        .writeAll(
            IntStream.range(0, 200)
                .mapToObj(it -> RowChange.of("tiny-" + it).put("m", "q", "1"))
                .toList());
    Admin admin = client.admin();
    ShardInfo shard = admin.shards(CUT).getFirst();
    String to =
        requireNonNull(shard.server()).getName().equals("server-1") ? "server-2" : "server-1";
    long move = admin.submit(OperationRequest.moveShard(CUT, shard.start(), to));
    while (!Admin.hasEnded(admin.operation(move))) {
      client.table(CUT).increment(copyFromUtf8("moving"), "m", ByteString.EMPTY, 1);
    }
  }

  /**
   * From version 13 on: an undo that refers to a closing checkpoint, if a write falls between the
   * flush and the close.
   */
  void truncateWhileBusy() {
    Admin admin = client.admin();
    if (admin.snapshots().stream().noneMatch(it -> it.getTable().equals(BUSY))) {
      admin.run(OperationRequest.createTable(BUSY, List.of(Family.named("m")), List.of()));
    }
    RowChange large = RowChange.of(BUSY).put("m", "q", BUSY_VALUE);
    client.table(BUSY).write(large);
    long truncation = admin.submit(OperationRequest.truncateTable(BUSY));
    while (!Admin.hasEnded(admin.operation(truncation))) {
      client.table(BUSY).write(large);
    }
  }

  /** The values in any such undo. */
  List<String> broughtBackFromBusy() {
    Admin admin = client.admin();
    String undo =
        admin.snapshots().stream()
            .filter(it -> it.getTable().equals(BUSY))
            .findAny()
            .orElseThrow()
            .getName();
    admin.run(OperationRequest.cloneTable(undo, "was-busy"));
    return client.table("was-busy").get(BUSY).orElseThrow().cells().stream()
        .map(it -> it.value().toStringUtf8())
        .toList();
  }

  /** From version 13 on: a backup in pages, for which long keys suffice, and a schedule. */
  void writePagesAndSchedule() throws InterruptedException {
    Admin admin = client.admin();
    List<ByteString> keys =
        IntStream.range(10, 90).mapToObj(it -> copyFromUtf8(it + "-".repeat(4_000))).toList();
    admin.run(OperationRequest.createTable(PAGED, List.of(Family.named("m")), keys));
    PAGED_ROWS.forEach(it -> client.table(PAGED).write(RowChange.of(it).put("m", "q", it)));
    Duration never = Duration.ofDays(36_500);
    admin.run(
        OperationRequest.setBackupSchedule(
            PAGED, List.of(PAGED), never, never, backups().toString()));
    while (admin.status().getBackupSchedules(0).getBackedUpMicros() == 0) {
      Thread.sleep(50);
    }
    admin.run(OperationRequest.dropTable(PAGED).purging());
  }

  /** The keys of the table that the schedule has backed up. */
  List<String> broughtBackFromPages() throws IOException {
    checkState(client.admin().status().getBackupSchedules(0).getBackedUpMicros() != 0);
    try (BackupRepository place = new BackupLocation(backups().toString()).open()) {
      BackupId id = place.list().getLast().id();
      checkState(place.manifest(id).getPagesCount() > 1, "the backup has no pages");
      client.admin().run(OperationRequest.restoreBackup(id.name(), backups().toString(), PAGED));
    }
    return rowsOf(PAGED).stream().map(it -> it.key().toStringUtf8()).toList();
  }

  boolean arePresent() {
    return Files.exists(backups());
  }

  List<Row> original() {
    return rowsOf(SERIES);
  }

  /** Makes a table of each copy. */
  List<List<Row>> broughtBack() {
    client.admin().run(OperationRequest.cloneTable("kept", "cloned"));
    client.admin().run(OperationRequest.restoreBackup("kept", backups().toString(), "restored"));
    client.admin().run(OperationRequest.undropTable("dropped"));
    return Stream.of("cloned", "restored", "dropped").map(this::rowsOf).toList();
  }

  private static RowChange points(String row, Random random) {
    RowChange change = RowChange.of(row);
    long counter = 0;
    for (int second = 0; second < 2_000; second += 10) {
      counter += random.nextInt(100);
      change =
          change.put(
              "m",
              ByteString.copyFrom(Shorts.toByteArray((short) second)),
              FIRST_POINT_MICROS + second * 1_000_000L,
              ByteString.copyFrom(Longs.toByteArray(counter)));
    }
    return change;
  }

  private List<Row> rowsOf(String table) {
    return client.table(table).scan(Scan.all()).stream().toList();
  }

  private Path backups() {
    return folder.resolve(FixtureArchive.DISKS).resolve("backups");
  }
}
