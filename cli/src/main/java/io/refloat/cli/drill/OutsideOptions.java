package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.rackloss.Outside;
import io.refloat.drill.stage.Remote;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** For {@code rack-loss --fault outside}. */
final class OutsideOptions {
  @Option(
      names = "--lose-rack",
      paramLabel = "RACK",
      description =
          "With --fault outside: the rack that you take away when the drill prints READY, and bring"
              + " back when it prints RETURN. Start its servers with room for the log.")
  private @Nullable String rack;

  @Option(names = "--wait", paramLabel = "TIME", description = "For that fault. Default: 3m.")
  private Duration forFault = Duration.ofMinutes(3);

  @Option(
      names = "--return-wait",
      paramLabel = "TIME",
      description = "For that rack's return; 0s goes on without it. Default: 3m.")
  private Duration forReturn = Duration.ofMinutes(3);

  @Option(
      names = "--catalog",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "With --fault outside: the catalog's members, to report on repair.")
  private List<Address> catalog = new ArrayList<>();

  /** Present if the fault is to come from outside, which the other options must then fit. */
  Optional<Outside> get(boolean wanted, Optional<Remote> cluster) {
    if (!wanted && cluster.isEmpty() && rack == null) {
      return Optional.empty();
    }
    if (!wanted || cluster.isEmpty() || rack == null) {
      throw new CommandFailure(
          "give --fault outside, --cluster HOST:PORT,... and --lose-rack together");
    }
    return Optional.of(new Outside(cluster.get(), rack, catalog, forFault, forReturn));
  }
}
