package io.refloat.drill.simulated;

import io.refloat.environment.VersionGate;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import java.util.concurrent.CompletableFuture;

/** Leaves all but calls to another network, for those that want to overhear the calls. */
abstract class ForwardingNetwork implements Network {
  final Network network;

  ForwardingNetwork(Network network) {
    this.network = network;
  }

  @Override
  public final Listener listen(Address address, Routes routes) {
    return network.listen(address, routes);
  }

  @Override
  public final CompletableFuture<Opinion> askOthersAbout(Address refusing) {
    return network.askOthersAbout(refusing);
  }

  @Override
  public final void probe(Address to, Runnable onEcho) {
    network.probe(to, onEcho);
  }

  @Override
  public final void bindTo(long clusterId) {
    network.bindTo(clusterId);
  }

  @Override
  public final long cluster() {
    return network.cluster();
  }

  @Override
  public final VersionGate version() {
    return network.version();
  }

  @Override
  public final void close() {
    network.close();
  }
}
