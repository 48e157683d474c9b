package io.refloat.cli.frame;

import io.grpc.Status;
import io.refloat.client.ClientOptions;
import io.refloat.client.RefloatClient;
import io.refloat.environment.Environment;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Address;
import io.refloat.protocol.ClusterAddress;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Option;

/** A command that works through the client library. */
public abstract class ClientCommand extends Subcommand {
  /** Long enough for any takeover, yet a wrong address does not cost a whole request's timeout. */
  private static final Duration FIRST_CONTACT = Duration.ofSeconds(20);

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      order = 1000,
      description = "How long to retry a request, such as 500ms or 2m. Default: 100s.")
  private Duration timeout = ClientOptions.DEFAULT.timeout();

  @Option(
      names = "--caller",
      paramLabel = "NAME",
      order = 1001,
      description =
          "The name by which busy servers give this command its share, without TLS. Default: $REFLOAT_CALLER.")
  private String caller = ClientOptions.DEFAULT.caller();

  protected abstract void run(RefloatClient client) throws Exception;

  @Override
  protected final void run() throws Exception {
    cluster().requireRunning();
    ClusterAddress address = cluster().address();
    List<Address> coordinators = address.coordinators();
    var network = new GrpcNetwork();
    var options =
        ClientOptions.DEFAULT.withTimeout(timeout).withClusterId(address.id()).withCaller(caller);
    try (var client = RefloatClient.connect(coordinators, options, network, Environment.system())) {
      makeContact(coordinators, network);
      run(client);
    }
  }

  private void makeContact(List<Address> coordinators, Network network)
      throws InterruptedException {
    Duration patience = timeout.compareTo(FIRST_CONTACT) < 0 ? timeout : FIRST_CONTACT;
    try {
      new ActiveCoordinator(coordinators, network, Environment.system())
          .call(AdminGrpc.getLocateMethod(), LocateRequest.getDefaultInstance(), patience)
          .get();
    } catch (ExecutionException e) {
      throw new CommandFailure(
          Status.fromThrowable(e).getDescription() + tlsHint(), e, Verdict.UNAVAILABLE);
    }
  }
}
