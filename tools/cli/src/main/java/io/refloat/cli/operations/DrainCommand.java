package io.refloat.cli.operations;

import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code refloat server}. */
@Command(
    name = "server",
    description = "Empty a server before it is stopped, or let it have shards again.",
    footer = "refloat server drain server-2",
    subcommands = {DrainCommand.Drain.class, DrainCommand.Undrain.class})
public final class DrainCommand {
  @Command(
      name = "drain",
      description =
          "Move every shard off a server. It gets none again until it is restarted or undrained. A cancel moves them back.",
      footer = "refloat server drain server-2")
  static final class Drain extends OperationCommand {
    @Parameters(paramLabel = "SERVER", description = "A name from 'refloat status'.")
    private String server;

    @Override
    OperationRequest request(Admin admin) {
      return OperationRequest.drainServer(server);
    }
  }

  @Command(
      name = "undrain",
      description = "Let a drained server have shards again. The balancer then gives it its share.",
      footer = "refloat server undrain server-2")
  static final class Undrain extends OperationCommand {
    @Parameters(paramLabel = "SERVER")
    private String server;

    @Override
    OperationRequest request(Admin admin) {
      return OperationRequest.undrainServer(server);
    }
  }
}
