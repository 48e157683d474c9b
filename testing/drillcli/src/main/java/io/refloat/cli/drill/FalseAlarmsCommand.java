package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.Drill;
import io.refloat.drill.falsealarms.FalseAlarm;
import io.refloat.drill.falsealarms.FalseAlarmsDrill;
import io.refloat.drill.falsealarms.FalseAlarmsPlan;
import io.refloat.drill.stage.Shape;
import io.refloat.localcluster.StorageKind;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "false-alarms",
    description = {
      "Stall nodes under load, and see what it costs. No request may fail or wait over 10 s, and"
          + " only a rack that was wholly silent may be evicted.",
      "A case takes about 30 s. It needs Linux and gcc."
    },
    footer = {
      "refloat drill false-alarms --only rack-cut,leaders-cut --json",
      "refloat drill false-alarms --only heavy-load --hold 10m"
    })
final class FalseAlarmsCommand extends MeasuringSubcommand {
  @Option(
      names = "--only",
      split = ",",
      paramLabel = "CASE",
      description = "${COMPLETION-CANDIDATES}. Default: every case.")
  private List<FalseAlarm> only = List.of(FalseAlarm.values());

  @Option(
      names = "--stall",
      paramLabel = "TIME",
      description =
          "The length of a pause or a cut, up to 3s, but for server-pause. Default: 1500ms.")
  private Duration stall = FalseAlarmsPlan.FORGIVEN_PAUSE;

  @Option(
      names = "--hold",
      paramLabel = "TIME",
      description =
          "The length of a lossy link, full collections, heavy load and flapping. Heavy load fills"
              + " the disk as fast as it can. Default: 10s.")
  private Duration hold = Duration.ofSeconds(10);

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Of live load before each fault. Default: 10s.")
  private Duration warmUp = Duration.ofSeconds(10);

  @Option(
      names = "--writes-per-s",
      paramLabel = "N",
      description = "The live load. Default: the shape's.")
  private @Nullable Integer writesPerSecond;

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description = "How many cases run side by side. Default: 1.")
  private int atOnce = 1;

  FalseAlarmsCommand() {
    super(Shape.TINY);
  }

  @Override
  protected Drill drill() {
    if (storage() == StorageKind.HDFS) {
      throw new CommandFailure("this drill needs the file service; omit --storage");
    }
    int rate = Objects.requireNonNullElse(writesPerSecond, shape().load(0).writesPerSecond());
    var plan = new FalseAlarmsPlan(shape(), rate, warmUp, stall, hold, nodeOptions());
    return new FalseAlarmsDrill(only, plan, atOnce);
  }
}
