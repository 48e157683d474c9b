package io.refloat.drill.disaster;

import static io.refloat.client.OperationRequest.createTable;
import static io.refloat.client.OperationRequest.evenHexSplits;
import static io.refloat.client.OperationRequest.restoreBackup;
import static io.refloat.client.OperationRequest.setBackupSchedule;
import static java.util.Objects.requireNonNull;

import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository;
import io.refloat.backup.BackupRepository.Entry;
import io.refloat.backup.ScheduledBackups;
import io.refloat.client.Admin;
import io.refloat.client.RefloatClient;
import io.refloat.drill.Drill;
import io.refloat.drill.Drill.Findings;
import io.refloat.drill.DrillRun;
import io.refloat.drill.stage.Stage;
import io.refloat.drill.stage.Units;
import io.refloat.environment.Environment;
import io.refloat.localcluster.CoordinatorView;
import io.refloat.localcluster.LocalCluster;
import io.refloat.localcluster.Node;
import io.refloat.localcluster.Role;
import io.refloat.localcluster.Tuning;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.admin.BackupScheduleStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * A schedule keeps two busy tables backed up while the active coordinator is killed again and
 * again, and then the whole cluster is killed amid that. A new one restores both from the place
 * alone. Each must have every write that was acknowledged before its last backup began, and that
 * backup must be no older than the lost cluster had said.
 *
 * @param to the place, or else a folder in {@code scratch}
 */
public record ScheduledDisasterDrill(Path scratch, int dataMb, Optional<String> to, int kills)
    implements Drill {
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final Duration KEEP = Duration.ofSeconds(3);
  private static final int LONGEST_TERM_MILLIS = 3_000;

  /** The age is at the disaster, and of the older of the two last backups. */
  public record Figures(int coordinatorsKilled, int backupsLeft, double ageS, double restoreS) {}

  /** What the lost cluster had said, and when it was lost. */
  private record Loss(long backedUpMicros, long micros) {}

  public ScheduledDisasterDrill {
    DisasterDrill.requireSize(dataMb);
    if (kills < 0) {
      throw new IllegalArgumentException("a coordinator is killed 0 times or more");
    }
  }

  @Override
  public Findings run(DrillRun run) throws Exception {
    return DisasterDrill.withFolder(
        run,
        scratch,
        folder ->
            runWith(run, BackupLocation.parse(to.orElse(folder.toString())).withAddOnBuilt()));
  }

  private Findings runWith(DrillRun run, BackupLocation where) throws Exception {
    String schedule = "drill-" + UUID.randomUUID().toString().substring(0, 8);
    var tables = Map.of("first", new BusyTable(dataMb), "later", new BusyTable(1));
    Loss loss = loseCluster(run, schedule, where, tables);
    try (BackupRepository place = where.open();
        RefloatClient client =
            DisasterDrill.connect(run.startCluster(DisasterDrill.SHAPE, Tuning.DEFAULTS))) {
      run.step("restoring into a new cluster");
      long start = System.nanoTime();
      List<Entry> backups =
          new ScheduledBackups(place, schedule).latest(Optional.empty()).backups();
      for (Entry it : backups) {
        client.admin().run(restoreBackup(it.id().name(), where.text(), it.header().getTable()));
      }
      double restoreS = Units.seconds(Environment.system().since(start));
      long oldest = backups.stream().mapToLong(it -> it.header().getTakenMicros()).min().orElse(0);
      if (backups.size() != tables.size() || oldest < loss.backedUpMicros()) {
        run.violations().add("the place lacks a backup that the cluster had reported: " + backups);
      }
      for (Entry it : backups) {
        String name = it.header().getTable();
        DisasterDrill.check(
            run,
            "restored",
            requireNonNull(tables.get(name))
                .faultsOf(client.table(name), it.header().getTakenMicros()));
      }
      List<Entry> left =
          place.list().stream().filter(it -> it.id().name().startsWith(schedule)).toList();
      for (Entry it : left) {
        if (it.state() == BackupRepository.State.COMPLETE) {
          DisasterDrill.check(run, "backed up", place.verify(it.id(), _ -> {}));
        }
      }
      return new Findings(
          tables.values().stream().mapToLong(BusyTable::acknowledged).sum(),
          new Figures(kills, left.size(), (loss.micros() - oldest) / 1e6, restoreS));
    }
  }

  private Loss loseCluster(
      DrillRun run, String schedule, BackupLocation where, Map<String, BusyTable> tables)
      throws Exception {
    LocalCluster cluster = run.startCluster(DisasterDrill.SHAPE, Tuning.DEFAULTS);
    var random = new SplittableRandom(run.seed());
    try (RefloatClient client = DisasterDrill.connect(cluster);
        var network = new GrpcNetwork()) {
      Admin admin = client.admin();
      for (String name : List.of("first", "later")) {
        admin.run(createTable(name, NumberedRows.FAMILIES, evenHexSplits(12)));
        requireNonNull(tables.get(name)).start(client.table(name), random.split());
        if (name.equals("first")) {
          admin.run(setBackupSchedule(schedule, List.of(), EVERY, KEEP, where.text()));
        }
      }
      for (int killed = 0; killed < kills; killed++) {
        long reported = admin.status().getBackupSchedules(0).getBackedUpMicros();
        tables.values().forEach(it -> it.forgetBefore(reported));
        Thread.sleep(random.nextInt(LONGEST_TERM_MILLIS));
        List<Node> active = activeIn(cluster, network);
        run.step("killing " + active);
        cluster.kill(active);
        cluster.start(active);
      }
      long healed = Environment.system().wallMicros();
      Stage.await(
          "both tables have been backed up since the last takeover",
          () -> {
            BackupScheduleStatus status = admin.status().getBackupSchedules(0);
            return status.getTables() == tables.size() && status.getBackedUpMicros() > healed;
          });
      Thread.sleep(random.nextInt(LONGEST_TERM_MILLIS));
      var loss =
          new Loss(
              admin.status().getBackupSchedules(0).getBackedUpMicros(),
              Environment.system().wallMicros());
      run.step("killing every node");
      tables.values().forEach(BusyTable::expectDisaster);
      cluster.kill(cluster.layout().nodes());
      return loss;
    } finally {
      tables.values().forEach(BusyTable::expectDisaster);
      cluster.kill(cluster.layout().nodes());
    }
  }

  private static List<Node> activeIn(LocalCluster cluster, GrpcNetwork network)
      throws InterruptedException {
    Address active =
        Stage.awaitValue(
            "a coordinator is active",
            () -> CoordinatorView.ask(network, cluster.layout().coordinators(), KEEP).active());
    return cluster.layout().withRole(Role.COORDINATOR).stream()
        .filter(it -> it.address().equals(active))
        .toList();
  }
}
