package io.refloat.cli.catalog;

import io.refloat.cli.frame.ClusterLocation;
import io.refloat.cli.frame.CommandFailure;
import io.refloat.cli.frame.Subcommand;
import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.localcluster.LocalCluster;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** A command that talks to the file service's catalog. */
abstract class CatalogSubcommand extends Subcommand {
  static final Duration PATIENCE = Duration.ofSeconds(10);

  @Option(
      names = "--catalog",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Some members of the catalog. Default: the local cluster's.")
  private List<Address> members = List.of();

  abstract void run(CatalogClient catalog) throws InterruptedException;

  @Override
  protected final void run() throws InterruptedException {
    try (var network = new GrpcNetwork()) {
      if (cluster() instanceof ClusterLocation.Remote(var address)) {
        network.bindTo(address.id());
      }
      run(new CatalogClient(network, Environment.system(), members()));
    }
  }

  private List<Address> members() {
    if (!members.isEmpty()) {
      return members;
    }
    if (!(cluster() instanceof ClusterLocation.Local local)) {
      throw new CommandFailure("name the catalog's members with --catalog");
    }
    local.requireRunning();
    return LocalCluster.open(local.folder()).layout().catalog();
  }
}
