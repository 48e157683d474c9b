package io.refloat.drill.disaster;

import static io.refloat.client.OperationRequest.compactTable;
import static io.refloat.client.OperationRequest.createBackup;
import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.restoreBackup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.client.Admin;
import io.refloat.client.RefloatClient;
import io.refloat.client.Table;
import io.refloat.drill.Drill;
import io.refloat.drill.DrillRun;
import io.refloat.drill.clients.DrillClients;
import io.refloat.drill.stage.Stage;
import io.refloat.localcluster.ClusterShape;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.admin.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Backs a table up under load while a rack is lost and every coordinator killed, and then kills the
 * whole cluster. A new, empty one restores the table, which must have every write that was
 * acknowledged before the backup began, and must then take puts, deletes and a compaction.
 */
public record DisasterDrill(Path scratch, int dataMb) implements Drill {
  private static final String TABLE = "precious";
  private static final String BACKUP = "before-the-disaster";
  static final ClusterShape SHAPE = new ClusterShape(3, 3, 3, 2, 3);
  private static final int ROWS_PER_MB = 1 << 10;
  private static final int ROWS_PER_WRITE = 50;

  /** The backup is paced to last so long, so that the faults come while it copies. */
  private static final int BACKUP_SECONDS = 6;

  /** The restore has the shipped pace. */
  public record Figures(long backupBytes, double backupS, double restoreS) {}

  /** What a drill does with a folder of its own. */
  interface InFolder {
    Findings run(Path folder) throws Exception;
  }

  public DisasterDrill {
    requireSize(dataMb);
  }

  static void requireSize(int dataMb) {
    if (dataMb < 1 || dataMb > 1 << 20) {
      throw new IllegalArgumentException("the data must be from 1 to 1048576 MiB");
    }
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    return withFolder(run, scratch, where -> runWith(run, where));
  }

  static Findings withFolder(DrillRun run, Path scratch, InFolder drill) throws Exception {
    if (!run.makesClusters()) {
      throw new IllegalStateException("this drill destroys its cluster, so it makes its own");
    }
    Path where = Files.createTempDirectory(Files.createDirectories(scratch), "refloat-backups-");
    try {
      return drill.run(where.toAbsolutePath());
    } finally {
      MoreFiles.deleteRecursively(where, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private Findings runWith(DrillRun run, Path where) throws Exception {
    NumberedRows rows = rowsOf(dataMb);
    Taken taken = backUpAndDestroy(run, rows, where);
    long bytes = verify(run, where);
    try (RefloatClient client = connect(run.startCluster(SHAPE, Tuning.DEFAULTS))) {
      run.step("restoring into a new cluster");
      long start = System.nanoTime();
      client.admin().run(restoreBackup(BACKUP, where.toString(), TABLE));
      var figures = new Figures(bytes, taken.seconds, secondsSince(start));
      Table table = client.table(TABLE);
      check(run, "restored", rows.faultsOf(table, taken.earliest, taken.latest));

      changeAll(rows, table);
      check(run, "rewritten", rows.faultsOf(table, rows.acknowledged(), rows.sent()));
      client.admin().run(compactTable(TABLE));
      check(run, "compacted", rows.faultsOf(table, rows.acknowledged(), rows.sent()));
      return new Findings(Arrays.stream(rows.acknowledged()).asLongStream().sum(), figures);
    }
  }

  /** The changes between which each row of the backup must lie. */
  private static final class Taken {
    final int[] earliest;
    final int[] latest;
    final double seconds;

    Taken(int[] earliest, int[] latest, double seconds) {
      this.earliest = earliest;
      this.latest = latest;
      this.seconds = seconds;
    }
  }

  private Taken backUpAndDestroy(DrillRun run, NumberedRows rows, Path where) throws Exception {
    LocalCluster cluster = run.startCluster(SHAPE, Tuning.DEFAULTS);
    var stop = new AtomicBoolean();
    try (RefloatClient client = connect(cluster)) {
      client.admin().run(createTable(TABLE, NumberedRows.FAMILIES, evenHexSplits(48)));
      run.step("writing " + dataMb + " MiB");
      changeAll(rows, client.table(TABLE));
      var load = new FutureTask<>(() -> keepChanging(run, rows, client.table(TABLE), stop), true);
      Thread.ofVirtual().start(load);

      int[] earliest = rows.acknowledged();
      long start = System.nanoTime();
      backUpAmidFaults(run, cluster, client.admin(), where);
      var taken = new Taken(earliest, rows.sent(), secondsSince(start));
      stop.set(true);
      load.get();
      return taken;
    } finally {
      stop.set(true);
      cluster.kill(cluster.layout().nodes());
    }
  }

  private void backUpAmidFaults(DrillRun run, LocalCluster cluster, Admin admin, Path where)
      throws IOException, InterruptedException {
    long pace = ((long) dataMb << 20) / SHAPE.servers() / BACKUP_SECONDS;
    long id = admin.submit(createBackup(TABLE, BACKUP, where.toString()).withCopyRate(pace));
    Stage.await("the backup copies", () -> Files.exists(where.resolve("files")));

    List<String> racks = cluster.layout().racks();
    List<Node> lost = cluster.layout().inRack(racks.get(Math.floorMod(run.seed(), racks.size())));
    run.step("losing a rack, and killing the other coordinators");
    if (Admin.hasEnded(admin.operation(id))) {
      run.violations().add("the backup ended before the faults, so it was not put to the test");
    }
    cluster.pause(lost);
    List<Node> others =
        cluster.layout().withRole(Role.COORDINATOR).stream()
            .filter(it -> !lost.contains(it))
            .toList();
    cluster.kill(others);
    cluster.launch(others);
    Operation ended = admin.await(id);
    if (ended.getState() != Operation.State.COMPLETED) {
      throw new IllegalStateException("the backup did not complete: " + ended);
    }
  }

  private static long verify(DrillRun run, Path where) throws IOException {
    try (BackupRepository repository = new BackupLocation(where.toString()).open()) {
      BackupRepository.Entry backup = repository.find(BACKUP);
      check(run, "backed up", repository.verify(backup.id(), _ -> {}));
      return backup.header().getBytes();
    }
  }

  static NumberedRows rowsOf(int dataMb) {
    return new NumberedRows(dataMb * ROWS_PER_MB, (1 << 20) / ROWS_PER_MB);
  }

  private static void keepChanging(
      DrillRun run, NumberedRows rows, Table table, AtomicBoolean stop) {
    var random = new SplittableRandom(run.seed());
    while (!stop.get()) {
      changeSome(rows, table, random);
    }
  }

  /** The first rows are far busier than the rest. */
  static void changeSome(NumberedRows rows, Table table, RandomGenerator random) {
    rows.change(
        table,
        random.doubles(ROWS_PER_WRITE).mapToInt(it -> (int) (Math.pow(it, 4) * rows.count())));
  }

  static void changeAll(NumberedRows rows, Table table) {
    for (int from = 0; from < rows.count(); from += ROWS_PER_MB) {
      rows.change(table, IntStream.range(from, from + ROWS_PER_MB));
    }
  }

  static void check(DrillRun run, String stage, List<String> faults) {
    run.step("checked the table as " + stage);
    if (!faults.isEmpty()) {
      run.violations()
          .add("as %s, %d faults, such as: %s".formatted(stage, faults.size(), faults.getFirst()));
    }
  }

  static RefloatClient connect(LocalCluster cluster) {
    return RefloatClient.connect(cluster.layout().coordinators(), DrillClients.OPTIONS);
  }

  private static double secondsSince(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1e3;
  }
}
