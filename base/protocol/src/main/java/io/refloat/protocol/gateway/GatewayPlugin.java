package io.refloat.protocol.gateway;

import io.refloat.environment.AddOns;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.RowTransport;
import java.util.List;
import java.util.Optional;

/**
 * What the {@code gateway} module offers. Nothing depends on that module, so that only a process
 * which calls {@link #load} opens the jars with Google's messages.
 */
public interface GatewayPlugin {
  /** Fails with an {@link IllegalStateException} that says how to get it, if it is not there. */
  static GatewayPlugin load() {
    return AddOns.load("gateway", GatewayPlugin.class);
  }

  /** Serves until the result is closed, which closes {@code network} too. */
  Network.Listener start(Settings settings, GrpcNetwork network, Environment environment);

  /** For drills: sends requests through gateways, as a Bigtable client would that never retries. */
  RowTransport connect(List<Address> gateways, GrpcNetwork network);

  /**
   * Who a gateway is, and whom it serves.
   *
   * @param instance the only {@code projects/P/instances/I} that callers may name; otherwise any
   * @param memoryBytes for all its calls together
   */
  record Settings(
      String name,
      String rack,
      Address listen,
      List<Address> coordinators,
      Optional<String> instance,
      long memoryBytes) {}
}
