package io.refloat.localcluster;

import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.ServerStatus;
import java.time.Duration;
import java.util.Optional;

/** Tells whether a cluster serves, by asking its nodes. */
final class Readiness implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Layout layout;
  private final GrpcNetwork network = new GrpcNetwork();

  Readiness(Layout layout) {
    this.layout = layout;
  }

  /** The first thing that is not ready, or nothing if the cluster serves. */
  Optional<String> obstacle() {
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
