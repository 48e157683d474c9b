package io.refloat.drill.stage;

import io.refloat.client.RefloatClient;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.gateway.GatewayPlugin;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Sends a load's reads and writes through Bigtable gateways. With none, they go as usual. */
public final class GatewayDetour implements AutoCloseable {
  private static final long MEMORY_OF_A_GATEWAY = 128 << 20;

  private final List<Address> gateways;
  private final List<Network.Listener> own = new ArrayList<>();
  private final GrpcNetwork network = new GrpcNetwork();

  /** Through gateways that are running. */
  public GatewayDetour(List<Address> gateways) {
    this.gateways = new ArrayList<>(gateways);
  }

  /** Through some that run in this process, on real sockets, where no fault reaches them. */
  public static GatewayDetour ownGateways(int count, List<Address> coordinators) {
    var detour = new GatewayDetour(List.of());
    IntStream.rangeClosed(1, count).forEach(number -> detour.start(number, coordinators));
    return detour;
  }

  private void start(int number, List<Address> coordinators) {
    var settings =
        new GatewayPlugin.Settings(
            "gateway-" + number,
            "drill",
            new Address("127.0.0.1", 0),
            coordinators,
            Optional.empty(),
            MEMORY_OF_A_GATEWAY);
    own.add(GatewayPlugin.load().start(settings, new GrpcNetwork(), Environment.system()));
    gateways.add(own.getLast().address());
  }

  /** A client whose operations and questions still go straight to the coordinator. */
  public RefloatClient of(RefloatClient client) {
    return gateways.isEmpty()
        ? client
        : client.withTransport(GatewayPlugin.load().connect(gateways, network));
  }

  @Override
  public void close() {
    network.close();
    own.forEach(Network.Listener::close);
  }
}
