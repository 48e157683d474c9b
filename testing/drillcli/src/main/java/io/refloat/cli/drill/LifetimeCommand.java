package io.refloat.cli.drill;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.Drill;
import io.refloat.drill.Verdict;
import io.refloat.drill.lifetime.LifetimeDrill;
import io.refloat.drill.lifetime.LifetimePlan;
import io.refloat.localcluster.StorageKind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "lifetime",
    description = {
      "Put data at rest, lose and return one rack after another under live traffic, and check every answer.",
      "The small shape takes 25 minutes, sixteen cores and 40 GB of disk.",
      "A missed target fails the run, and a tiny cluster is too small to meet them all."
    },
    footer = {
      "refloat drill lifetime --json",
      "refloat drill lifetime --shape tiny --minutes 0 --losses 1 --data-mb 20",
      "refloat drill lifetime --minutes 60 --cluster c1:7300,c2:7300 --servers 30"
          + " \\%n    --catalog a:7100,b:7100,c:7100 --lose-rack r1,r2,r3,r4,r5"
    })
final class LifetimeCommand extends MeasuringSubcommand {
  private static final List<String> SHOWN =
      List.of(
          "rack",
          "orphaned_shards",
          "blackout_from_fault_s",
          "blackout_from_detection_s",
          "bystander_longest_ms",
          "repaired_s",
          "balanced_s");

  @Mixin private final ClientsOption clients = new ClientsOption();
  @Mixin private final MemberOptions members = new MemberOptions();
  @Mixin private final OutsideOptions outside = new OutsideOptions();

  @Option(
      names = "--minutes",
      paramLabel = "N",
      description =
          "Spread the losses over this long. Each still waits for repair and balance. Default: 22,"
              + " which leaves time for the check.")
  private int minutes = 22;

  @Option(names = "--losses", paramLabel = "N", description = "With data at rest. Default: 5.")
  private int losses = 5;

  @Option(
      names = "--data-mb",
      paramLabel = "N",
      description = "What each server has in files. Default: twenty times its cache.")
  private @Nullable Integer dataMb;

  @Option(
      names = "--writes-per-s",
      paramLabel = "N",
      description = "The live load. Default: the shape's.")
  private @Nullable Integer writesPerSecond;

  @Override
  protected Drill drill() {
    if (storage() != StorageKind.FILE_SERVICE) {
      throw new CommandFailure("this drill watches the file service's repair; omit --storage");
    }
    var plan =
        new LifetimePlan(
            shape(),
            Duration.ofMinutes(minutes),
            losses,
            Optional.ofNullable(dataMb),
            Optional.ofNullable(writesPerSecond),
            clients.get(),
            nodeOptions());
    return new LifetimeDrill(
        plan, outside.everyRack(members.remote(givenAddresses(), shape(), scratch())));
  }

  /** Each loss has too many figures for a row. */
  @Override
  protected String text(Verdict verdict) {
    ObjectNode result = resultOf(verdict);
    Stream.concat(Stream.of(result.path("empty_loss")), result.path("losses").valueStream())
        .filter(JsonNode::isObject)
        .forEach(loss -> ((ObjectNode) loss).retain(SHOWN));
    return FigureText.of(result);
  }
}
