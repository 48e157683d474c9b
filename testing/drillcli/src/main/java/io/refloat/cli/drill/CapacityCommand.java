package io.refloat.cli.drill;

import io.refloat.drill.Drill;
import io.refloat.drill.capacity.CapacityDrill;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "capacity",
    description = {
      "Find the highest open-loop load that a cluster holds, to within 8%%, and check every answer.",
      "A load is held if no request fails, the median is within 250 ms and p99 within 1 s."
    },
    footer = {
      "refloat drill capacity --json",
      "refloat drill capacity --cluster c1:7300,c2:7300 --shape full --servers 120"
          + " \\%n    --members a:7500,b:7500 --member 0 --seed 1"
    })
final class CapacityCommand extends MeasuringSubcommand {
  @Mixin private final ClientsOption clients = new ClientsOption();

  @Mixin private final MemberOptions members = new MemberOptions();

  @Option(names = "--step", paramLabel = "TIME", description = "For each rate. Default: 10s.")
  private Duration step = Duration.ofSeconds(10);

  @Override
  protected Drill drill() {
    return new CapacityDrill(
        shape(),
        clients.get(),
        step,
        nodeOptions(),
        members.remote(givenAddresses(), shape(), scratch()));
  }
}
