package io.refloat.cli.catalog;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.protocol.files.RepairSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code refloat repair}. */
@Command(
    name = "repair",
    description = "Watch or steer the making of lost copies in the file service.",
    footer = "refloat repair status",
    subcommands = {RepairCommand.Status.class, RepairCommand.Change.class})
public final class RepairCommand {
  @Command(
      name = "status",
      description = "Show how many copies are missing, how fast they are made, and the settings.",
      footer = "refloat repair status --catalog a:7100,b:7100,c:7100")
  static final class Status extends CatalogSubcommand {
    @Override
    void run(CatalogClient catalog) {
      RepairReport report = RepairReport.of(catalog.status(PATIENCE));
      output().result(report, () -> report.text() + "\n" + report.settings().text());
    }
  }

  @Command(
      name = "set",
      description = "Change how repair works. That holds at once, and lasts through restarts.",
      footer = {"refloat repair set --min-rate 64 --max-rate 400", "refloat repair set --wait 20m"})
  static final class Change extends CatalogSubcommand {
    @Option(
        names = "--min-rate",
        paramLabel = "MIB",
        description = "What a file node takes in each second, however busy it is. At first 16.")
    private @Nullable Integer minRate;

    @Option(
        names = "--max-rate",
        paramLabel = "MIB",
        description = "The most that it takes in each second, however idle it is. At first 128.")
    private @Nullable Integer maxRate;

    @Option(
        names = "--wait",
        paramLabel = "TIME",
        description =
            "How long a file node is dead before its copies are made elsewhere. A file that is"
                + " down to one copy never waits.")
    private @Nullable Duration waitFor;

    @Option(
        names = "--balance",
        paramLabel = "on|off",
        description = "Whether sound copies are moved, to even out the disks and keep to copysets.")
    private @Nullable Switch balance;

    private enum Switch {
      ON,
      OFF
    }

    @Override
    void run(CatalogClient catalog) {
      var settings = RepairReport.Settings.of(catalog.setRepair(change(), PATIENCE));
      output().result(settings, settings::text);
    }

    private RepairSettings change() {
      var change = RepairSettings.newBuilder();
      if (minRate != null) {
        change.setMinBytesPerSecond((long) minRate << 20);
      }
      if (maxRate != null) {
        change.setMaxBytesPerSecond((long) maxRate << 20);
      }
      if (waitFor != null) {
        change.setWaitMillis(waitFor.toMillis());
      }
      if (balance != null) {
        change.setBalance(balance == Switch.ON);
      }
      if (change.build().equals(RepairSettings.getDefaultInstance())) {
        throw new CommandFailure("give a setting to change; --help lists them");
      }
      return change.build();
    }
  }
}
