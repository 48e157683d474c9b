package io.refloat.cli.operations;

import io.refloat.backup.BackupLocation;
import io.refloat.backup.BackupRepository.Entry;
import io.refloat.backup.ScheduledBackups;
import io.refloat.backup.ScheduledName;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.TextTable;
import io.refloat.cli.operations.BackupCommand.ListAll.Listed;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RefloatException;
import io.refloat.client.TableInfo;
import io.refloat.protocol.admin.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat backup schedule restore}. */
@Command(
    name = "restore",
    description = {
      "Restore every table that a schedule kept, each from its last complete backup.",
      "It needs only the place, and not the cluster that had the schedule."
    },
    footer = "refloat backup schedule restore site --from s3://backups/a")
final class ScheduleRestoreCommand extends ClientCommand {
  private static final Duration BETWEEN_UPDATES = Duration.ofMillis(500);

  @Parameters(index = "0", paramLabel = "NAME")
  private String name;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "WHERE",
      description = BackupCommand.WHERE)
  private String where;

  @Option(
      names = "--of-cluster",
      paramLabel = "ID",
      description = "Whose backups, if several clusters have had this schedule there.")
  private @Nullable Long cluster;

  @Option(
      names = "--skip-existing",
      description = "Leave the tables that this cluster has, as when the command is repeated.")
  private boolean skipsExisting;

  @Option(names = "--rate", paramLabel = "MIB", description = BackupCommand.RATE)
  private @Nullable Integer mebibytes;

  @Option(names = "--max-age", paramLabel = "TIME", description = BackupCommand.MAX_AGE)
  private @Nullable Duration maxAge;

  /**
   * {@code outcome} is restored, failed, exists, dropped, or the state of one that was not used.
   */
  private record Line(
      String table, String backup, String taken, String outcome, @Nullable String reason) {
    static Line of(Entry backup, String outcome, @Nullable String reason) {
      Listed listed = Listed.of(backup);
      return new Line(tableOf(backup), listed.name(), listed.taken(), outcome, reason);
    }

    /** A damaged backup has only its name to tell. */
    static String tableOf(Entry backup) {
      return backup.header().getTable().isEmpty()
          ? ScheduledName.of(backup.id().name()).orElseThrow().label()
          : backup.header().getTable();
    }
  }

  @Override
  protected void run(RefloatClient client) {
    ScheduledBackups.Latest latest =
        BackupCommand.using(
            where, it -> new ScheduledBackups(it, name).latest(Optional.ofNullable(cluster)));
    var lines = new ArrayList<>(restore(client.admin(), latest.backups()));
    latest
        .dropped()
        .forEach(it -> lines.add(Line.of(it, "dropped", "after this backup, so it is left out")));
    latest
        .passedOver()
        .forEach(it -> lines.add(Line.of(it, Listed.of(it).state(), "so it is not used")));
    latest
        .unsaved()
        .forEach(it -> lines.add(Line.of(it, Listed.of(it).state(), "and its table has no other")));
    var text = new TextTable("TABLE", "BACKUP", "TAKEN", "OUTCOME", "WHY");
    lines.forEach(it -> text.row(it.table(), it.backup(), it.taken(), it.outcome(), it.reason()));
    output().result(lines, text::toString);
    long failed = lines.stream().filter(it -> it.outcome().equals("failed")).count();
    if (failed > 0) {
      throw new CommandFailure(
          "%d of %d tables were not restored; repeat this with --skip-existing, or restore earlier backups of them"
              .formatted(failed, latest.backups().size()));
    }
    if (!latest.unsaved().isEmpty()) {
      throw new CommandFailure(
          "these tables have no complete backup, and were not restored: "
              + latest.unsaved().stream().map(Line::tableOf).collect(Collectors.joining(", ")));
    }
  }

  /** All are submitted first, so that they go on if this command ends. */
  private List<Line> restore(Admin admin, List<Entry> backups) {
    Set<String> existing = admin.tables().stream().map(TableInfo::name).collect(Collectors.toSet());
    var lines = new ArrayList<Line>();
    backups.stream()
        .filter(it -> existing.contains(it.header().getTable()))
        .forEach(it -> lines.add(Line.of(it, "exists", "so it is left as it is")));
    if (!lines.isEmpty() && !skipsExisting) {
      throw CommandFailure.invalid(
          "table '%s' already exists, so nothing was restored; drop it, or give --skip-existing"
              .formatted(lines.getFirst().table()));
    }
    var operations = new LinkedHashMap<Entry, Long>();
    for (Entry backup : backups) {
      try {
        if (!existing.contains(backup.header().getTable())) {
          operations.put(backup, admin.submit(requestFor(backup)));
        }
      } catch (RefloatException e) {
        // A refusal is of one table, and restores of others may have been accepted.
        if (e.effect() != RefloatException.Effect.NONE) {
          throw e;
        }
        lines.add(Line.of(backup, "failed", e.getMessage()));
      }
    }
    operations.forEach((backup, id) -> lines.add(outcomeOf(admin, backup, id)));
    return lines;
  }

  private OperationRequest requestFor(Entry backup) {
    OperationRequest request =
        OperationRequest.restoreBackup(
                backup.id().name(), BackupLocation.parse(where).text(), backup.header().getTable())
            .withSubmitter(System.getProperty("user.name", ""));
    request = mebibytes == null ? request : request.withCopyRate(mebibytes.longValue() << 20);
    return maxAge == null ? request : request.withMaxAge(maxAge);
  }

  private Line outcomeOf(Admin admin, Entry backup, long id) {
    Operation operation = admin.await(id, BETWEEN_UPDATES);
    while (!Admin.hasEnded(operation)) {
      output().progress(OperationView.of(operation).summary());
      operation = admin.await(id, BETWEEN_UPDATES);
    }
    return operation.getState() == Operation.State.COMPLETED
        ? Line.of(backup, "restored", null)
        : Line.of(backup, "failed", operation.getReason());
  }
}
