package io.refloat.localcluster;

import io.refloat.environment.Metrics;
import io.refloat.protocol.ClusterBinding;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.security.TlsCredentials;
import io.refloat.storage.HdfsPlugin;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Tells whether a cluster serves, by asking its nodes. */
final class Readiness implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Layout layout;
  private final GrpcNetwork network;
  private long clusterId = ClusterBinding.UNKNOWN;

  Readiness(Layout layout, Optional<Path> credentials) {
    this.network = new GrpcNetwork(credentials.map(TlsCredentials::read), Metrics.NONE);
    this.layout = layout;
  }

  /** The first thing that is not ready, or nothing if the cluster serves. */
  Optional<String> obstacle() {
    return obstacleInStorage().or(this::obstacleInStore).or(this::obstacleInGateways);
  }

  /** As the active coordinator last gave it. */
  long clusterId() {
    return clusterId;
  }

  @Override
  public void close() {
    network.close();
  }

  private Optional<String> obstacleInStorage() {
    if (layout.hdfs().isPresent()) {
      Set<String> live = HdfsPlugin.load().liveDataNodes(layout.hdfs().get());
      return absent(Role.FILE_NODE, node -> live.contains(node.name()));
    }
    Optional<CatalogView> catalog = CatalogView.find(network, layout.catalog(), TIMEOUT);
    if (catalog.isEmpty()) {
      return Optional.of("the catalog to elect a leader");
    }
    Predicate<Node> heard = catalog.get()::hears;
    Predicate<Node> removed = node -> !catalog.get().hasMember(node);
    return absent(Role.CATALOG, heard.or(removed)).or(() -> absent(Role.FILE_NODE, heard));
  }

  private Optional<String> obstacleInStore() {
    if (layout.coordinators().isEmpty()) {
      return Optional.empty();
    }
    CoordinatorView view = CoordinatorView.ask(network, layout.coordinators(), TIMEOUT);
    if (view.status().isEmpty()) {
      return Optional.of("a coordinator to become active");
    }
    clusterId = view.status().get().getClusterId();
    int offline = layout.shape().servers() == 0 ? 0 : view.status().get().getOfflineShards();
    return absent(Role.COORDINATOR, node -> view.answers().containsKey(node.address()))
        .or(() -> absent(Role.SERVER, view::countsAsLive))
        .or(() -> offline == 0 ? Optional.empty() : Optional.of(offline + " shards to open"));
  }

  private Optional<String> obstacleInGateways() {
    GatewayView view = GatewayView.ask(network, layout.gateways(), TIMEOUT);
    return absent(Role.GATEWAY, node -> view.isReady(node.address()));
  }

  private Optional<String> absent(Role role, Predicate<Node> present) {
    List<Node> absent = layout.withRole(role).stream().filter(present.negate()).toList();
    String others = absent.size() > 1 ? " and " + (absent.size() - 1) + " more" : "";
    return absent.stream().findFirst().map(first -> first + others + " to join");
  }
}
