package io.refloat.cli.drill;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.rackloss.Outside;
import io.refloat.drill.stage.Remote;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** For the drills from whose cluster somebody else takes racks away. */
final class OutsideOptions {
  @Option(
      names = "--lose-rack",
      paramLabel = "RACK",
      description =
          "The rack that you take away when the drill prints READY, and bring back when it prints"
              + " RETURN. For rack-loss, start its servers with room for the log. For lifetime, list all racks, with commas.")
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
      description = "With --lose-rack: the catalog's members, to report on repair.")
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

  /** Each of several racks that go in turn, or none if no cluster was given by its addresses. */
  List<Outside> everyRack(Optional<Remote> cluster) {
    if (cluster.isEmpty() && rack == null) {
      return List.of();
    }
    if (cluster.isEmpty() || rack == null || catalog.isEmpty()) {
      throw new CommandFailure("give --cluster HOST:PORT,..., --catalog and --lose-rack together");
    }
    List<String> racks = Stream.of(rack.split(",")).distinct().toList();
    if (racks.size() < 2 || forReturn.isZero()) {
      throw new CommandFailure("--lose-rack lists all racks, at least two, and each must return");
    }
    return racks.stream()
        .map(each -> new Outside(cluster.get(), each, catalog, forFault, forReturn))
        .toList();
  }
}
