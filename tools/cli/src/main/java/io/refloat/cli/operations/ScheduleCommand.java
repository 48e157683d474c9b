package io.refloat.cli.operations;

import io.refloat.backup.BackupLocation;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Durations;
import io.refloat.cli.frame.TextTable;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat backup schedule}. */
@Command(
    name = "schedule",
    description =
        "Have the cluster keep tables backed up, and bring them all back after a disaster.",
    footer = ScheduleCommand.EXAMPLE,
    subcommands = {
      ScheduleCommand.Define.class,
      ScheduleCommand.ListAll.class,
      ScheduleCommand.Remove.class,
      ScheduleRestoreCommand.class
    })
public final class ScheduleCommand {
  static final String EXAMPLE =
      "refloat backup schedule set site --all --every 1h --keep 7d --to s3://backups/a";

  @Command(
      name = "set",
      description = {
        "Back tables up now and then again and again, and delete their old backups.",
        "It replaces a schedule of the same name."
      },
      footer = EXAMPLE)
  static final class Define extends BackupCommand.Copying {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name;

    @Option(names = "--all", description = "Every table, also those that are created later.")
    private boolean all;

    @Option(names = "--table", paramLabel = "TABLE", description = "One table. May be repeated.")
    private List<String> tables = new ArrayList<>();

    @Option(
        names = "--every",
        required = true,
        paramLabel = "TIME",
        description = "From the beginning of a table's backup to that of its next, such as 15m.")
    private Duration every;

    @Option(
        names = "--keep",
        required = true,
        paramLabel = "TIME",
        description = "When a backup is deleted, such as 7d. A table's last good one never is.")
    private Duration keep;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "WHERE",
        description = BackupCommand.WHERE)
    private String where;

    @Override
    OperationRequest unpaced() {
      if (all != tables.isEmpty()) {
        throw CommandFailure.invalid("give either --all, or --table for each table");
      }
      return OperationRequest.setBackupSchedule(
          name, tables, every, keep, BackupLocation.parse(where).withAddOnBuilt().text());
    }

    @Override
    List<String> notes() {
      return List.of("See with 'refloat backup schedule list' that its first backups succeed.");
    }
  }

  @Command(
      name = "remove",
      description = "End a schedule. Its backups stay, and those that are running go on.",
      footer = "refloat backup schedule remove site")
  static final class Remove extends OperationCommand {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name;

    @Override
    OperationRequest request(Admin admin) {
      return OperationRequest.removeBackupSchedule(name);
    }
  }

  @Command(
      name = "list",
      description = "List the schedules, with how old their backups are and why any has failed.",
      footer = "refloat backup schedule list")
  static final class ListAll extends ClientCommand {
    @Override
    protected void run(RefloatClient client) {
      List<ScheduleReport> all = ScheduleReport.allIn(client.admin().status());
      var text =
          new TextTable(
              "NAME", "TABLES", "EVERY", "KEEP", "TO", "STATE", "RUNNING", "BACKED UP AT");
      for (ScheduleReport it : all) {
        text.row(
            it.name(),
            it.all() ? "all" : String.join(",", it.tables()),
            Durations.format(Duration.ofSeconds(it.everySeconds())),
            Durations.format(Duration.ofSeconds(it.keepSeconds())),
            it.to(),
            it.state(),
            it.running(),
            it.backedUpAt());
      }
      String troubles =
          all.stream()
              .flatMap(it -> it.warning().stream())
              .map(it -> "\n" + it + ".")
              .collect(Collectors.joining());
      output().result(all, () -> all.isEmpty() ? "There is no schedule." : text + troubles);
    }
  }
}
