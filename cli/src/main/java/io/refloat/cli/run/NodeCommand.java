package io.refloat.cli.run;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Logging;
import io.refloat.cli.frame.Subcommand;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Limits;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What running a node of any role involves: who it is, where it listens, and how it ends. */
abstract class NodeCommand extends Subcommand {
  private static final Pattern VALID_NAME = Pattern.compile("\\w[\\w.-]*");
  private static final Set<String> EVERY_INTERFACE = Set.of("0.0.0.0", "::", "[::]");

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The node's name: unique, and the same after a restart.")
  String name;

  @Option(
      names = "--rack",
      required = true,
      paramLabel = "RACK",
      description = "The rack that it stands in.")
  String rack;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where it listens.")
  Address listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where others reach it, if that is not where it listens.")
  private @Nullable Address advertise;

  @Mixin TimeoutOptions timeouts;

  /** Starts the node's parts, handing each to {@code process} to be closed, and returns. */
  abstract void start(GrpcNetwork network, NodeProcess process) throws Exception;

  /** Where others reach this node. */
  final Address advertised() {
    return advertise == null ? listen : advertise;
  }

  @Override
  protected final void run() throws Exception {
    checkName("--name", name);
    checkName("--rack", rack);
    if (EVERY_INTERFACE.contains(advertised().host()) || advertised().port() == 0) {
      throw new CommandFailure("others cannot reach " + advertised() + "; give --advertise");
    }
    var _ = timeouts.get();
    Logging.forNode();
    var process = new NodeProcess(name);
    start(process.own(new GrpcNetwork()), process);
    process.serveUntilSignalled();
  }

  private static void checkName(String option, String value) {
    if (value.length() > Limits.MAX_NAME_LENGTH || !VALID_NAME.matcher(value).matches()) {
      throw new CommandFailure(
          "%s takes up to %d letters, digits, '-', '_' and '.', not '%s'"
              .formatted(option, Limits.MAX_NAME_LENGTH, value));
    }
  }
}
