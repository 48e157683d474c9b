package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.disaster.DisasterDrill;
import io.refloat.drill.disaster.ScheduledDisasterDrill;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "disaster",
    description = "Back up amid faults, destroy the cluster, and restore into a new one.",
    footer = "refloat drill disaster --data-mb 512")
final class DisasterCommand extends DrillSubcommand {
  @Option(names = "--data-mb", paramLabel = "N", description = "The table's size. Default: 256.")
  private int dataMb = 256;

  @Option(
      names = "--schedule",
      description = "Have a schedule make the backups, and destroy the cluster amid one.")
  private boolean schedule;

  @Option(
      names = "--to",
      paramLabel = "WHERE",
      description = "The schedule's place, such as s3://BUCKET/PREFIX. Its backups are left there.")
  private @Nullable String to;

  @Option(
      names = "--kills",
      paramLabel = "N",
      description = "How often the active coordinator is killed under the schedule. Default: 10.")
  private int kills = 10;

  @Override
  protected Drill drill() {
    return schedule || to != null
        ? new ScheduledDisasterDrill(scratch(), dataMb, Optional.ofNullable(to), kills)
        : new DisasterDrill(scratch(), dataMb);
  }
}
