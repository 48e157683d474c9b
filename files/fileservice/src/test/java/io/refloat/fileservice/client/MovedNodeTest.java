package io.refloat.fileservice.client;

import static io.refloat.fileservice.LocalFileService.PATIENCE;
import static org.awaitility.Awaitility.await;

import io.grpc.ManagedChannel;
import io.refloat.environment.Environment;
import io.refloat.environment.Metrics;
import io.refloat.environment.Timeouts;
import io.refloat.fileservice.FaultyDisk;
import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.catalog.LocalCatalog;
import io.refloat.fileservice.node.FileNode;
import io.refloat.fileservice.node.FileNodeSettings;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.NodesRequest;
import io.refloat.protocol.paths.PeerPaths;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

/** A file node restarts while it can reach the catalog only through a client that relays. */
class MovedNodeTest extends FaultScenario {
  private static final Address NOBODY = new Address("127.0.0.1", 1);

  /** At its old address it is back within a few seconds. */
  @Test
  void aNodeThatRestartsAtANewAddressDuringACutComesBack() throws ReflectiveOperationException {
    LocalFileService service = start(1, 1);
    LocalNode node = service.nodes().getFirst();
    List<Address> catalog = service.catalog().members();
    try (var relay = new GrpcNetwork();
        var port = relay.listen(LocalNode.ANY_PORT, new Routes())) {
      relay.offerToRelayAt(port.address());
      try (var _ = FileService.connect(catalog, Timeouts.DEFAULT, relay, Environment.system())) {
        node.close();
        await().atMost(PATIENCE).until(() -> !isAlive(service));
        try (var _ = startCutOff(node, node.address(), catalog)) {
          await("the node at its old address").atMost(PATIENCE).until(() -> isAlive(service));
        }
        await().atMost(PATIENCE).until(() -> !isAlive(service));

        try (var _ = startCutOff(node, LocalCatalog.freeAddress(), catalog)) {
          await("the node at its new address")
              .atMost(Duration.ofSeconds(12))
              .until(() -> isAlive(service));
        }
      }
    }
  }

  @Test
  @KnownBug(id = "F51", failsWith = "not fulfilled within 12 seconds")
  void aNodeThatRestartsWithAnEmptyDiskDuringACutComesBack(@TempDir Path empty)
      throws ReflectiveOperationException {
    LocalFileService service = start(1, 1);
    LocalNode node = service.nodes().getFirst();
    List<Address> catalog = service.catalog().members();
    try (var relay = new GrpcNetwork();
        var port = relay.listen(LocalNode.ANY_PORT, new Routes())) {
      relay.offerToRelayAt(port.address());
      try (var _ = FileService.connect(catalog, Timeouts.DEFAULT, relay, Environment.system())) {
        node.close();
        await().atMost(PATIENCE).until(() -> !isAlive(service));

        try (var _ = startCutOff(node, node.address(), empty, catalog)) {
          await().atMost(Duration.ofSeconds(12)).until(() -> isAlive(service));
        }
      }
    }
  }

  private static FileNode startCutOff(LocalNode node, Address at, List<Address> catalog)
      throws ReflectiveOperationException {
    return startCutOff(node, at, node.folder(), catalog);
  }

  private static FileNode startCutOff(
      LocalNode node, Address at, Path folder, List<Address> catalog)
      throws ReflectiveOperationException {
    var settings = new FileNodeSettings(node.name(), node.rack(), at, folder, catalog);
    return FileNode.start(
        settings, new FaultyDisk(), Timeouts.DEFAULT, refusedBy(catalog), Environment.system());
  }

  /** The cut must lie beneath the tunnels, where the network has no public seam. */
  private static GrpcNetwork refusedBy(List<Address> peers) throws ReflectiveOperationException {
    var network = new GrpcNetwork();
    Method open = GrpcNetwork.class.getDeclaredMethod("openChannel", Address.class, Address.class);
    Field paths = GrpcNetwork.class.getDeclaredField("paths");
    paths.setAccessible(true);
    ((PeerPaths) paths.get(network)).close();
    paths.set(
        network,
        new PeerPaths(
            (socket, peer) ->
                (ManagedChannel)
                    Objects.requireNonNull(
                        ReflectionSupport.invokeMethod(
                            open, network, peers.contains(socket) ? NOBODY : socket, peer)),
            () -> {},
            Timeouts.DEFAULT,
            Metrics.NONE));
    return network;
  }

  private static boolean isAlive(LocalFileService service) {
    return service
        .catalog()
        .call(CatalogGrpc.getNodesMethod(), NodesRequest.getDefaultInstance())
        .getNodesList()
        .stream()
        .anyMatch(NodeInfo::getAlive);
  }
}
