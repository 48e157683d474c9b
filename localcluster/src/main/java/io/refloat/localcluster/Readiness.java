package io.refloat.localcluster;

import io.refloat.environment.Environment;
import io.refloat.fileservice.catalog.CatalogClient;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.storage.StorageException;
import java.time.Duration;
import java.util.Optional;

/** Tells whether a cluster serves, by asking its nodes. */
final class Readiness implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Layout layout;
  private final GrpcNetwork network = new GrpcNetwork();
  private final CatalogClient catalog;

  Readiness(Layout layout) {
    this.layout = layout;
    this.catalog = new CatalogClient(network, Environment.system(), layout.catalog());
  }

  /** The first thing that is not ready, or nothing if the cluster serves. */
  Optional<String> obstacle() {
    return obstacleInStorage().or(this::obstacleInStore);
  }

  private Optional<String> obstacleInStorage() {
    CatalogStatus status;
    try {
      status = catalog.status(TIMEOUT);
    } catch (StorageException e) {
      return Optional.of("the catalog to elect a leader");
    }
    if (!status.getMembersList().stream().allMatch(CatalogStatus.Member::getAlive)) {
      return Optional.of("the catalog's members to join");
    }
    long alive = status.getFileNodesList().stream().filter(NodeInfo::getAlive).count();
    long missing = layout.shape().fileNodes() - alive;
    return missing > 0 ? Optional.of(missing + " file nodes to join") : Optional.empty();
  }

  private Optional<String> obstacleInStore() {
    if (layout.coordinators().isEmpty()) {
      return Optional.empty();
    }
    Optional<ClusterStatus> status =
        CoordinatorView.ask(network, layout.coordinators(), TIMEOUT).status();
    return status.isEmpty() ? Optional.of("an active coordinator") : obstacleIn(status.get());
  }

  private Optional<String> obstacleIn(ClusterStatus status) {
    long live =
        status.getServersList().stream()
            .filter(server -> server.getState() == ServerStatus.State.LIVE)
            .count();
    if (live < layout.shape().servers()) {
      return Optional.of((layout.shape().servers() - live) + " servers to join");
    }
    if (status.getOfflineShards() > 0 && live > 0) {
      return Optional.of(status.getOfflineShards() + " shards to open");
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    network.close();
  }
}
